package status

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelgrid.example/sluice/internal/dev/browser"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// clusterWithALostSite returns the status of two shards in the sites x, y and z, each with a root and a spare.
// Site z is dark and fenced. Shard 1 has had the spare of site x in the seat of site y since before there were sites.
func clusterWithALostSite() *Cluster {
	file := topology.New(topology.Shape{Shards: 2, Spares: 3, Tiers: []int{3}})
	file.Sites = topology.Sites{"x", "y", "z"}
	var reports []Report
	for i, n := range file.Nodes {
		n.Rack, n.Address = file.Sites[i%3], n.Name+":9400"
		if n.Rack != "z" && n.Name != "storage-1-b" {
			reports = append(reports, Report{Node: Node{Name: n.Name, State: Ready}})
		}
	}
	t := file.With(topology.Layout{Seats: map[int][topology.Replicas]string{1: {"storage-1-a", "spare-0", "storage-1-c"}}})
	fenced := clustermap.Row{Row: raft.Row{Mark: raft.Roster{Term: 1, Index: 1, Seat: 2}}}
	view := placer.View{Map: clustermap.Map{Rows: map[int]clustermap.Row{0: fenced, 1: fenced}}, Placers: []string{"storage-0-a", "storage-0-b", "storage-0-c"}}
	c := summarise(t, nil, t.Node("root-0"), reports)
	c.addMachines(t, &view.Map, c.Time)
	c.addSites(t, &view)
	return c
}

func TestTheStatusShowsTheSites(t *testing.T) {
	c := clusterWithALostSite()
	want := []Site{
		{Name: "x", State: "up", Nodes: 4, ReadyNodes: 4, ReadyReplicas: 3, Placers: 1},
		{Name: "y", State: "degraded", Nodes: 4, ReadyNodes: 3, ReadyReplicas: 1, Placers: 1, Spares: 1},
		{Name: "z", State: "unreachable", Nodes: 4, Placers: 1, SparesNeeded: 2},
	}
	if !slices.Equal(c.Sites, want) {
		t.Errorf("the sites are %+v", c.Sites)
	}
	var text strings.Builder
	if err := c.WriteText(&text, false); err != nil {
		t.Fatal(err)
	}
	for _, phrase := range []string{"z 0/4 0/2 1 0 unreachable", "Site z needs 2 more spares", "Shards without a replica in each site: [1]"} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), phrase) {
			t.Errorf("the text lacks %q:\n%s", phrase, &text)
		}
	}
}

func TestThePageShowsTheSitesInABrowser(t *testing.T) {
	tab, mux := browser.Open(t), route.NewMux()
	newFakeCluster(1, 1).services["root-0"].Register(mux)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == Path {
			writeJSON(w, clusterWithALostSite())
		} else {
			mux.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	tab.Do(chromedp.Navigate(server.URL))
	tab.Shows("z\tunreachable\t0 of 4\t0 of 2\t1\t0")
	tab.Shows("site z\tneeds spares: 2")
	tab.Shows("shard 1\tlacks a replica in some site")
}

// A node without sites does not report the setting, and neither does one of a release that has none.
func TestNodesThatDifferInTheirSitesAreNamed(t *testing.T) {
	differences := settingsOf([]Report{
		{Node: Node{Name: "old"}, Settings: map[string]string{"retention": "90d"}},
		{Node: Node{Name: "silent"}},
		{Node: Node{Name: "new"}, Settings: map[string]string{"retention": "90d", "sites": "x,y,z"}},
	}).Differences()
	if want := `"sites" is not set on 1 node, such as old, and x,y,z on 1 node, such as new`; !slices.Equal(differences, []string{want}) {
		t.Errorf("the differences are %q", differences)
	}
}
