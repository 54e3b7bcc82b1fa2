package replica

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Status describes a replica for an operator.
type Status struct {
	// Ready says that it holds every saved write, as far as it knows, and Voting that it counts for writes.
	Ready  bool `json:"ready"`
	Voting bool `json:"voting"`
	// Waiting says what keeps it from either, or how far its catch-up is. It names no series,
	// since anybody can read it at /-/ready, and queries quote it in their errors.
	Waiting string `json:"waiting,omitempty"`
	// Unnotarised says why its notaries could not vouch for it after a restart, in a cluster that has asked for notaries.
	Unnotarised string `json:"unnotarised,omitempty"`
	// Blocked says that the wait ends only when a peer returns, or by an override.
	Blocked bool `json:"blocked,omitempty"`
	// Halted says that it takes no part, because it contradicts a peer, or another process has its name.
	Halted bool `json:"halted,omitempty"`
	// Splitting says that it is an heir, or still has series on its disk that a cut has deleted.
	Splitting bool `json:"splitting,omitempty"`
	// Slow says at what it is much slower than its peers, if anything.
	Slow string `json:"slow,omitempty"`
	// Leader names the replica that leads in Term, if one is known.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term"`
	// Applied is the index of the last entry that the store has applied.
	Applied uint64 `json:"applied"`
	// Fenced names a peer without which the third replica may restart.
	Fenced string `json:"fenced,omitempty"`
	// Version is the one that the shard uses. It rises once all three replicas know a newer one.
	Version uint64 `json:"version"`

	Series int64 `json:"series"`
	// No sample is older than OldestSample. Cutoff is that of retention. Both are Unix milliseconds, or 0 for none.
	OldestSample int64 `json:"oldest_sample,omitempty"`
	Cutoff       int64 `json:"cutoff,omitempty"`
	DiskBytes    int64 `json:"disk_bytes"`
	// Checked is when the scrub last finished a pass over the store, or nil if it has not since the start.
	Checked      *time.Time `json:"checked,omitempty"`
	DamagedFiles int        `json:"damaged_files,omitempty"`
	// Unmendable says why the last attempt to mend them has failed, if it has.
	Unmendable string `json:"unmendable,omitempty"`
	// UnsuppliedSeries names the series in that damage which no peer can supply.
	UnsuppliedSeries string `json:"unsupplied_series,omitempty"`
	// Differences say from which peers the scrub has found its samples to differ, and where.
	Differences []string `json:"differences,omitempty"`
}

// counters outlast sessions.
type counters struct {
	damages, fetchedBytes atomic.Int64
	checked               atomic.Pointer[time.Time]
}

// Status returns the replica's state now.
func (r *Replica) Status() Status {
	s := r.session.Load()
	v, source := s.view.Load(), s.store.Load()
	stats := source.Stats()
	isBlocked := v.blocked || v.lacksSource || v.isFrozenWithoutMap() || s.splitSource.LacksCut() || s.lostEntry.stops(v)
	status := Status{
		Ready: r.Ready(), Waiting: s.waiting(), Blocked: isBlocked && s.Ctx.Err() == nil, Halted: s.isHalted(),
		Leader: r.name(v, v.leader), Term: v.Term, Applied: source.Applied(), Fenced: r.name(v, v.Vouches),
		Version: v.Version, Unnotarised: r.notaries.Warning(),
		Series: stats.Series, DiskBytes: stats.DiskBytes + v.logBytes,
		Checked: r.checked.Load(), DamagedFiles: stats.DamagedFiles,
		Unmendable: s.mender.Unmendable(), Differences: s.comparer.Differences(),
	}
	if status.Unmendable != "" {
		status.UnsuppliedSeries = s.mender.UnsuppliedSeries()
	}
	status.Slow, status.Splitting = s.slowAt(v), s.heir.Load() != nil || source.IsShedding() || s.splitSource.LacksCut()
	status.Voting = v.Role != raft.Recovering && v.excluded != r.self && s.Ctx.Err() == nil && !s.IsStalled()
	if cutoff := source.Cutoff(); cutoff != series.MinTime {
		status.Cutoff = cutoff
	}
	if stats.MinTime <= series.MaxTime {
		status.OldestSample = max(stats.MinTime, source.Cutoff())
	}
	return status
}

