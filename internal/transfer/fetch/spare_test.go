package fetch

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestARootThatFindsOnlyItselfDoesNotNameTheWorkers(t *testing.T) {
	finding := func(cluster string, count int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == trailerPath { // it misses no shard
				_ = json.NewEncoder(w).Encode(result.Trailer{})
				return
			}
			_ = json.NewEncoder(w).Encode(task.Workers{Cluster: cluster, Workers: make([]task.Worker, count)})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for name, c := range map[string]struct {
		servers []string
		want    int
	}{
		"beside a sound root":       {[]string{finding("a", 1), finding("a", 1), finding("a", 3)}, 3},
		"beside another cluster's":  {[]string{finding("a", 1), finding("b", 3)}, 1},
		"unless there is no other":  {[]string{finding("a", 1)}, 1},
		"unless it has found a few": {[]string{finding("a", 2), finding("a", 3)}, 2},
	} {
		client, err := New(Config{Servers: c.servers})
		if err != nil {
			t.Fatal(err)
		}
		found, err := client.Workers(t.Context(), "http://store.invalid/lake/file")
		if client.Close(); err != nil || len(found.Workers) != c.want {
			t.Errorf("%s: got %d workers, want %d: %v", name, len(found.Workers), c.want, err)
		}
	}
}

// A fakeRoot cannot reach some shards.
type fakeRoot struct {
	*apitest.Server
	exports, questions atomic.Int64
}

func rootWithout(t *testing.T, data apitest.Data, after series.Cursor, shards ...int) *fakeRoot {
	root, gaps, opinion := new(fakeRoot), map[int]series.Cursor{}, result.Trailer{}
	for _, shard := range shards {
		gaps[shard], opinion.Missing = after, append(opinion.Missing, result.MissingShard{Shard: shard})
	}
	root.Server = apitest.Serve(t, apitest.Options{Data: data, Gaps: gaps, FrameBytes: 1 << 10, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			form, _ := url.ParseQuery(string(body))
			if form.Get("shard_wait") == "0.000" {
				root.questions.Add(1)
				_ = json.NewEncoder(w).Encode(opinion)
			} else if root.exports.Add(1); len(shards) > 0 && !form.Has("allow_partial") {
				respond.Error(w, &fault.Error{Code: fault.ShardUnavailable, Message: "no quorum", Shards: shards[:1]})
			} else {
				next.ServeHTTP(w, r)
			}
		})
	}})
	return root
}

func TestAShardIsNotMissingWhileASpareRootReachesIt(t *testing.T) {
	data := apitest.Generate(200, 10)
	dead := httptest.NewServer(nil)
	dead.Close()
	for name, c := range map[string]struct {
		partial bool
		after   series.Cursor
	}{
		"an error": {}, "a gap": {partial: true}, "a gap midway": {true, series.After(data[100].Key, nil)},
	} {
		t.Run(name, func(t *testing.T) {
			query := everything()
			query.AllowPartial = c.partial
			cutOff, alike := rootWithout(t, data, c.after, 1, 2), rootWithout(t, data, c.after, 1, 2)
			config := Config{Servers: []string{cutOff.URL, dead.URL, alike.URL, rootWithout(t, data, c.after).URL}, Notify: func(string) {}}
			trailer, _, err := drain(t, config, query)
			if err != nil || trailer.Totals != data.Totals() || trailer.Partial() || alike.exports.Load() > 0 {
				t.Errorf("got %+v, %v, and a root that is no better had %d exports", trailer, err, alike.exports.Load())
			}

			client, err := New(config)
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if survey, err := client.Survey(t.Context(), everything(), 1); err != nil || survey.Series == 0 {
				t.Errorf("a survey gives %+v, %v", survey, err)
			}
		})
	}
}

func TestAShardThatNoRootReachesIsWaitedForOnce(t *testing.T) {
	data := apitest.Generate(200, 10)
	for _, partial := range []bool{false, true} {
		query := everything()
		query.AllowPartial = partial
		first, spare := rootWithout(t, data, series.Cursor{}, 1, 2), rootWithout(t, data, series.Cursor{}, 1, 2)
		trailer, _, err := drain(t, Config{Servers: []string{first.URL, spare.URL}}, query)
		if partial && (err != nil || len(trailer.Missing) != 2) || !partial && !fault.Is(err, fault.ShardUnavailable) {
			t.Errorf("partial %v: got %+v, %v", partial, trailer, err)
		}
		if exports, questions := first.exports.Load()+spare.exports.Load(), spare.questions.Load(); exports != 1 || questions != 1 {
			t.Errorf("partial %v: it took %d exports and %d questions", partial, exports, questions)
		}
	}
}

func TestRootsThatMissDifferentShardsEndTheExport(t *testing.T) {
	data := apitest.Generate(200, 10)
	servers := []string{rootWithout(t, data, series.Cursor{}, 1).URL, rootWithout(t, data, series.Cursor{}, 2).URL}
	if _, _, err := drain(t, Config{Servers: servers}, everything()); !fault.Is(err, fault.ShardUnavailable) {
		t.Errorf("got %v", err)
	}
	query := everything()
	query.AllowPartial = true
	if trailer, _, err := drain(t, Config{Servers: servers}, query); err != nil || len(trailer.Missing) != 1 {
		t.Errorf("a partial export gives %+v, %v", trailer, err)
	}
}
