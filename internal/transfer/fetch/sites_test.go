package fetch

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
)

// clientOfSites returns a client that has asked the first of some roots, which are in the given sites.
func clientOfSites(t *testing.T, sites ...string) *Client {
	var config Config
	for _, site := range sites {
		root := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(result.SiteHeader, site) }))
		t.Cleanup(root.Close)
		config.Servers = append(config.Servers, root.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	for _, server := range config.Servers { // all of them, so that the test does not depend on siteWait
		if err := c.tell(t.Context(), server, Request{Method: http.MethodGet, Path: healthyPath}); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func TestParallelStreamsSpreadOverTheRootsOfOneSite(t *testing.T) {
	c := clientOfSites(t, "north", "south", "north", "west")
	for lane, want := range [][]int{{0, 2, 1, 3}, {2, 0, 1, 3}, {0, 2, 1, 3}} {
		if got := c.order(lane); !slices.Equal(got, want) {
			t.Errorf("lane %d tries the servers %v, want %v", lane, got, want)
		}
	}
	if got := clientOfSites(t, "", "", "").order(1); !slices.Equal(got, []int{1, 2, 0}) {
		t.Errorf("without sites, the second lane tries the servers %v", got)
	}
}

func TestATaskGoesThroughARootOfItsWorkersSite(t *testing.T) {
	c := clientOfSites(t, "north", "south+east", "west")
	router := c.NewRouter()
	for _, want := range []int{0, 0, 1, 1, 0} {
		worker := task.Worker{Name: "worker", Site: []string{"north", "south east"}[want]}
		if got := router.To(worker).root.url; got != c.config.Servers[want] {
			t.Errorf("a task in %s goes through %s", worker.Site, got)
		}
	}
}
