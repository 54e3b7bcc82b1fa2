package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A place is a site, such as "x", which stands for both of its links, or one link, such as "xy".
type place string

func (p place) carries(r route) bool {
	link := linkOf(r)
	return link != "" && strings.Contains(link, string(p))
}

// isCalled reports whether a message belongs to a connection that was opened to the place's first site.
func (p place) isCalled(r route) bool {
	if strings.HasPrefix(r.method, "reply to ") {
		return r.from.Rack == string(p[0])
	}
	return r.to.Rack == string(p[0])
}

// placeFaults holds what can go wrong with a place. Each begins the fault, and returns what ends it.
var placeFaults = map[string]func(*region, place) (mend func()){
	"cut": func(r *region, p place) func() { return r.impose(false, p.carries) },
	"calls in are lost": func(r *region, p place) func() {
		return r.impose(false, func(r route) bool { return p.carries(r) && p.isCalled(r) })
	},
	"calls out are lost": func(r *region, p place) func() {
		return r.impose(false, func(r route) bool { return p.carries(r) && !p.isCalled(r) })
	},
	"packets in are lost": func(r *region, p place) func() {
		return r.impose(false, func(r route) bool { return p.carries(r) && r.to.Rack == string(p[0]) })
	},
	"flaps": func(r *region, p place) func() {
		began := time.Now()
		return r.impose(false, func(r route) bool { return p.carries(r) && time.Since(began)%(14*time.Second) < 7*time.Second })
	},
	"1% loss":  func(r *region, p place) func() { return r.losePackets(p, 0.01) },
	"30% loss": func(r *region, p place) func() { return r.losePackets(p, 0.3) },
	"narrow":   (*region).narrow,
}

// losePackets delays messages as TCP does on a link that loses packets. A lost one is sent again after 200 ms, and then
// after twice as long each time. All later messages between the same two nodes wait behind it.
func (r *region) losePackets(p place, loss float64) (mend func()) {
	random, free := rand.New(rand.NewPCG(r.options.seed, 5)), map[[2]string]time.Time{}
	return r.addLag(func(m route) (lag time.Duration) {
		if !p.carries(m) {
			return 0
		}
		for timeout := 200 * time.Millisecond; random.Float64() < loss && timeout < 8*time.Second; timeout *= 2 {
			lag += timeout
		}
		connection := [...]string{m.from.Name, m.to.Name}
		lag = max(lag, time.Until(free[connection]))
		free[connection] = time.Now().Add(lag)
		return lag
	})
}

// narrow leaves a place's links only twice the rate that the load needs. Messages queue for it.
func (r *region) narrow(p place) (mend func()) {
	const overhead, sample = 100, 2 * time.Second
	carried, free := map[[2]string]int{}, map[[2]string]time.Time{}
	stop := r.addLag(func(m route) time.Duration {
		carried[[...]string{m.from.Rack, m.to.Rack}] += m.bytes + overhead
		return 0
	})
	time.Sleep(sample)
	stop()
	return r.addLag(func(m route) time.Duration {
		way := [...]string{m.from.Rack, m.to.Rack}
		if !p.carries(m) {
			return 0
		}
		rate := 2 * max(carried[way], carried[[...]string{"x", "z"}])
		lag := max(0, time.Until(free[way])) + sample*time.Duration(m.bytes+overhead)/time.Duration(rate)
		free[way] = time.Now().Add(lag)
		return lag
	})
}

// Each fault lasts for 45 s, at each site and each link. Senders outside a site that is at fault must get on, and all must
// when only a link is. Afterwards every replica votes, and the first site leads.
func TestSitesAndLinksFailUnderLoad(t *testing.T) {
	long.Only(t)
	for name, fault := range placeFaults {
		for seed, p := range []place{"x", "y", "z", "xy", "xz", "yz"} {
			if testing.Short() && seed > 0 { // as under the race detector
				break
			}
			t.Run(fmt.Sprint(name, ",", p), func(t *testing.T) {
				t.Parallel()
				inRegion(t, options{seed: uint64(seed), lacksNotaries: (seed+len(name))%2 == 0}, 2, func(r *region) {
					mend := fault(r, p)
					time.Sleep(45 * time.Second)
					r.requirePauses("during the fault", maxSitePause, string(p))
					r.requireShown()
					isFenced := func(i int) bool { return r.machines[i].view().excluded != raft.None }
					if name == "cut" && len(p) == 2 && slices.ContainsFunc(r.seated(), isFenced) {
						r.t.Errorf("a cut link has had a replica fenced:\n%s", r.describe())
					}
					mend()
					r.awaitReady(r.seated()...)
					r.awaitLeadIn("x")
					r.requirePauses("after the fault", maxSitePause, string(p))
				})
			})
		}
	}
}

// The sender in y has to find the way through z for every shard, and to keep to it. It pauses when it does,
// and whenever a lead moves.
func TestWritesGoAroundALossyLinkToTheLeadSite(t *testing.T) {
	long.Only(t)
	for seed := range uint64(4) {
		if testing.Short() && seed > 0 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inRegion(t, options{seed: seed, lacksNotaries: true}, 8, func(r *region) {
				mend := r.losePackets("xy", 0.3)
				time.Sleep(80 * time.Second)
				r.requirePauses("30% loss", maxSitePause/2)
				mend()
			})
		})
	}
}
