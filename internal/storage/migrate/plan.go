package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/migrate/legacy"
)

// noReplica stands for none.
const noReplica = -1

var errLostDisks = errors.New(
	"have empty, old or damaged disks, so saved writes may be lost; restore one, or see `sluice override`")

// A report is what a replica tells its peers about its disk. A blank one gives the zero report.
type report struct {
	// Upgraded says that it holds the shard's data in the new format.
	Upgraded bool `json:"upgraded,omitempty"`
	// Old is the record of its store of format 1, unless that is damaged, and Cutoff is that store's.
	Old    *legacy.State `json:"old,omitempty"`
	Cutoff int64         `json:"cutoff,omitempty"`
	// Overridden says that an operator accepts the loss of what its old store lacks.
	Overridden bool `json:"overridden,omitempty"`
	// Staged describes the new store that it has ready, or has switched to.
	Staged *staged `json:"staged,omitempty"`
	// Snapshot names the bytes that it offers of that store, which differ after a restart.
	Snapshot uint64 `json:"snapshot,omitempty"`
}

// reports holds each replica's report, or nil if it did not answer.
type reports [topology.Replicas]*report

// A view is the latest epoch that is known of each replica.
type view = [topology.Replicas]legacy.Epoch

// staged describes a new store that holds every saved write of the old ones.
type staged struct {
	// ID is the same for a store and its copies.
	ID     uint64 `json:"id"`
	Index  uint64 `json:"index"` // the last that it has applied
	Cutoff int64  `json:"cutoff"`
	// Fenced is a replica that was left out. Only an earlier release, whose work this one may finish, leaves one out.
	Fenced int `json:"fenced"`
	// View is what the old stores knew. If that has risen, the old release has run again, and may have saved more.
	View view `json:"view"`
	// Sources lists the replicas whose old stores went into it. An earlier release names none.
	Sources []int `json:"sources,omitempty"`
	// Replaces lists the replicas whose old stores hold nothing that it lacks. No other old store is ever deleted.
	Replaces []int `json:"replaces,omitempty"`
}

// A plan says which old stores hold every saved write between them.
type plan struct {
	reports reports
	// sources lists those replicas in order. They are also the ones that stage the new store.
	sources []int
	view    view // what the sources know
	// covering is a source that holds all that was saved with a fenced replica's votes, or noReplica.
	covering int
}

// makePlan takes all three replicas, of which one may have lost its disk.
//
// A fence does not excuse the third. Two old copies of disks that had fenced it
// look like two current ones, and only the third knows that it has since returned.
func makePlan(all reports, nodes [topology.Replicas]*topology.Node) (*plan, error) {
	var known, joined view
	var absent, lost []string
	for i, r := range all {
		if r == nil {
			absent = append(absent, nodes[i].Name)
		} else if r.Old != nil {
			known, joined = join(known, r.Old.View), join(joined, r.Old.Joined)
		}
	}
	if len(absent) > 0 {
		return nil, fmt.Errorf("waits for %s to run this release; if one is gone for good, start it on an empty disk",
			strings.Join(absent, " and "))
	}
	p := &plan{reports: all, covering: noReplica}
	for i, r := range all {
		if r.Old == nil || r.Old.Lost || r.Old.Forgets(joined[i]) {
			lost = append(lost, nodes[i].Name)
			continue
		}
		p.sources, p.view = append(p.sources, i), join(p.view, r.Old.View)
		fenced := slices.Index(known[:], r.Old.Covers)
		if p.covering == noReplica && r.Old.Covers.Fenced() && fenced >= 0 && fenced != i {
			p.covering = i
		}
	}
	if overridden := len(p.sources) == 1 && all[p.sources[0]].Overridden; len(p.sources) < 2 && !overridden {
		return nil, fmt.Errorf("%s %w", strings.Join(lost, " and "), errLostDisks)
	}
	return p, nil
}

func join(a, b view) view {
	for i := range a {
		a[i] = max(a[i], b[i])
	}
	return a
}

// cutoff returns the earliest time from which two sources have kept everything, or the only one has.
// So a cutoff that a single replica's wrong clock had set is not carried over.
func (p *plan) cutoff() int64 {
	var cutoffs []int64
	for _, i := range p.sources {
		cutoffs = append(cutoffs, p.reports[i].Cutoff)
	}
	slices.Sort(cutoffs)
	return cutoffs[min(1, len(cutoffs)-1)]
}

// replaces lists the sources of which the new store will have everything.
// After an override there is none, so that the operator keeps all that is left.
func (p *plan) replaces() []int {
	return slices.DeleteFunc(slices.Clone(p.sources), func(i int) bool {
		return len(p.sources) == 1 || p.reports[i].Cutoff < p.cutoff()
	})
}

// holder returns the first source that has staged a store which is still whole.
func (p *plan) holder() (replica int, ok bool) {
	for _, i := range p.sources {
		if s := p.reports[i].Staged; s != nil && p.isMetBy(s) {
			return i, true
		}
	}
	return 0, false
}

// isMetBy reports whether a store was made from all the sources, as they are now.
func (p *plan) isMetBy(s *staged) bool {
	unread := func(source int) bool { return !slices.Contains(s.Sources, source) }
	return join(s.View, p.view) == s.View && !slices.ContainsFunc(p.sources, unread)
}

// choose returns a sample's value, given the sources' votes. A saved value is on two
// of the three replicas, but one of those may have forgotten it.
func (p *plan) choose(t int64, votes []vote) uint64 {
	for i, v := range votes {
		seconded := slices.ContainsFunc(votes[:i], func(other vote) bool { return other.bits == v.bits })
		if seconded || len(votes) == 1 || p.sources[v.input] == p.covering {
			return v.bits
		}
	}
	// The votes all differ. If every replica remembers all its own, then none was saved, and the old
	// release showed the lowest. Otherwise only an operator can choose.
	remembered := 0
	for input, replica := range p.sources {
		r := p.reports[replica]
		i := slices.IndexFunc(votes, func(v vote) bool { return v.input == input })
		if i >= 0 && votes[i].bits != series.ContestedNaN || i < 0 && r.Old.Clean && r.Cutoff <= t {
			remembered++
		}
	}
	if remembered < topology.Replicas {
		return series.ContestedNaN
	}
	return slices.MinFunc(votes, func(a, b vote) int { return cmp.Compare(a.bits, b.bits) }).bits
}
