// Package fetch is the client's side of the HTTP API. It finds a server that
// answers, and turns any number of broken responses into one unbroken result.
//
// A [Stream]'s reader sees each record exactly once. For example, if a root dies in the midst of a series, the stream
// asks the next server for the rest, after the last record that it has passed on.
//
// [Client.Do] repeats a request until some server accepts it, or fails it for good. A request that changes data goes
// through [Client.Change], which withdraws an attempt that got no answer before it makes the next. So once Change has
// succeeded, no earlier attempt can still take effect.
package fetch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/token"
)

// Config says which servers a Client talks to, and how.
type Config struct {
	// Servers holds the URLs of query servers of one cluster. No other host is ever contacted.
	Servers []string
	// Token is the bearer token. The default is $SLUICE_TOKEN.
	Token string
	// CAFile holds the authorities to trust, in PEM. The default is $SLUICE_CA_FILE, or else the system's.
	CAFile string
	// RetryFor is how long to keep trying while no server answers. The default is DefaultRetryFor.
	RetryFor time.Duration
	// Notify, if set, is told of each wait and each change of server, from any goroutine.
	Notify func(message string)
}

// A Client is safe for concurrent use.
type Client struct {
	config    Config
	transport *http.Transport
	now       func() time.Time // by which a response is found to be fast
	sites     sites
	preferred atomic.Int64  // the server that answered last
	answered  atomic.Bool   // some server has
	metLoss   atomic.Bool   // a server has said that a result reads time before a loss
	cutoff    atomic.Int64  // the retention cutoff that the user was last told of
	epoch     atomic.Uint64 // that a server has last asked attempts to name
}

// New checks config and returns a Client. It connects to nothing yet.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no server is given")
	}
	servers := make([]string, len(config.Servers))
	for i, server := range config.Servers {
		u, err := url.Parse(server)
		isHTTP := err == nil && (u.Scheme == "http" || u.Scheme == "https")
		if !isHTTP || u.Host == "" || u.RawQuery != "" || u.User != nil {
			return nil, fmt.Errorf("the server %q is not of the form http://HOST:PORT or https://HOST:PORT", withoutSecrets(server))
		}
		servers[i] = strings.TrimRight(server, "/")
	}
	config.Servers = servers
	config.Token = strings.TrimSpace(cmp.Or(config.Token, os.Getenv("SLUICE_TOKEN")))
	config.CAFile = cmp.Or(config.CAFile, os.Getenv("SLUICE_CA_FILE"))
	config.RetryFor = cmp.Or(config.RetryFor, DefaultRetryFor)
	if config.Notify == nil {
		config.Notify = func(string) {}
	}

	secure := &tls.Config{MinVersion: tls.VersionTLS12}
	if config.CAFile != "" {
		pem, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("reading the CA file: %w", err)
		}
		secure.RootCAs = x509.NewCertPool()
		if !secure.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("the CA file %s holds no PEM certificate", config.CAFile)
		}
	}
	// A bare Transport uses no proxy and follows no redirect. With a TLS
	// configuration it also stays on HTTP/1.1, where each stripe is a connection.
	return &Client{config: config, now: time.Now, sites: sites{known: make(chan struct{})}, transport: &http.Transport{
		DialContext:         dialer(strings.HasPrefix(servers[0], "https:")),
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: 10 * time.Second,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     5 * time.Second, // a server answers one that was never used after 10 s, and net/http would print that
		// A body that waits for the server's word never leaves without it.
		ExpectContinueTimeout: 2 * answerLimit,
	}}, nil
}

// withoutSecrets leaves out the parts of a URL, however malformed, that may hold a password.
func withoutSecrets(url string) string {
	if at := strings.LastIndexByte(url, '@'); at >= 0 {
		url = "…" + url[at:]
	}
	if before, _, hasQuery := strings.Cut(url, "?"); hasQuery {
		return before + "?…"
	}
	return url
}

// dialer returns a transport's DialContext. Below TLS it reads ahead.
func dialer(readAhead bool) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
		if err != nil || !readAhead {
			return conn, err
		}
		return &socket.Batching{Conn: conn, ReadAhead: true}, nil
	}
}

// Simulate sends c's requests for http:// to network, and not over sockets.
func (c *Client) Simulate(network http.RoundTripper) { c.transport.RegisterProtocol("http", network) }

// Close closes c's idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// A Request is an HTTP request that is safe to send again.
type Request struct {
	Method, Path string
	Header       http.Header
	Body         []byte
}

// Form returns the request that posts values to path.
func Form(path string, values url.Values) Request {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	return Request{http.MethodPost, path, header, []byte(values.Encode())}
}

// answerLimit is how long Do waits for a status, from a server that sends no heartbeats.
const answerLimit = time.Minute

// Do sends request until a server accepts it or fails it for good. A status
// other than 2xx becomes a *fault.Error. The caller closes the response's body.
func (c *Client) Do(ctx context.Context, request Request) (*http.Response, error) {
	return c.do(ctx, c.newAttempts(0), answerLimit, request)
}

