package importer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/upload"
)

// rows returns a CSV file that takes several requests.
func rows(n int) string {
	var text strings.Builder
	text.WriteString("feeder,timestamp,value\n")
	for i := range n {
		fmt.Fprintf(&text, "%0200d,%d,%d\n", i, 1798972200+i, i)
	}
	return text.String()
}

// run imports text into a server that answers its nth request, from 1, with answer.
func run(t *testing.T, text string, pipe bool, answer func(n int64, w http.ResponseWriter)) (Report, int64, error) {
	var requests atomic.Int64
	server := httptest.NewServer(writeOnly(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		answer(requests.Add(1), w)
	}))
	defer server.Close()
	cluster, err := fetch.New(fetch.Config{Servers: []string{server.URL}, RetryFor: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	path := Stdin
	if !pipe {
		path = filepath.Join(t.TempDir(), "in.csv")
		if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	report, err := Run(t.Context(), Config{
		Cluster: cluster, Paths: []string{path}, Stdin: strings.NewReader(text), Requests: 3,
		Note: func(string) {}, Progress: func(int64) {},
	})
	return report, requests.Load(), err
}

// writeOnly refuses all else, as a server does to a sender's token.
func writeOnly(write http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/export" || r.URL.Path == fetch.SeriesPath || r.URL.Path == result.ShardsPath {
			http.Error(w, "the token may not read", http.StatusUnauthorized)
		} else {
			write(w, r)
		}
	}
}

func accept(_ int64, w http.ResponseWriter) { w.WriteHeader(http.StatusNoContent) }

func TestOverloadIsRetried(t *testing.T) {
	_, needed, _ := run(t, rows(20_000), false, accept)
	report, requests, err := run(t, rows(20_000), false, func(n int64, w http.ResponseWriter) {
		if n == 2 {
			w.Header().Set(writeproto.WrittenHeader, "0") // as a query server does
			http.Error(w, "busy", http.StatusServiceUnavailable)
		}
	})
	if err != nil || report != (Report{Answer: upload.Answer{Saved: 20_000}}) || needed < 3 || requests != needed+1 {
		t.Errorf("%+v, %v after %d requests, where %d are needed", report, err, requests, needed)
	}
}

func TestRefusalCountsWhatWasSaved(t *testing.T) {
	report, _, err := run(t, rows(10), false, func(_ int64, w http.ResponseWriter) {
		w.Header().Set(writeproto.WrittenHeader, "9")
		http.Error(w, "another value is saved", http.StatusBadRequest)
	})
	if err == nil || !strings.Contains(err.Error(), "another value is saved") || report != (Report{Answer: upload.Answer{Saved: 9}}) {
		t.Errorf("%+v, %v", report, err)
	}
}

func TestNoAnswerIsNotCountedAsSaved(t *testing.T) {
	report, _, err := run(t, rows(10), false, func(_ int64, w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) })
	if err == nil || report != (Report{Answer: upload.Answer{Unconfirmed: 10}}) {
		t.Errorf("%+v, %v", report, err)
	}
}

func TestABadTableSavesNothing(t *testing.T) {
	for last, cause := range map[string]string{
		"f,1798972200,oops\n":                   "line 20002",
		fmt.Sprintf("%0200d,1798972200,7\n", 0): "line 2 and line 20002",
	} {
		for _, pipe := range []bool{false, true} {
			report, requests, err := run(t, rows(20_000)+last, pipe, accept)
			if err == nil || !strings.Contains(err.Error(), cause) || report != (Report{}) || requests > 0 {
				t.Errorf("pipe %v: %+v, %v after %d requests", pipe, report, err, requests)
			}
		}
	}
}

func TestOnlyExpiredSamplesAreSkipped(t *testing.T) {
	for written, fails := range map[string]bool{"6": false, "5": true} {
		report, _, err := run(t, rows(10), false, func(_ int64, w http.ResponseWriter) {
			w.Header().Set(writeproto.WrittenHeader, written)
			w.Header().Set(writeproto.ExpiredHeader, "4")
			w.Header().Set(writeproto.EarliestHeader, "1798972204000")
			http.Error(w, "refused", http.StatusBadRequest)
		})
		if (err != nil) != fails || fmt.Sprint(report.Saved) != written || report.Expired != 4 || report.Cutoff != 1798972204000 {
			t.Errorf("with %s of 10 saved: %+v, %v", written, report, err)
		}
	}
}

func TestAnImportOfNothingButExpiredSamplesIsPartial(t *testing.T) {
	for expired, want := range map[int]bool{10: true, 9: false} {
		report, _, err := run(t, rows(10), false, func(_ int64, w http.ResponseWriter) {
			w.Header().Set(writeproto.WrittenHeader, fmt.Sprint(10-expired))
			w.Header().Set(writeproto.ExpiredHeader, fmt.Sprint(expired))
			w.Header().Set(writeproto.EarliestHeader, "1798972210000")
			http.Error(w, "refused", http.StatusBadRequest)
		})
		if err != nil || report.Partial != want {
			t.Errorf("with %d of 10 expired: %+v, %v", expired, report, err)
		}
	}
}
