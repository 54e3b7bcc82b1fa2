package fetch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

func TestARootThatFindsOnlyItselfDoesNotNameTheWorkers(t *testing.T) {
	finding := func(cluster string, count int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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

// The first root still reaches some node, so it takes the shard for missing.
func TestAShardIsNotMissingWhileASpareRootReachesIt(t *testing.T) {
	knownbug.Expect(t, "no quorum", func(t *testing.T) {
		cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			respond.Error(w, fault.New(fault.ShardUnavailable, "no quorum"))
		}))
		defer cutOff.Close()
		data := apitest.Generate(10, 10)
		requireWhole(t, data, cutOff.URL, apitest.Serve(t, apitest.Options{Data: data}).URL)
	})
}