func (c *Client) do(ctx context.Context, attempts *attempts, limit time.Duration, request Request) (response *http.Response, _ error) {
	send := func(ctx context.Context) (*http.Response, error) { return c.send(ctx, attempts.server(), request) }
	err := attempts.repeat(ctx, func() (err error) {
		response, err = attempts.exchange(ctx, limit, send) //nolint:bodyclose // the caller closes it
		return err
	})
	return response, err
}

// Read is Do for a request that is also sent again if its answer breaks off, or ends with a failure that another
// attempt may be spared. So read may be given several bodies. It passes their errors on.
func (c *Client) Read(ctx context.Context, request Request, read func(body io.Reader) error) error {
	attempts := c.newAttempts(0)
	return attempts.repeat(ctx, func() error { return attempts.read(ctx, request, read) })
}

// ReadJSON is Read for an answer of JSON.
func (c *Client) ReadJSON(ctx context.Context, request Request, answer any) error {
	return c.Read(ctx, request, decodeInto(answer))
}

func decodeInto(answer any) func(io.Reader) error {
	return func(body io.Reader) error {
		if err := json.NewDecoder(body).Decode(answer); err != nil {
			return fmt.Errorf("read the server's answer: %w", err)
		}
		return nil
	}
}

// read makes one attempt of a Read.
func (a *attempts) read(ctx context.Context, request Request, read func(io.Reader) error) error {
	return a.readFrom(ctx, func(ctx context.Context) (*http.Response, error) { return a.client.send(ctx, a.server(), request) }, read)
}

func (a *attempts) readFrom(ctx context.Context, send func(context.Context) (*http.Response, error), read func(io.Reader) error) error {
	response, err := a.exchange(ctx, answerLimit, send)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := read(response.Body); err != nil {
		return brokenAnswerError{err}
	}
	return nil
}

// send makes one attempt on one server.
func (c *Client) send(ctx context.Context, server string, request Request) (*http.Response, error) {
	r, err := c.newRequest(ctx, server, request)
	if err != nil {
		return nil, err
	}
	return c.roundTrip(r)
}

func (c *Client) newRequest(ctx context.Context, server string, request Request) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, request.Method, server+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	maps.Copy(r.Header, request.Header)
	if c.config.Token != "" {
		r.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if job := token.SenderOf(ctx).Job; job != "" {
		r.Header.Set(token.JobHeader, job)
	}
	return r, nil
}

func (c *Client) roundTrip(r *http.Request) (*http.Response, error) {
	if err := operator.Prove(r, c.transport); err != nil {
		return nil, connectionError(err)
	}
	response, err := c.transport.RoundTrip(r)
	if err != nil {
		return nil, connectionError(err)
	}
	c.answered.Store(true)
	c.noteSite(r, response)
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, newStatusError(response)
	}
	return response, nil
}

// An untrustedError says that a server's certificate was refused. Only another server can do better.
type untrustedError struct{ error }

func (e untrustedError) Unwrap() error { return e.error }

// connectionError marks err as worth another attempt, unless it is a mistake of configuration.
func connectionError(err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isForeign := errors.AsType[x509.UnknownAuthorityError](err)
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case untrusted && isForeign:
		return untrustedError{fault.New(fault.Unavailable, "%v; name the cluster's authority with --ca-file or SLUICE_CA_FILE", err)}
	case untrusted:
		return untrustedError{fault.New(fault.Unavailable, "%v", err)}
	case plain:
		return fault.New(fault.BadRequest, "the server does not speak TLS; use http:// and not https://")
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return fault.New(fault.Unavailable, "the connection was cut")
	default:
		return fault.New(fault.Unavailable, "%v", err)
	}
}

// A StatusError is a server's refusal. It wraps the *fault.Error that says why.
type StatusError struct {
	error
	Status int
	Header http.Header
	// fromServer says that a query server gave this answer, and not a proxy in its place.
	fromServer bool
}

func (e *StatusError) Unwrap() error { return e.error }

// newStatusError returns the failure that a response describes.
func newStatusError(response *http.Response) *StatusError {
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20)) // what came is the best account there is
	e := &StatusError{Status: response.StatusCode, Header: response.Header, fromServer: true}
	var own struct{ Error *fault.Error }
	var beside struct{ Fault *fault.Error } // in Prometheus's envelope, "error" is text
	switch {
	case json.Unmarshal(body, &own) == nil && own.Error != nil && own.Error.Code != "":
		e.error = own.Error
	case json.Unmarshal(body, &beside) == nil && beside.Fault != nil:
		e.error = beside.Fault
	default:
		e.error, e.fromServer = plainError(response, body), response.Header.Get(writeproto.WrittenHeader) != ""
	}
	return e
}

// plainError is for remote write and proxies. They answer in plain text, so the status decides.
func plainError(response *http.Response, body []byte) error {
	code := fault.Internal
	switch status := response.StatusCode; {
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		code = fault.Unauthorized
	case status == http.StatusTooManyRequests:
		code = fault.MemoryBudget
	case status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout:
		code = fault.Unavailable
	case status/100 == 3:
		return fault.New(fault.BadRequest,
			"the server redirects to %.200q, and redirects are not followed", response.Header.Get("Location"))
	case status/100 == 4:
		code = fault.BadRequest
	}
	return fault.New(code, "%s: %.4000s", response.Status, bytes.TrimSpace(body)).Because(fault.Reason(response.Header.Get(writeproto.ReasonHeader)))
}
