package queries_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A cluster of up to 32 shards asks them all, so the small one gives the right answers.
func TestAnswersAreTheSameWhenShardsArePruned(t *testing.T) {
	small := e2e.Up(t, smallTree...)
	large := e2e.Up(t, "--shards", "34", "--leaves", "4", "--mids", "2", "--roots", "2", "--workers", "0")
	r := rand.New(rand.NewPCG(3, 4))
	both := func(path string, header http.Header, body []byte) e2e.Reply {
		want, got := send(t, small.URL+path, header, body), send(t, large.URL+path, header, body)
		if got.Status != want.Status || got.Text != want.Text {
			t.Fatalf("%s with %.300q: got %d %.2000s, want %d %.2000s", path, body, got.Status, got.Text, want.Status, want.Text)
		}
		return got
	}
	expect(t, "the first write", both(writeproto.Path, protoHeader, readings(r, 1, 0)), 204, "")
	for round, victim := range []string{"storage-3-a", "leaf-1", "storage-7-b", "mid-0"} {
		large.Pause(victim)
		deletion := url.Values{"match[]": {randomSelector(r)}, "start": {"0"}, "end": {"900"}}
		expect(t, "a deletion", both(deletePath, formHeader, []byte(deletion.Encode())), 204, "")
		expect(t, "a replacement", both(writeproto.ReplacePath, protoHeader, readings(r, 4, float64(round+1))), 204, "")
		for i := range 40 {
			both(randomRead(r))

			var encoder writeproto.Encoder
			meter := fmt.Sprint(round, "-", i)
			key, _ := series.KeyFromMap(map[string]string{"__name__": "fresh", "meter": meter})
			encoder.Add(key, chunk.Samples{Times: []int64{60_000}, Values: []float64{1}})
			body := encoder.AppendBody(nil)
			for _, server := range []string{small.URL, large.Node("root-1").URL} {
				expect(t, "a new series", send(t, server+writeproto.Path, protoHeader, body), 204, "")
			}
			expect(t, "the other root", post(t, large, "/api/v1/query", "query", fmt.Sprintf("{meter=%q}", meter), "time", "60"), 200, meter)
		}
		large.Resume(victim)
	}
	pruned, read := large.Metric("root-0", "sluice_pruned_queries_total"), large.Metric("root-0", "sluice_pruned_query_shards_total")
	if pruned < 160 || read > 8*pruned {
		t.Errorf("%v pruned queries have read %v shards", pruned, read)
	}
}
