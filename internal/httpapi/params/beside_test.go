package params

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// Somewhere among these sizes, parsing fits the ledger but not beside the request's own form.
func TestAnIdleServerTellsNoSelectorToRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parsed, refused := 0, 0
		for names := 5000; names <= 11_000; names += 400 {
			body := url.Values{"match[]": {`kw{meter=~"(?i)` + numbered("meter-0000#|", names) + `x"}`}}.Encode()
			ctx, _ := flow.WithRequest(t.Context())
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body))
			r.Header.Set("Content-Type", urlEncoded)
			f, err := Read(httptest.NewRecorder(), r, flow.NewLedger(flow.Capacity(64<<20)))
			if err != nil {
				t.Fatal(err)
			}
			switch _, err := f.Selectors(); {
			case err == nil:
				parsed++
			case fault.From(err).NeverFits():
				refused++
			default:
				t.Errorf("%d names: %v", names, err)
			}
		}
		if parsed == 0 || refused == 0 {
			t.Errorf("%d sizes were parsed, and %d refused", parsed, refused)
		}
	})
}
