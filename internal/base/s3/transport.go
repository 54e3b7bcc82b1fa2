package s3

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// NewTransport returns the transport of a server, which sends parts but has no Bucket. It uses no proxy, and trusts
// the authorities in $AWS_CA_BUNDLE, or else the system's. A socketBytes above zero caps each socket's send buffer.
func NewTransport(socketBytes int) (*http.Transport, error) {
	secure := &tls.Config{MinVersion: tls.VersionTLS12}
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		pem, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		secure.RootCAs = x509.NewCertPool()
		if !secure.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %s holds no PEM certificate", path)
		}
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		socket.SkipLocalPacing(conn)
		if socketBytes > 0 {
			_ = conn.(*net.TCPConn).SetWriteBuffer(socketBytes) // fails only on a connection that is broken
		}
		return &socket.Batching{Conn: conn}, nil
	}
	return &http.Transport{
		DialContext: dial, TLSClientConfig: secure, DisableCompression: true,
		MaxIdleConns: 8, MaxIdleConnsPerHost: 8, IdleConnTimeout: 10 * time.Second, MaxResponseHeaderBytes: 64 << 10,
	}, nil
}

// A Link is a way to the store. It follows no redirect.
type Link struct {
	Transport http.RoundTripper
	// Patience is how long a request that keeps failing is tried. Half of it is the longest silence within
	// the first try, and each timeout doubles that.
	Patience time.Duration
	// Connections, unless it is 0, is how many a Bucket's own transport opens at most, and keeps.
	Connections int
	// Trailers gives each part a CRC-32C in place of an MD5. It is for a store that Bucket.ChecksTrailers,
	// and for uploads whose part numbers have no gap, as Amazon's demands with such checksums.
	Trailers bool

	equalPartsOnly bool              // the store completes no upload whose parts grow
	timeouts       int               // of the request's earlier tries
	onAnswer       func(http.Header) // may be nil
}

// A silence is the error of a try in which no byte has moved for that long. It wraps a *fault.Error.
type silence time.Duration

func (s silence) Error() string { return s.Unwrap().Error() }

func (s silence) Unwrap() error {
	return fault.New(fault.Unavailable, "the store does not answer: it was silent for %v", time.Duration(s))
}

// do sends a request, and cuts it when no byte has moved for too long. Its errors never quote the URL.
func (l Link) do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	w := &watchdog{ctx: ctx, cancel: cancel, limit: max(l.Patience/2, time.Second) << l.timeouts}
	w.timer = time.AfterFunc(w.limit, func() { cancel(silence(w.limit)) })
	defer w.timer.Stop()
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = sentBody{request.Body, w}
	}
	response, err := l.Transport.RoundTrip(request)
	if err != nil {
		defer cancel(nil)
		return nil, w.explain(err)
	}
	if l.onAnswer != nil {
		l.onAnswer(response.Header)
	}
	response.Body = receivedBody{response.Body, w}
	return response, nil
}

type watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
	limit  time.Duration
}

func (w *watchdog) explain(err error) error {
	if s, ok := errors.AsType[silence](context.Cause(w.ctx)); ok {
		return s
	}
	return connectionError(err)
}

type sentBody struct {
	io.ReadCloser
	watchdog *watchdog
}

func (b sentBody) Read(p []byte) (int, error) {
	b.watchdog.timer.Reset(b.watchdog.limit)
	return b.ReadCloser.Read(p)
}

// A receivedBody is watched only during a read, so that its reader may pause.
type receivedBody struct {
	io.ReadCloser
	watchdog *watchdog
}

func (b receivedBody) Read(p []byte) (int, error) {
	b.watchdog.timer.Reset(b.watchdog.limit)
	defer b.watchdog.timer.Stop()
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.watchdog.explain(err)
	}
	return n, err
}

func (b receivedBody) Close() error {
	defer b.watchdog.cancel(nil)
	return b.ReadCloser.Close()
}