// notReady is the answer of a replica that is asked for what it may not give.
func (s *session) notReady() error {
	return fault.New(fault.Unavailable, "not caught up: %s", s.waiting())
}

// waiting says what keeps the replica from reading or writing, if anything.
func (s *session) waiting() string {
	v, refill, failure := s.view.Load(), s.refiller.Progress(), s.applier.Failure()
	unread, unsealed := s.stubFailure(s.store.Load()), s.store.Load().SealFailure()
	switch h := s.heir.Load(); {
	case s.Ctx.Err() != nil:
		return s.Ended().Error()
	case h != nil:
		return h.Explain()
	case s.IsStalled() && s.notaries.Waiting() != "":
		return s.notaries.Waiting()
	case s.IsStalled():
		return "a write to its disk has not finished"
	case refill != nil && refill.Size == 0:
		return fmt.Sprintf("checking the %s that it has copied from %s",
			humanize.IBytes(uint64(refill.Done)), s.name(v, refill.Source))
	case refill != nil:
		done, size := humanize.IBytes(uint64(refill.Done)), humanize.IBytes(uint64(refill.Size))
		return fmt.Sprintf("copying from %s: %s of %s", s.name(v, refill.Source), done, size)
	case v.isFrozenWithoutMap():
		return "paused for an override or a takeover, which only the map can finish: " + explainMapFailure(v)
	case v.Frozen:
		return "paused for an override or a takeover"
	case v.salvages:
		return s.salvager.explain()
	case v.blocked:
		return s.explain(v)
	case v.isGuest:
		return s.explainGuest(v)
	case s.splitSource.LacksCut():
		return "its disk is from before a split that other nodes know of; to go back to that time, stop all nodes, put all copies " +
			"back again, and empty the disks that have none; if the new shards still have their data, see `sluice override`"
	case s.lostEntry.stops(v):
		return errLacksConfirmed.Message
	case v.awaitedSeed != raft.None:
		return "waits for " + s.name(v, v.awaitedSeed) + " to give up the samples that no replica can read, and will then copy its store"
	case v.lacksSource:
		return "its store is lost or old, and so are those of the peers that answer; restore one, or see `sluice override`"
	case v.full:
		return "the disk is full; it takes no samples until there is room"
	case s.mender.Unmendable() != "":
		return "has damage that it cannot mend yet: " + s.mender.Unmendable()
	case failure != nil:
		return failure.Error()
	case unsealed != nil:
		return "its store cannot write its files: " + unsealed.Error()
	case s.applier.Unreadable() > 0:
		return "its log has lost an entry, and it waits for a peer that has it; if none has, see `sluice override`"
	case v.leader == raft.None && v.lacksRoom != raft.None:
		return "waits for " + s.name(v, v.lacksRoom) + ", whose disk is too full for it to catch up"
	case v.obstacle == raft.MapAway:
		return "asking the map"
	case v.obstacle == raft.PeerAway:
		return "greeting its peers"
	case v.Role == raft.Recovering:
		return fmt.Sprintf("fetching the log, at entry %d", v.Last.Index)
	case !v.readable:
		return "waits for a leader to decide the end of the log"
	case v.excluded == s.self, s.hasMissedFence(v):
		if next := nextInSeat(s.cfg.Nodes.Snapshot(), s.cfg.Self); next != nil && !s.cfg.Self.Is(next) {
			return next.Name + " is taking its seat"
		}
		return "fenced; waits for its peers to lift that"
	case !v.caughtUp && v.leader == raft.None:
		return "waits for a leader"
	case !v.caughtUp:
		end := max(v.Commit.Index, v.peerCommit)
		return fmt.Sprintf("applying the log, at entry %d of %d", s.store.Load().Applied(), end)
	case v.isCutOff():
		return "reaches neither peer, so it may lack their latest writes"
	case v.behind || s.store.Load().Applied() < v.needed:
		return fmt.Sprintf("has fallen behind, and is at entry %d of %d", v.Commit.Index, v.peerCommit)
	case s.store.Load().Stats().DamagedFiles > 0:
		return "mending damaged files from its peers"
	case unread != nil:
		return unread.Error()
	case !s.store.Load().IsWarm():
		return "loading the numbers of its series"
	case len(s.comparer.Differences()) > 0:
		return "its samples differ from a peer's; `sluice status` says where"
	case s.store.Load().IsShedding():
		return "frees the room of the series that a split has taken"
	case s.slowAt(v) != "":
		return "much slower than the other two replicas at " + s.slowAt(v)
	default:
		return ""
	}
}

