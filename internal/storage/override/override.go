// Package override is an operator's way out of a disaster. It reseeds each shard that cannot go on from the replicas
// that answer, and gives up whatever only the others had. It runs on a query server.
//
// It never gives up a replica that answers the server or a peer, and it leaves alone a shard that can go on by itself.
// Nor does it drop what a disk still holds: it asks every storage node for disks of the shard, and it refuses a split
// that is only half there.
//
// For example, all three replicas lose power, and C stays dead. [Run] gets a [Survey] from A and B, freezes them, and
// has the map record a new history that goes on from the better of their logs. Reads then warn of a possible loss,
// until [Acknowledge].
package override

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// The calls that a replica answers.
const (
	SeatCall   = "shard.seat"   // nothing → the topology.Seat that its disk is for
	SurveyCall = "shard.survey" // topology.Seat → Survey
	FreezeCall = "shard.freeze" // Freeze → raft.Disk
)

// A Freeze asks the replica of a seat to take part in the reseed that would begin a history.
type Freeze struct {
	Seat    topology.Seat
	History raft.HistoryID
	// IsNamed says that a peer's log gives the node that seat, though it takes itself for a guest.
	IsNamed bool
	// IfWaiting says that the reseed is meant to end the replica's wait for a peer, so it refuses if that is over.
	IfWaiting bool `json:",omitzero"`
}

const (
	// Shards are taken as many at a time as the server has memory for, and at least minShards. With a site dead,
	// each turn of each survey waits for callTimeout.
	minShards, bytesPerShard = 128, 1 << 20
	callTimeout              = 3 * time.Second
	// A shard that is about to change by itself is looked at again every settleEvery, for up to settleTimeout.
	settleEvery, settleTimeout = 250 * time.Millisecond, 12 * time.Second
	// attempts is how often a reseed is tried, since a replica that starts meanwhile voids it. All three may,
	// and a request takes effect again in each round of the map that is overtaken.
	attempts = 10
	// After a pause of maxPause, a shard may be in another trouble than the operator has seen.
	maxPause = 3 * time.Second
)

// Config is what an override needs.
type Config struct {
	Topology *topology.Topology
	Network  wire.Network
	Placer   *placer.Placer
	Log      *slog.Logger
	Random   func() uint64
	Keep     Choice
	// Memory is the server's budget.
	Memory int64
	// KeepMap names the node whose line goes on, if the map has forked.
	KeepMap string
	// KeepSplit gives up the samples that a parent from before a split holds for a child which has lost them.
	KeepSplit bool
	// LongestPause, if set, tells for how long this server has stood still since the operator's request.
	LongestPause func() time.Duration
}

// A Verdict says whether a node was waiting, and has taken part in an override.
type Verdict struct {
	Node string `json:"node"`
	wire.OverrideReply
	// Failed says that its shard, or the map, may still need an override: this one was refused, or is not known to be recorded.
	Failed bool `json:"failed,omitempty"`
}

// MapNode stands for the placers in a Verdict.
const MapNode = "map"

// Run overrides those of the shards that need it. If the map has no quorum, or has forked, it first rebuilds that.
func Run(ctx context.Context, cfg Config, shards []int) ([]Verdict, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make([][]Verdict, len(shards)+1)
	cfg.Network = &rollCall{Network: cfg.Network}
	var (
		reports   []placer.Request
		gathering errgroup.Group
	)
	gather := cfg.gatherReports                                                 // with the layout as it is now
	gathering.Go(func() (err error) { reports, err = gather(ctx); return err }) // the map may be waiting for the same machines
	rebuilt, err := cfg.Placer.Rebuild(ctx, cfg.KeepMap, func() ([]placer.Request, error) { err := gathering.Wait(); return reports, err })
	if errors.Is(err, register.ErrOvertaken) && cfg.KeepMap == "" { // the later rounds may be those of the rebuilt map
		_, err = cfg.Placer.Do(ctx, placer.Request{})
	}
	cfg.Topology = cfg.Placer.Topology.Snapshot() // the map may have brought a later layout
	if rebuilt != "" {
		verdicts[0] = []Verdict{{Node: MapNode, OverrideReply: wire.OverrideReply{Taken: true, Waiting: rebuilt}}}
	} else if errors.Is(err, register.ErrForked) { // every shard may be well
		verdicts[0] = refuse(MapNode, err)
	}
	disks := cfg.startCensus(ctx)
	cfg.each(shards, func(i, shard int) { verdicts[i+1] = cfg.override(ctx, shard, disks, err) })
	return slices.Concat(verdicts...), ctx.Err()
}

