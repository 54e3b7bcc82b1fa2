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
// retention if that is longer, and uses the archive as the shard does, until its own file changes in that setting.

const (
	// settingsCall takes nothing, and returns the settings with which a node runs.
	settingsCall = "node.settings"
	// settingsNote holds a takeover. An operator may delete it.
	settingsNote = "settings"
	// keepAllLocal is the KeepLocal of a node that only fetches days back from its archive.
	keepAllLocal = "200y"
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
	s.Archive = s.joiningArchive(replicas)
	return s
}

// joiningArchive returns an archive from which a node can read the stubs that it may copy,
// and to which it leaves no day that the shard keeps on its disks.
func (s settings) joiningArchive(replicas []settings) topology.Archive {
	archive, readers := s.Archive, map[string]int{}
	for _, r := range replicas {
		if r.Archive.IsOn() {
			readers[r.Archive.URL]++
		}
	}
	if len(readers) == 0 && len(replicas) > 1 {
		return topology.Archive{}
	}
	var votes []topology.Archive
	for _, r := range replicas {
		if votes = append(votes, r.localDays()); readers[r.Archive.URL] > readers[archive.URL] {
			archive = r.Archive
		}
	}
	if len(votes) < topology.Replicas { // the node's own file stands in for a silent replica's
		votes = append(votes, s.localDays())
	}
	slices.SortFunc(votes, func(a, b topology.Archive) int { return cmp.Compare(a.LocalTime(), b.LocalTime()) })
	if ofShard := votes[1]; archive.IsOn() && archive.LocalTime() < ofShard.LocalTime() {
		archive.KeepLocal = ofShard.KeepLocal
	}
	return archive
}

// localDays returns an Archive whose KeepLocal says how long days stay on the disk, also for a node without one.
func (s settings) localDays() topology.Archive {
	return cmp.Or(s.Archive, topology.Archive{KeepLocal: keepAllLocal})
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