// slowAt says at what this replica is much slower than its peers, if anything.
func (r *Replica) slowAt(v *view) string {
	if v.slow.Replica != r.self {
		return ""
	}
	return v.slow.Cause.String()
}

// explain says why a replica is blocked.
func (r *Replica) explain(v *view) string {
	var away, lost []string
	for replica := range raft.Size {
		name := r.name(v, replica)
		if err := v.away[replica]; err != nil {
			away = append(away, fmt.Sprintf("%s (%s)", name, fault.From(err).Message))
		}
		if v.lost[replica] {
			lost = append(lost, name)
		}
	}
	const needsMap = "which needs a quorum of the map"
	absent := strings.Join(away, " and ")
	switch {
	case v.isOfOtherLine():
		return placer.ErrOtherLine.Message
	case v.obstacle == raft.OtherFounding:
		return fmt.Sprintf("its disk was initialized at %s, but the cluster uses the data of another `sluice init`; "+
			"move its folder away, or see `sluice override --keep-founding`", v.History.Founding)
	case v.neverUsed:
		return "all three disks of its shard are empty; if the cluster is new, stop its storage nodes, " +
			"run `sluice init`, and start them again; if the disks were lost, see `sluice override`"
	case v.obstacle == raft.TwoLost && len(lost) < 2:
		return "no log has all that the shard has saved, so two replicas have empty or old disks; " +
			"restore one, or see `sluice override`"
	case v.obstacle == raft.TwoLost:
		return strings.Join(lost, " and ") +
			" have empty or old disks, so saved writes may be lost; restore one, or see `sluice override`"
	case v.obstacle == raft.MapAway:
		return explainMapFailure(v)
	case v.obstacle == raft.MapOlder:
		return "its disk has been through an override or a takeover that the map has no record of; " +
			"empty it if its peers are ready, or see `sluice override`"
	case v.mayStandIn:
		return fmt.Sprintf("waits for %s, or to take its place, %s; if that has none for good, see `sluice override`", absent, needsMap)
	case v.obstacle == raft.PartnerAway && v.Roster.Term > 0 && !v.Roster.Fixed && !v.LastRoster.Fixed:
		return fmt.Sprintf("writes wait for %s, or until %s has caught up and takes its place, %s", absent, r.name(v, v.excluded), needsMap)
	case v.obstacle == raft.PartnerAway:
		return fmt.Sprintf("%s is fenced, so writes wait for %s; if that is gone for good, see `sluice override`",
			r.name(v, v.excluded), absent)
	case v.proofFailure != nil:
		return fmt.Sprintf("waits for %s, which may hold the only copy of a saved write, or for its notaries to rule that out (%v); "+
			"if neither can come, see `sluice override`", absent, v.proofFailure)
	default:
		return "waits for " + absent +
			", which may hold the only copy of a saved write; if that is gone for good, see `sluice override`"
	}
}

