package heal

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Two replicas outvote a third whose topology file is stale. But spares often share one file, nothing uses its settings
// while they are idle, and a growth gives three of them a shard at once. So a spare that takes a seat keeps the shard's
// retention if that is longer, and uses the archive as the shard does, until its own file changes in that setting.
// So does a replica that starts on an empty disk, since each new machine may come with the same stale file.
// Until a node has heard enough for that, it has no vote on the cutoff, or its file would outvote the peer that is right.

const (
	// settingsCall takes nothing, and returns peerSettings.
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

// peerSettings are those with which a replica runs.
type peerSettings struct {
	settings
	// IsOutvoted says that its shard goes by a shorter retention.
	IsOutvoted bool `json:",omitzero"`
	// Abstains says that it has yet to take over its shard's retention.
	Abstains bool `json:",omitzero"`
	// isGuess says that the replica has to be asked again.
	isGuess bool
}

func (s Spreader) tellSettings() peerSettings {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout/2)
	defer cancel()
	own, votes := settingsOf(s.Placers.Topology.Snapshot()), s.votes(ctx)
	return peerSettings{
		settings: own, IsOutvoted: votes != nil && retention.Due(time.Now(), own.Retention) < votes.Agreed,
		Abstains: s.Replica != nil && s.Replica.Abstains(),
	}
}

func (s Spreader) votes(ctx context.Context) *retention.Votes {
	if s.Replica == nil {
		return nil
	}
	return s.Replica.RetentionVotes(ctx)
}

// byRetention puts the settings that keep the least first.
func byRetention(a, b settings) int {
	return cmp.Compare(cmp.Or(a.Retention, math.MaxInt64), cmp.Or(b.Retention, math.MaxInt64))
}

// joining returns the settings with which a node loses nothing that some replicas keep.
func (s settings) joining(replicas []peerSettings) settings {
	if len(replicas) == 0 {
		return s
	}
	// A shard's cutoff moves as far as two replicas allow. If one is missing, only that cutoff tells whose side it was on.
	sorted := slices.SortedFunc(slices.Values(replicas), func(a, b peerSettings) int { return byRetention(a.settings, b.settings) })
	if slices.IndexFunc(sorted, func(r peerSettings) bool { return r.IsOutvoted }) == len(sorted)-1 { // two would take the cutoff back
		sorted = sorted[:len(sorted)-1]
	}
	if !slices.ContainsFunc(sorted, func(r peerSettings) bool { return r.Abstains }) { // that one may yet side with the longest
		sorted = sorted[:min(2, len(sorted))]
	}
	for _, r := range sorted {
		if byRetention(s, r.settings) < 0 {
			s.Retention = r.Retention
		}
	}
	s.Archive = s.joiningArchive(replicas)
	return s
}

