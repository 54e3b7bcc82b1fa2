package sites_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A night is a day of readings in a fleet whose sites are joined by links, and a bucket that all sites reach.
type night struct {
	*fleet
	want  series.Totals
	store *httptest.Server
	// onUpload, if set, is called once, before the store sees a part. uploaded counts the bytes of all parts.
	onUpload atomic.Pointer[func()]
	uploaded atomic.Int64
	exports  int
}

func newNight(t *testing.T) *night {
	n, bucket := new(night), new(s3test.Memory)
	n.store = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("partNumber") {
			if fault := n.onUpload.Swap(nil); fault != nil {
				(*fault)()
			}
			n.uploaded.Add(r.ContentLength)
		}
		bucket.ServeHTTP(w, r)
	}))
	t.Cleanup(n.store.Close)
	n.fleet = planFleet(t, e2e.Program(t), 6, "--sites", "a,b,c", "--shards", "4", "--spares", "0", "--export-to", n.store.URL+"/"+s3test.Bucket+"/")
	n.layLinks()
	n.launch()
	for first := 0; first < 4000; first += 100 {
		batch := e2e.Samples{}
		for i := range 100 * 1440 {
			batch[e2e.Point{Name: fmt.Sprint("night_", first+i/1440), Time: 1735689600000 + int64(i%1440)*60_000}] = rand.Float64()
		}
		n.insistOnSaving(batch)
	}
	n.want = n.export(false, "a")
	if n.want.Samples != 4000*1440 {
		t.Fatalf("the night has %+v", n.want)
	}
	return n
}

// export returns the totals of a complete export, by a client that is given the roots of some sites in that order.
func (n *night) export(inCluster bool, sites ...string) series.Totals {
	n.t.Helper()
	args := []string{"export", "--match", `{__name__=~"night_.+"}`, "--day", "2025-01-01", "--parallel", "4", "--split-after", "0s", "--format", "none"}
	if n.exports++; inCluster {
		args = append(args[:len(args)-2], "--in-cluster", "--out", fmt.Sprintf("s3://%s/night-%d", s3test.Bucket, n.exports))
	}
	for _, site := range sites {
		args = append(args, "--server", "https://"+topology.InSite(site, n.topology.Tier(n.topology.Height()))[0].Address)
	}
	cmd := e2e.Command(n.t, args...)
	cmd.Env = append(os.Environ(), s3test.Environment(n.store.URL)...)
	trailer, err := result.ParseEnding([]byte(e2e.Finish(n.t, cmd).Succeeded().LastLine()))
	n.must(err)
	return trailer.Totals
}

// requireExact exports both ways. fault, if set, strikes while the tasks upload.
func (n *night) requireExact(fault func(), sites ...string) {
	n.t.Helper()
	if fault != nil {
		n.onUpload.Store(&fault)
	}
	for _, inCluster := range []bool{true, false} {
		if got := n.export(inCluster, sites...); got != n.want {
			n.t.Fatalf("in the cluster: %t; the export has %+v, want %+v", inCluster, got, n.want)
		}
	}
}

// tasksIn returns how many tasks the servers of a site have ended.
func (n *night) tasksIn(site string) (tasks float64) {
	for _, node := range n.nodesIn(site) {
		metrics, err := n.machines[node.Host()].Node(node.Name).Metrics(context.Background(), n.first.HTTP)
		n.must(err)
		for name, value := range metrics {
			if strings.HasPrefix(name, "sluice_export_tasks_total") {
				tasks += value
			}
		}
	}
	return tasks
}

func TestTheNightStaysInItsSiteAndOutlastsACutLinkAndALostSite(t *testing.T) {
	n := newNight(t)

	before := n.bytesAcross()
	n.requireExact(nil, "c", "a", "b")
	if across, result := n.bytesAcross()-before, 2*n.uploaded.Load(); across > result/20 {
		t.Errorf("%d bytes have crossed between sites, for results of %d", across, result)
	}
	if a, b, c := n.tasksIn("a"), n.tasksIn("b"), n.tasksIn("c"); a+b > 0 || c == 0 {
		t.Errorf("the sites have done %v, %v and %v tasks for a client in the last", a, b, c)
	}

	sender := n.startSender()
	var mend atomic.Value
	n.requireExact(func() { mend.Store(n.cutLinks("ab")) }, "a", "b", "c")
	n.requireExact(nil, "b")
	sender.awaitSaves()
	mend.Load().(func())()
	n.awaitMap("a a b b c c", "a b c")

	// The job's own site is lost, and its client is not.
	n.requireExact(func() {
		mend.Store(n.cutLinks("ac", "bc"))
		for _, node := range n.nodesIn("c") {
			if err := n.machines[node.Host()].TrySignal(node.Name, syscall.SIGKILL); err != nil {
				t.Error(err)
			}
		}
	}, "c", "a", "b")
	n.requireExact(nil, "a")
	saved := sender.stop()
	n.first.RequireHolds(1767225600000, saved)
}
