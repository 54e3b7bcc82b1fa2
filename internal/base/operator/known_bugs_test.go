package operator

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAProgramThatRepeatsTheHashGetsNoToken(t *testing.T) {
	const leaked = "the stranger can administer the cluster"
	knownbug.Expect(t, leaked, func(t *testing.T) {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		own, public := draw(t, t.TempDir()), httptest.NewRecorder()
		own.ServeHTTP(public, nil)
		stranger := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(public.Body.Bytes()) })
		if sent, _ := sentTo(t, stranger, adminPath+"x"); own.Admits(sent) {
			t.Error(leaked)
		}
	})
}

func TestANodeWithoutATokenBesideItsTopologyRefusesAStrangersLink(t *testing.T) {
	const admitted = "a link without a key is admitted"
	knownbug.Expect(t, admitted, func(t *testing.T) {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		if token, err := Load(t.TempDir(), "cluster"); err == nil && token.AdmitsLink("a", "") {
			t.Error(admitted)
		}
	})
}