func refuse(node string, cause error) []Verdict {
	return []Verdict{{Node: node, OverrideReply: wire.OverrideReply{Waiting: cause.Error()}, Failed: true}}
}

func (cfg Config) shardsAtOnce() int { return max(minShards, int(cfg.Memory/bytesPerShard)) }

func (cfg Config) each(shards []int, do func(i, shard int)) {
	inParallel(shards, cfg.shardsAtOnce(), do)
}

func inParallel[T any](items []T, limit int, do func(i int, item T)) {
	var running errgroup.Group
	running.SetLimit(limit)
	for i, item := range items {
		running.Go(func() error { do(i, item); return nil })
	}
	_ = running.Wait() // none fails
}

// gatherReports returns what the running replicas know that a rebuilt map may lack. It fails if the operator has yet to
// choose between two foundings, since the map's own might be the wrong one.
func (cfg Config) gatherReports(ctx context.Context) ([]placer.Request, error) {
	reports, undecided := make([][]placer.Request, cfg.Topology.Shards), make([]error, cfg.Topology.Shards)
	cfg.each(cfg.Topology.AllShards(), func(_, shard int) {
		s := cfg.survey(ctx, shard)
		kept, _, err := cfg.chooseFounding(s)
		if err != nil {
			undecided[shard] = fmt.Errorf("the map is not rebuilt beside shard %d: %w", shard, err)
		}
		for _, survey := range s.surveys {
			if survey.Report != nil && !survey.Founding.Excludes(kept) {
				reports[shard] = append(reports[shard], placer.Request{Shard: shard, Report: survey.Report})
			}
		}
	})
	return slices.Concat(reports...), cmp.Or(undecided...)
}

// override takes one shard. mapFailure is why the map cannot record a reseed, if it cannot.
func (cfg Config) override(ctx context.Context, shard int, disks *census, mapFailure error) []Verdict {
	for attempt := 1; ; attempt++ {
		s, revision, failure := cfg.surveySettled(ctx, shard, disks, attempt > 1, mapFailure)
		if _, _, err := cfg.chooseFounding(s); err != nil {
			return refuse(fmt.Sprint("shard ", shard), err)
		}
		if refusals := cfg.refusals(ctx, s); len(refusals) > 0 {
			return refusals
		}
		if s.need() == nothing {
			return s.verdicts(nil)
		}
		if err := cfg.checkSplits(ctx, s, disks); err != nil {
			return refuse(fmt.Sprint("shard ", shard), err)
		}
		if failure == nil {
			failure = cfg.reseed(ctx, s, revision)
		}
		if !errors.Is(failure, errVoided) || attempt == attempts {
			return s.verdicts(failure)
		}
	}
}

// surveySettled also returns the revision that the shard's row had before the survey. A replica that starts later raises it.
//
// It lets replicas join the history of the last reseed, as they are about to once the map is rebuilt.
// Joining restarts a replica and thaws it. In the midst of a reseed, it would refuse the freeze or forget it.
// Replicas that have restarted get time to find out whether they still need the override.
func (cfg Config) surveySettled(
	ctx context.Context, shard int, disks *census, hadNeed bool, mapFailure error,
) (_ *shardSurvey, revision uint64, _ error) {
	for began := time.Now(); ; {
		var noted placer.Reply
		if mapFailure == nil {
			noted, mapFailure = cfg.Placer.Do(ctx, placer.Request{Shard: shard})
		}
		s := cfg.surveyAllDisks(ctx, shard, disks)
		hadNeed = hadNeed || s.need() != nothing
		isUnsettled := s.isBusy() || hadNeed && (s.lags(noted.Row) || s.isUndecided())
		if mapFailure != nil || !isUnsettled || time.Since(began) >= settleTimeout || !timing.Sleep(ctx, settleEvery) {
			return s, noted.Row.Revision, mapFailure
		}
	}
}

