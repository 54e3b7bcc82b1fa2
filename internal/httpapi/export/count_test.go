package export_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
)

func TestACountThatTheServerCutsIsUnavailable(t *testing.T) {
	cuts := make(chan context.CancelFunc, 1)
	server := apitest.Serve(t, apitest.Options{
		Data: apitest.Generate(3, 10),
		Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				ctx, cut := context.WithCancel(r.Context())
				cuts <- cut
				next.ServeHTTP(w, r.WithContext(ctx))
			})
		},
		OnFrame: func(context.Context, int) error {
			(<-cuts)()
			return context.Canceled
		},
	})
	response, err := server.Client().Get(server.URL + "/api/v1/count?match[]=*&start=0&end=2000000000")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), `"code":"unavailable"`) { // the response is aborted
		t.Errorf("the count ends with %d %s", response.StatusCode, text)
	}
}