func explainMapFailure(v *view) string {
	return fault.From(v.mapFailure).Message + "; if those are gone for good, see `sluice override`"
}

// isOfOtherLine reports whether the map refuses to let the replica start, since its shard has gone on in another line.
func (v *view) isOfOtherLine() bool { return errors.Is(v.mapFailure, placer.ErrOtherLine) }

func (v *view) isFrozenWithoutMap() bool { return v.Frozen && v.mapFailure != nil }

// Describe implements prometheus.Collector.
func (r *Replica) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(r, ch) }

// Collect implements prometheus.Collector.
func (r *Replica) Collect(ch chan<- prometheus.Metric) {
	emit := func(name, help string, kind prometheus.ValueType, value int64) {
		desc := prometheus.NewDesc("sluice_replica_"+name, help, nil, nil)
		ch <- prometheus.MustNewConstMetric(desc, kind, float64(value))
	}
	flag := func(name, help string, set bool) {
		var value int64
		if set {
			value = 1
		}
		emit(name, help, prometheus.GaugeValue, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	status := r.Status()
	flag("voting", "Whether the replica has caught up and counts for writes.", status.Voting)
	flag("leading", "Whether the replica leads its shard.", status.Leader == r.cfg.Self.Name)
	flag("blocked", "Whether the replica cannot go on without a peer or an override.", status.Blocked)
	flag("halted", "Whether the replica contradicts a peer, or another process has its name.", status.Halted)
	flag("slow", "Whether the replica is much slower than its peers at syncing, applying or talking.", status.Slow != "")
	flag("peer_fenced", "Whether a peer of the replica is fenced.", status.Fenced != "")
	flag("unmendable", "Whether the store has damage that the last attempt could not mend.", status.Unmendable != "")
	flag("diverged", "Whether the scrub has found that a peer's samples differ.", len(status.Differences) > 0)
	flag("disk_full", "Whether the disk has no room for more samples.", r.session.Load().isFull())
	emit("term", "The term of the shard's log, which rises at each election and start.", gauge, int64(status.Term))
	emit("version", "The version that the shard uses. Older releases cannot rejoin it.", gauge, int64(status.Version))
	emit("applied_index", "Index of the last entry that the store has applied.", gauge, int64(status.Applied))
	emit("disk_bytes", "Size of the store and the log on disk.", gauge, status.DiskBytes)
	emit("damaged_files", "Files of the store that are damaged, and not yet mended.", gauge, int64(status.DamagedFiles))
	if status.Checked != nil {
		emit("checked_timestamp_seconds", "When the scrub last finished a pass.", gauge, status.Checked.Unix())
	}
	emit("fetched_bytes_total", "Bytes that catch-up and mending have fetched.", counter, r.fetchedBytes.Load())
	emit("damaged_disks_total", "Times that corruption was found on disk.", counter, r.damages.Load())
}

// DiskFailure returns why the replica cannot use its log or its store, other than for lack of room.
func (r *Replica) DiskFailure() error {
	if err := r.mountFailure.Load(); err != nil && *err != nil && !errors.Is(disk.WriteError(*err), store.ErrFull) {
		return *err
	}
	s := r.session.Load()
	if s.IsStalled() && s.notaries.Waiting() == "" || s.stuckReads.Load() > 0 {
		return errors.New("a read or a write has not finished")
	}
	// The applier also fails for what peers or the archive do, and keeps a refill's failure throughout the next.
	if err := s.applier.Failure(); s.refiller.Progress() == nil && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)) {
		return err
	}
	return s.store.Load().SealFailure()
}

// IsFull reports whether the disk lacks room for the log or the store.
func (r *Replica) IsFull() bool { return r.session.Load().isFull() }

func (s *session) isFull() bool {
	if h := s.heir.Load(); h != nil {
		return errors.Is(h.Failure(), store.ErrFull)
	}
	return s.view.Load().full || errors.Is(s.applier.Failure(), store.ErrFull)
}