// verdicts tells what has become of each replica. failure is that of the reseed, if one was needed.
func (s *shardSurvey) verdicts(failure error) []Verdict {
	need := s.need()
	var verdicts []Verdict
	hasFailed := failure != nil || need == nothing && s.isOutOfReach()
	for seat, node := range s.nodes {
		reply := wire.OverrideReply{Taken: need != nothing && failure == nil, Waiting: s.surveys[seat].Waiting}
		switch {
		case s.errs[seat] != nil:
			reply = wire.OverrideReply{Waiting: fault.From(s.errs[seat]).Message}
		case failure != nil:
			reply.Waiting = failure.Error()
		case s.isUnseated:
			reply.Waiting = cmp.Or(reply.Waiting, "its disk is from before a move of its shard")
		case need == nothing && s.awaited(seat) != nil:
			reply.Waiting = s.awaited(seat).Name + " is running, and is not given up"
		}
		if reply.Waiting != "" {
			verdicts = append(verdicts, Verdict{Node: node.Name, OverrideReply: reply, Failed: hasFailed})
		}
	}
	return verdicts
}

// refusals names the replicas that run, but cannot take part. Nothing is given up beside one of those.
// One that is converting a disk of format 1 has an override of its own.
func (cfg Config) refusals(ctx context.Context, s *shardSurvey) (refusals []Verdict) {
	for seat, node := range s.nodes {
		if s.errs[seat] == nil || !s.isRunning(seat) {
			continue
		}
		reply := wire.OverrideReply{Waiting: "it is running, but this server cannot reach it; mend that, or stop it"}
		switch fault.ReasonOf(s.errs[seat]) {
		case fault.Unserved, fault.Incompatible:
			var err error
			if reply, err = call[wire.OverrideReply](ctx, cfg, node, wire.OverrideUpgrade, struct{}{}); err != nil {
				reply.Waiting = "it is still starting, or runs an older release; start it with this release, or stop it"
			}
		case fault.CertificateRefused:
			reply.Waiting = "it is running, but its certificate or this server's is refused; renew that, or stop it"
		}
		refusals = append(refusals, Verdict{Node: node.Name, OverrideReply: reply})
	}
	hasFailed := !s.isWell() && !slices.ContainsFunc(refusals, func(v Verdict) bool { return v.Taken })
	for i := range refusals {
		refusals[i].Failed = hasFailed
	}
	return refusals
}

var (
	errVoided = errors.New("a replica has started meanwhile; run the override again")
	errHeldUp = errors.New("this server was held up, and the shard may have changed meanwhile; check it, and run the override again")
)

func (cfg Config) checkPauses() error {
	if cfg.LongestPause != nil && cfg.LongestPause() > maxPause {
		return errHeldUp
	}
	return nil
}

// reseed tries again at once while its own freeze holds the shard as s has found it. A new survey would wait for the thaw.
func (cfg Config) reseed(ctx context.Context, s *shardSurvey, revision uint64) error {
	for attempt := 1; ; attempt++ {
		noted, err := cfg.Placer.Do(ctx, placer.Request{Shard: s.shard})
		switch err = cmp.Or(err, cfg.checkPauses()); {
		case err != nil:
			return err
		case attempt == 1 && noted.Row.Revision != revision, attempt > 1 && !cfg.surveyNodes(ctx, s.shard, s.nodes).isFrozenAs(s):
			return errVoided
		}
		if err := cfg.tryReseed(ctx, s, noted); !errors.Is(err, errVoided) || attempt == attempts {
			return err
		}
	}
}

