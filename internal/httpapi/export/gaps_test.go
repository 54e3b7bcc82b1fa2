package export_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A response may break after any line, and its client must by then know what the lines lack.
func TestALineNamesAGapBeforeItIsPassed(t *testing.T) {
	data := apitest.Generate(300, 20)
	gaps := map[int]series.Cursor{1: {}, 7: series.After(data[150].Key, nil)}
	for _, frameBytes := range []int{100, 5000, 0} {
		got := get(t, apitest.Serve(t, apitest.Options{Data: data, Gaps: gaps, FrameBytes: frameBytes}), "allow_partial", "true")
		got.require(t, data.Without(1, gaps[1]).Without(7, gaps[7]))
		named := map[int]int{}
		for text := range bytes.Lines(got.body) {
			var line struct {
				Metric  series.Key
				Missing []result.MissingShard `json:"missing_shards"`
			}
			if err := json.Unmarshal(text, &line); err != nil {
				t.Fatal(err)
			}
			for _, gap := range line.Missing {
				named[gap.Shard]++
			}
			for shard, after := range gaps {
				if bytes.Compare(line.Metric, after.Key) > 0 && named[shard] != 1 {
					t.Fatalf("by %v, shard %d was named %d times", line.Metric, shard, named[shard])
				}
			}
		}
	}
}

// A watchedWriter calls onWrite before each write of a response.
type watchedWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.onWrite()
	return w.ResponseWriter.Write(p)
}

// The query has reserved the memory for its gaps.
func TestATrailersQueryIsOpenUntilItsGapsAreSent(t *testing.T) {
	var server *apitest.Server
	server = apitest.Serve(t, apitest.Options{
		Data: apitest.Generate(30, 2), Gaps: map[int]series.Cursor{1: {}},
		Wrap: func(h http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				h.ServeHTTP(watchedWriter{w, func() {
					if server.Held() == 0 {
						t.Error("the trailer is sent without a reservation")
					}
				}}, r)
			})
		},
	})
	w := httptest.NewRecorder()
	server.Config.Handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet,
		"/api/v1/export/trailer?match[]=m&start=0&end=9999999999&allow_partial=true", nil))
	if !strings.Contains(w.Body.String(), "missing_shards") {
		t.Errorf("the answer is %d %s", w.Code, w.Body)
	}
}