// joiningArchive returns an archive from which a node can read the stubs that it may copy,
// and to which it leaves no day that the shard keeps on its disks.
func (s settings) joiningArchive(replicas []peerSettings) topology.Archive {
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
type takeover struct {
	Filed, Kept settings
	// IsOpen says that the node has yet to hear both its peers' settings.
	IsOpen bool `json:",omitzero"`
	// AsksParent says that it has yet to hear those of its shard's parent. Its peers are as new as it is.
	AsksParent bool `json:",omitzero"`
	// These say that the operator has changed a setting since, so that no peer's counts any more.
	HasNewRetention, HasNewArchive bool `json:",omitzero"`
}

func (t takeover) abstains() bool { return t.IsOpen && !t.HasNewRetention }

// MustAbstain reports whether a replica starts without a vote on the cutoff. It follows Recall.
func MustAbstain(dir datadir.Dir) bool { return readTakeover(dir, settings{}).abstains() }

// after returns what is left of it once the file has other settings.
func (t takeover) after(filed settings) takeover {
	if filed.Retention != t.Filed.Retention {
		t.Kept.Retention, t.HasNewRetention = filed.Retention, true
	}
	if filed.Archive != t.Filed.Archive {
		t.Kept.Archive, t.HasNewArchive = filed.Archive, true
	}
	t.Filed = filed
	return t
}

func (t takeover) save(dir datadir.Dir) error {
	if t.Kept == t.Filed && !t.IsOpen {
		return dir.FS.RemoveAll(dir.Path(settingsNote))
	}
	if err := disk.MakeDir(dir.FS, dir.Root); err != nil {
		return err
	}
	return dir.SaveNote(settingsNote, t)
}

// readTakeover returns the settingsNote. If that is damaged, the peers have to be asked again.
func readTakeover(dir datadir.Dir, filed settings) takeover {
	if noted := datadir.ReadNote[*takeover](dir, settingsNote); noted != nil {
		return *noted
	}
	return takeover{Filed: filed, Kept: filed, IsOpen: dir.MayHave(settingsNote)}
}

// recallSettings returns a topology file with the settings that the node has taken over.
func recallSettings(dir datadir.Dir, file *topology.Topology, self *topology.Node) *topology.Topology {
	noted := readTakeover(dir, settingsOf(file))
	left := noted.after(settingsOf(file))
	left.IsOpen = !self.IsSpare() && (left.IsOpen || !holdsReplica(dir) && !dir.MayHave(seatNote))
	left.AsksParent = left.AsksParent && self.Shard >= file.FirstShards()
	if left != noted {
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

// askSettings asks the other replicas that have a shard's data.
func (s Spreader) askSettings(ctx context.Context, t *topology.Topology, source int) (told []peerSettings) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for source >= t.Shards {
		source = t.Parent(source)
	}
	var (
		calls   sync.WaitGroup
		answers [topology.Replicas]*peerSettings
		asked   int
	)
	for i, node := range t.Replicas(source) {
		if !node.Is(s.Self) {
			asked++
			calls.Go(func() {
				answers[i], _ = wire.CallJSON[*peerSettings](ctx, s.Placers.Network, node, settingsCall, struct{}{}) // nil on failure
			})
		}
	}
	calls.Wait()
	for _, answer := range answers {
		if answer != nil {
			told = append(told, *answer)
		}
	}
	for i, r := range told {
		told[i].isGuess = r.Abstains && len(told) < asked || awaitParent(t, source, told)
	}
	return told
}

// awaitParent reports whether a shard has been split off, and none of the replicas that have told knows its retention yet.
func awaitParent(t *topology.Topology, shard int, told []peerSettings) bool {
	return shard >= t.File().FirstShards() && len(told) >= topology.Replicas-1 &&
		!slices.ContainsFunc(told, func(r peerSettings) bool { return !r.Abstains })
}

// takeOverSettings is for a spare. It fails if no replica answers, and so none could supply the seat's data either.
func (t *Tenant) takeOverSettings(ctx context.Context, now *topology.Topology, seat topology.Seat) bool {
	told := t.askSettings(ctx, now, seat.Shard)
	if len(told) == 0 {
		return false
	}
	t.takeover.AsksParent = seat.Shard >= now.Shards
	t.takeover = t.takeover.hearing(told)
	return true
}

// hearing returns the takeover once some replicas have told their settings. One alone may have the same stale file.
func (t takeover) hearing(told []peerSettings) takeover {
	t.IsOpen = len(told) < topology.Replicas-1 || slices.ContainsFunc(told, func(r peerSettings) bool { return r.isGuess })
	if !t.IsOpen {
		t.Kept, t.AsksParent = t.Filed, false
	}
	t.Kept = t.Kept.joining(told)
	if t.HasNewRetention {
		t.Kept.Retention = t.Filed.Retention
	}
	if t.HasNewArchive {
		t.Kept.Archive = t.Filed.Archive
	}
	return t
}

// needsOtherSettings goes on with a replica's open takeover, and reports whether the node has to start anew for it.
func (t *Tenant) needsOtherSettings(ctx context.Context, now *topology.Topology) bool {
	if t.Self.IsSpare() {
		return false
	}
	if t.takeover.IsOpen && t.hearsNews(ctx, now) && t.takeover.Kept != settingsOf(now) {
		return true
	}
	if !t.takeover.abstains() {
		t.Replica.EndAbstention()
	}
	return false
}

// hearsNews asks for the settings again, and reports whether the takeover has changed.
func (t *Tenant) hearsNews(ctx context.Context, now *topology.Topology) bool {
	source := t.Self.Shard
	if t.takeover.AsksParent {
		source = now.Parent(source)
	}
	told := t.askSettings(ctx, now, source)
	heard := t.takeover.hearing(told)
	heard.AsksParent = heard.AsksParent || awaitParent(now, source, told)
	if heard == t.takeover || heard.save(t.Dir) != nil { // a full disk tries again
		return false
	}
	t.takeover = heard
	return true
}
