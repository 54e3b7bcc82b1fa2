package respond

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestAnEncodedBodyIsSentAsEndWould(t *testing.T) {
	ledger := flow.NewLedger(64 << 20)
	for _, accepted := range []string{"", "gzip"} {
		for _, text := range [][]byte{[]byte("short"), bytes.Repeat([]byte("long"), 5000)} {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.Header.Set("Accept-Encoding", accepted)
			got, want := httptest.NewRecorder(), httptest.NewRecorder()
			body := NewCompressor(httptest.NewRecorder(), request, ledger).Encode(text)
			NewCompressor(got, request, ledger).Send(body)
			plain := NewCompressor(want, request, ledger)
			plain.End(text, false)
			plain.Release()
			if !bytes.Equal(got.Body.Bytes(), want.Body.Bytes()) || !maps.EqualFunc(got.Header(), want.Header(), slices.Equal) || ledger.Reserved() > 0 {
				t.Errorf("%d bytes for %q: got %v %q, want %v %q", len(text), accepted, got.Header(), got.Body, want.Header(), want.Body)
			}
		}
	}
}
