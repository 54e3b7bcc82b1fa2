package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
)

// The server cannot tell a repeated order from a new one, so it drains a node again after an undo.
func TestAWaitingDrainDoesNotRepeatItsOrder(t *testing.T) {
	const repeated = "the order is given again"
	knownbug.Expect(t, repeated, func(t *testing.T) {
		var first atomic.Pointer[string]
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var awaited admin.Awaited
			switch {
			case r.URL.Path != admin.DrainPath:
			case first.CompareAndSwap(nil, new(string(body))):
				awaited.WaitsFor = []string{"a spare"}
			case *first.Load() == string(body):
				t.Error(repeated)
			}
			_ = json.NewEncoder(w).Encode(awaited)
		}))
		defer server.Close()
		Run(t.Context(), []string{"drain", "db7", "--server", server.URL}, io.Discard, io.Discard)
	})
}