// tryReseed freezes the replicas that have answered, and records the history that keeps the most of them, if the row still
// has the noted revision. They then hear of it from the map. If there is no record, they thaw by themselves.
func (cfg Config) tryReseed(ctx context.Context, s *shardSurvey, noted placer.Reply) error {
	s.foundings.add(noted.Row.Founding)
	kept, others, err := cfg.chooseFounding(s)
	if err != nil {
		return err
	}
	if len(others) > 0 && s.count(func(v Survey) bool { return v.Founding == kept }) == 0 {
		return fmt.Errorf("it was initialized more than once, and no reachable replica has the data created at %s; "+
			"start one that does, then repeat `sluice override`", kept)
	}
	random, now := cfg.Random(), time.Now()
	history := raft.History{ID: logid.NewHistoryID(random), Founding: cmp.Or(kept, logid.NewFounding(now, random))}
	history.LostAt = max(now.UnixMilli(), noted.Row.Lineage.Acknowledged+1) // whatever the clocks say
	disks, err := cfg.freeze(ctx, s, history.ID, others)
	for err != nil && time.Since(now) < callTimeout && timing.Sleep(ctx, settleEvery) { // a replica may be restarting
		disks, err = cfg.freeze(ctx, s, history.ID, others)
	}
	if err := cmp.Or(err, cfg.checkPauses()); err != nil {
		return err
	}
	record := clustermap.Record{Revision: noted.Row.Revision, GivesUp: others}
	var ids [raft.Size]raft.NodeID
	for seat, d := range disks {
		// An empty disk may have learned the shard's founding from the map since the survey.
		if f := d.History.Founding; f != s.surveys[seat].Founding && f != history.Founding {
			return errVoided
		}
		if ids[seat] = raft.NodeID(s.nodes[seat].ID()); d.Node != 0 {
			history.LostAt, record.Abandons = max(history.LostAt, d.History.LostAt+1), append(record.Abandons, d.History.ID)
		}
	}
	record.Reseed, record.Parent = raft.Override(noted.Row.Row, history, ids, disks, s.need() == salvage)
	record.Reseed.Through = s.keptThrough(record.Reseed)
	record.Reseed.Modulus = cfg.Topology.Modulus(s.shard)
	recorded, err := cfg.Placer.Do(ctx, placer.Request{Shard: s.shard, Record: &record})
	switch {
	case err != nil:
		return err
	case !recorded.Row.IsCurrent(history.ID):
		return errVoided
	}
	cfg.Log.Warn("an operator has overridden a shard", "shard", s.shard, "keeps_through", record.Reseed.After.Index)
	return nil
}

// freeze returns the disks of the replicas that have answered. It also stops the nodes of the foundings that are given up.
func (cfg Config) freeze(ctx context.Context, s *shardSurvey, id raft.HistoryID, givenUp []raft.Founding) (disks [raft.Size]raft.Disk, err error) {
	var freezes errgroup.Group
	freeze := func(node *topology.Node, req Freeze, disk *raft.Disk) {
		freezes.Go(func() (err error) {
			if *disk, err = call[raft.Disk](ctx, cfg, node, FreezeCall, req); err != nil {
				return fmt.Errorf("%s has not taken the override: %w", node.Name, err)
			}
			return nil
		})
	}
	for seat, node := range s.nodes {
		if s.errs[seat] == nil {
			survey := s.surveys[seat]
			freeze(node, Freeze{s.seat(seat), id, survey.IsGuest, survey.waitsForPeer()}, &disks[seat])
		}
	}
	for _, founding := range givenUp {
		for _, node := range s.foundings[founding] {
			freeze(node, Freeze{Seat: node.Seat(), History: id, IsNamed: true}, new(raft.Disk))
		}
	}
	err = freezes.Wait()
	return disks, err
}

func call[Reply any](ctx context.Context, cfg Config, node *topology.Node, method string, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return wire.CallJSON[Reply](ctx, cfg.Network, node, method, request)
}
