package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// An api sends HTTP requests to a cluster, as the holder of one token. It judges no answer.
type api struct {
	client *http.Client
	token  string
}

func (a api) request(ctx context.Context, method, url string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header = header.Clone()
	if a.token != "" {
		request.Header.Set("Authorization", "Bearer "+a.token)
	} else if address, _ := netip.ParseAddr(request.URL.Hostname()); address.IsLoopback() && strings.Contains(url, "/admin/") {
		request.Header.Set("Sluice-Operator-Token", operatorToken())
	}
	return a.client.Do(request)
}

func (a api) post(ctx context.Context, url string, header http.Header, body io.Reader) (*http.Response, error) {
	return a.request(ctx, http.MethodPost, url, header, body)
}

func (a api) postQuery(ctx context.Context, url string, q wire.Query) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	return a.post(ctx, url, header, strings.NewReader(q.Form().Encode()))
}

// postListing decodes the data of a successful answer into list.
func (a api) postListing(ctx context.Context, url string, q wire.Query, list any) error {
	response, err := a.postQuery(ctx, url, q)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := struct {
		Data          any
		Status, Error string
	}{Data: list}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if answer.Status != "success" {
		return fmt.Errorf("%s: %s", response.Status, answer.Error)
	}
	return nil
}

func (a api) postWrite(ctx context.Context, url string, header http.Header, body []byte) receipt {
	response, err := a.post(ctx, url, header, bytes.NewReader(body))
	if err != nil {
		return receipt{text: err.Error()}
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 400)) // only for the history
	answer := receipt{status: response.StatusCode, text: string(reason), ticket: response.Header.Get("X-Sluice-Ticket")}
	if answer.saved, err = strconv.Atoi(response.Header.Get("X-Prometheus-Remote-Write-Samples-Written")); err != nil {
		answer.saved = -1
	}
	answer.expired, _ = strconv.Atoi(response.Header.Get("X-Sluice-Samples-Expired")) // it is absent if there are none
	answer.epoch, _ = strconv.Atoi(response.Header.Get("X-Sluice-Epoch"))
	return answer
}

// operatorToken returns what lets a program that listens on ports, as this one does, administer a node without credentials.
func operatorToken() string {
	dir, _ := os.UserCacheDir()
	token, _ := os.ReadFile(filepath.Join(dir, "sluice", "operator.token")) // without it, the node says what is wrong
	return strings.TrimSpace(string(token))
}
