package route

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestEverySpellingOfAPathHasItsHandlersRule(t *testing.T) {
	mux := NewMux()
	mux.HandleFunc("GET /api/v1/label/{name}/values", Read, http.NotFound)
	mux.HandleFunc("GET /api/v1/status", Inspect, http.NotFound)
	for target, want := range map[string]Rule{
		"/api/v1/label/status/values": Read,
		"/api/v1/status":              Inspect,
		"/api/v1/%73tatus":            Inspect,
		"/api/v1/label/../status":     Inspect,
		"/api/v1/unknown":             Public,
	} {
		if _, got := mux.Find(httptest.NewRequest(http.MethodGet, target, nil)); got != want {
			t.Errorf("%s has the rule %+v, want %+v", target, got, want)
		}
	}
}
