package export_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/native"
)

// Clients of the first release take a root for frozen unless these come.
func TestAWaitingClientCanAskForInterimResponses(t *testing.T) {
	const wanted = 5
	beats := make(chan struct{}, 1000)
	server := apitest.Serve(t, apitest.Options{
		Data: apitest.Generate(10, 10),
		OnFrame: func(ctx context.Context, n int) error {
			for i := 0; i < wanted && n == 0; i++ {
				select {
				case <-beats:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		},
	})
	interim := 0
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			interim++
			beats <- struct{}{}
			return nil
		},
	})
	address := server.URL + "/api/v1/export?match[]=m&start=0&end=1&format=native"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set(native.HeartbeatHeader, "1")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	if err != nil || response.StatusCode != http.StatusOK || interim < wanted {
		t.Errorf("%d interim responses were followed by %s and %v", interim, response.Status, err)
	}
}
