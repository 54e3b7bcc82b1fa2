package export

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestAStoresFailureIsNotReportedAsTheUsersMistake(t *testing.T) {
	useTestStore(t)
	server := apitest.Serve(t, apitest.Options{Data: apitest.Generate(1, 1)})
	for code, refuses := range map[string]func(*http.Request) bool{
		"NoSuchBucket":  func(*http.Request) bool { return true },
		"QuotaExceeded": func(r *http.Request) bool { return r.URL.Query().Has("partNumber") },
		"NoSuchUpload":  func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploadId") },
	} {
		store, job := new(s3test.Memory), newJob(t, server, "out.native")
		job.Out = "s3://lake/file"
		job.Store = handlerTransport{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if refuses(r) {
				http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusBadRequest)
				return
			}
			store.ServeHTTP(w, r)
		})}
		if _, err := Run(t.Context(), job); err == nil || outcomeOf(err) != "unavailable" {
			t.Errorf("%s: got %v", code, err)
		}
	}
	job := newJob(t, server, "out.native")
	job.Query.Match = []string{"{"}
	if _, err := Run(t.Context(), job); err == nil || outcomeOf(err) != "bad_request" {
		t.Errorf("a mistyped selector gives %v", err)
	}
}

func useTestStore(t *testing.T) {
	for _, variable := range s3test.Environment("http://127.0.0.1:1") {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}
