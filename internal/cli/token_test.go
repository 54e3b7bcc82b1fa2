package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/model/token"
)

func TestEachCommandIsAJobOfItsOwn(t *testing.T) {
	jobs := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		jobs <- r.Header.Get(token.JobHeader)
		w.WriteHeader(http.StatusBadRequest)
	}))
	defer server.Close()
	for range cap(jobs) {
		Run(t.Context(), []string{"machine", "list", "--server", server.URL}, io.Discard, io.Discard)
	}
	if first, second := <-jobs, <-jobs; first == second {
		t.Errorf("both have the job %q", first)
	}
}
