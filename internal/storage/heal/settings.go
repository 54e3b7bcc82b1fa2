package heal

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// Two replicas outvote a third whose topology file is stale. But spares often share one file, nothing uses its settings
// while they are idle, and a growth gives three of them a shard at once. So a spare that takes a seat keeps the shard's
// retention if that is longer, and the shard's archive if that is another, until its own file changes in that setting.

const (
	// settingsCall takes nothing, and returns the settings with which a node runs.
	settingsCall = "node.settings"
	// settingsNote holds a takeover. An operator may delete it.
	settingsNote = "settings"
)

// settings are those of the topology that decide which samples a replica keeps, and can read.
type settings struct {
	Retention time.Duration
	Archive   topology.Archive
}

func settingsOf(t *topology.Topology) settings { return settings{t.Retention, t.Archive} }

// byRetention puts the settings that keep the least first.
func byRetention(a, b settings) int {
	return cmp.Compare(cmp.Or(a.Retention, math.MaxInt64), cmp.Or(b.Retention, math.MaxInt64))
}

// joining returns the settings with which a node loses nothing that some replicas keep.
func (s settings) joining(replicas []settings) settings {
	if len(replicas) == 0 {
		return s
	}
	// A shard's cutoff moves as far as two replicas allow.
	ofShard := slices.SortedFunc(slices.Values(replicas), byRetention)[min(1, len(replicas)-1)]
	if byRetention(s, ofShard) < 0 {
		s.Retention = ofShard.Retention
	}
	readers := map[string]int{}
	for _, r := range replicas {
		if r.Archive.IsOn() {
			readers[r.Archive.URL]++
		}
	}
	for _, r := range replicas {
		if readers[r.Archive.URL] > readers[s.Archive.URL] {
			s.Archive = r.Archive
		}
	}
	return s
}

// A takeover has the settings of a node's file when it took its seat, and those that it runs with instead.
type takeover struct{ Filed, Kept settings }

// after returns what is left of it once the file has other settings.
func (t takeover) after(filed settings) takeover {
	if filed.Retention != t.Filed.Retention {
		t.Kept.Retention = filed.Retention
	}
	if filed.Archive != t.Filed.Archive {
		t.Kept.Archive = filed.Archive
	}
	return takeover{filed, t.Kept}
}

func (t takeover) save(dir datadir.Dir) error {
	if t.Kept == t.Filed {
		return dir.FS.RemoveAll(dir.Path(settingsNote))
	}
	return dir.SaveNote(settingsNote, t)
}

// recallSettings returns a topology file with the settings that the node has taken over.
func recallSettings(dir datadir.Dir, file *topology.Topology) *topology.Topology {
	noted := datadir.ReadNote[*takeover](dir, settingsNote)
	if noted == nil {
		return file
	}
	left := noted.after(settingsOf(file))
	if left != *noted {
		_ = left.save(dir) // a full disk must start too, and the next start comes to the same settings
	}
	if left.Kept == left.Filed {
		return file
	}
	dir.Log.Warn("the node keeps its shard's settings, until they are changed in its topology file",
		"retention", model.Duration(left.Kept.Retention), "archive", left.Kept.Archive.URL, "note", dir.Path(settingsNote))
	amended := *file
	amended.Retention, amended.Archive = left.Kept.Retention, left.Kept.Archive
	return &amended
}

// askSettings asks the replicas whose data a spare is to get in a seat. It fails if none answers, and so none could
// supply that data either.
func (s Spreader) askSettings(ctx context.Context, t *topology.Topology, seat topology.Seat) (_ takeover, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	source := seat.Shard
	for source >= t.Shards {
		source = t.Parent(source)
	}
	var (
		calls    sync.WaitGroup
		answers  [topology.Replicas]*settings
		failures [topology.Replicas]error
	)
	for i, node := range t.Replicas(source) {
		if !node.Is(s.Self) {
			calls.Go(func() {
				answers[i], failures[i] = wire.CallJSON[*settings](ctx, s.Placers.Network, node, settingsCall, struct{}{})
			})
		}
	}
	calls.Wait()
	var told []settings
	for _, answer := range answers {
		if answer != nil {
			told = append(told, *answer)
		}
	}
	cannotTell := func(err error) bool { return fault.ReasonOf(err) == fault.Unserved } // release cbf88cf3, whose shards must heal too
	if len(told) == 0 && !slices.ContainsFunc(failures[:], cannotTell) {
		return takeover{}, false
	}
	return takeover{settingsOf(t), settingsOf(t).joining(told)}, true
}
