package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A session is one incarnation of a replica. It lasts from opening the disk until the replica closes or the disk fails.
//
// One goroutine, the loop, owns the Raft node and the log. It takes one event at a time, and makes its
// outcome durable before anything else sees it. Work gathers while the loop syncs, which is the group commit.
// A loop whose disk hangs answers nobody, so its peers treat it as dead. A second goroutine applies entries.
type session struct {
	*Replica
	*eventloop.Loop
	parts

	// Any goroutine may use these.
	peers       *peerSet
	view        atomic.Pointer[view]
	fencedAt    atomic.Pointer[raft.Position] // the last Commit of a fenceReply with Fenced
	pinger      *pinger
	stuckReads  atomic.Int32 // of the store, for a write
	identities  *identities
	queue       queue
	splitSource *split.Source
	salvager    *salvager
	lostEntry   lostEntry
	// firstInquiry belongs to followWriters.
	firstInquiry *inquiry
	// heir is set until that has done its work. The loop takes no events meanwhile.
	heir atomic.Pointer[heir.Heir]

	// The rest belongs to the loop.
	node     *raft.Node
	log      *wal.Log
	entries  *logReader
	syncTime time.Duration // of the last entries written
	// storeFounding is the one that the store is known to name, and storeBranch the one that it had at the start.
	storeFounding raft.Founding
	storeBranch   raft.Position
	// probedAt is when the disk was last tried, and syncedAt when the log last synced entries.
	probedAt, syncedAt time.Time
	contacts           [raft.Size]contact
	messenger          *messenger
	leadership         *leadership.Machine
	// decided is what that has said in this step.
	decided   leadership.Actions
	rounds    rounds
	room      *room
	trimmer   *trimmer
	retention *retention.Keeper
	sweeping  eventloop.Job
	mapSync   *recovery.MapSync
	standIn   *recovery.StandIn
	proof     *recovery.Proof
	cutter    *split.Cutter
	guests    *guestList
	borrowers borrowers
	logScrub  scrub.Log
	readiness readiness
}

// newSession returns one whose store is open. It opens that, unless the last session has left it so.
func newSession(ctx context.Context, r *Replica, kept *store.Store) (s *session, err error) {
	s = &session{Replica: r}
	s.Loop = eventloop.New(ctx, eventloop.Config{Logger: r.cfg.Log, Explain: explainEnd, Admit: func() error {
		if s.heir.Load() != nil {
			return errIsHeir
		}
		return nil
	}})
	s.peers = &peerSet{network: r.cfg.Network, nodes: r.cfg.Nodes, shard: r.cfg.Self.Shard, view: &s.view}
	s.identities = &identities{name: r.cfg.Self.Name, locate: r.cfg.Locate, peers: s.peers}
	s.parts = newParts(s)
	if r.storeOwner.Store(s); kept != nil {
		s.store.Keep(kept)
		s.mender.Notice() // the last session may have heard of damage as it ended
	} else if err = s.store.Open(); err != nil {
		s.End(err)
		return nil, err
	}
	return s, nil
}

func (s *session) begin(log *wal.Log, contents wal.Contents) {
	s.mender.Recall()
	opened := s.store.Load()
	s.log, s.Now = log, time.Now()
	incarnation := max(s.cfg.random(), 1)
	s.node = raft.New(raft.Config{
		Self: s.self, Node: raft.NodeID(s.cfg.Self.ID()), Founders: s.founders(), Knows: s.cfg.knows,
		Incarnation: incarnation, NewFounding: logid.NewFounding(s.cfg.now(), incarnation),
		State: contents.State, Log: contents.Log, Commit: contents.Commit, Stored: opened.Durable(), Mended: opened.Mended(),
		Branch: s.storeBranch, AwaitsNotaries: !s.notaries.IsAppointed() && notary.IsUsedIn(s.cfg.Nodes.Snapshot()),
	})
	s.borrowers = borrowers{loop: s.Loop, node: s.node, store: s.store}
	s.readiness = readiness{loop: s.Loop, self: s.self, node: s.node, store: s.store}
	s.mapSync, s.standIn = newRecovery(s)
	s.proof = &recovery.Proof{Loop: s.Loop, Node: s.node, Notaries: s.notaries, Started: s.opened}
	s.guests = &guestList{loop: s.Loop, self: s.self, node: s.node, nodes: s.cfg.Nodes, shard: s.cfg.Self.Shard, fetched: &s.fetchedBytes}
	s.leadership = leadership.New(leadership.Config{Self: s.self, Preferred: *s.cfg.preferred, Random: s.cfg.random})
	s.retention = retention.NewKeeper(log)
	s.entries = &logReader{loop: s.Loop, log: log, node: s.node, batchBytes: s.cfg.limits.batchBytes, onDamage: s.noteDamage}
	s.room = &room{
		self: s.self, log: log, store: s.store, node: s.node, contacts: &s.contacts, peers: s.peers, applier: s.applier,
		maxEntries: s.cfg.limits.entries, logMemory: logMemory(s.cfg.Memory),
	}
	s.heir.Store(newHeir(s))
	s.splitSource, s.cutter = newSplitting(s)
	s.trimmer = &trimmer{
		loop: s.Loop, self: s.self, log: log, store: s.store, node: s.node, entries: s.entries, lender: s.lender, room: s.room,
		splitSource: s.splitSource, limits: s.cfg.limits, purged: opened.Purged(),
	}
	s.salvager = &salvager{
		loop: s.Loop, self: s.self, node: s.node, entries: s.entries, dir: s.dir, store: s.store, view: &s.view,
		ledger: s.cfg.Ledger, source: s.mendSource, setAside: s.supplier.SetAside,
	}
	s.messenger = &messenger{
		loop: s.Loop, self: s.self, node: s.node, peers: s.peers, identities: s.identities, contacts: &s.contacts,
		entries: s.entries, room: s.room, notes: s.notes, fetchedBytes: &s.fetchedBytes,
	}
	s.pinger = &pinger{
		loop: s.Loop, self: s.self, peers: s.peers, view: &s.view,
		node: s.node, leadership: s.leadership, contacts: &s.contacts, miss: s.messenger.miss,
	}
	s.messenger.checkPending = s.pinger.checkFollower
	s.room.check()
	s.messenger.forgetLeavers()
	if before := s.session.Load(); before != nil && errors.Is(context.Cause(before.Ctx), errRestart) {
		joined, isStandIn := before.mapSync.Reseed, before.hasJoinedStandIn()
		if isStandIn {
			s.firstInquiry = before.firstInquiry
		}
		for _, peer := range raft.Peers(s.self) {
			// A peer that has begun this history first is not away.
			wasAhead := isStandIn && before.node.IsStranger(peer)
			if before.contacts[peer].isAway() && !wasAhead || isStandIn && peer == joined.Roster.Out() { // recovery would wait for another call to it
				s.node.Unreachable(peer)
			}
		}
	}
	s.probedAt = s.Now
	s.publish()
}

// hasJoinedStandIn reports whether the session has ended by joining a history that continues its own without loss.
func (s *session) hasJoinedStandIn() bool {
	joined := s.mapSync.Reseed
	return errors.Is(context.Cause(s.Ctx), errRestart) && joined.Lossless && joined.History.ID != s.view.Load().History.ID
}

// run is the loop. It returns why the session has ended.
func (s *session) run() error {
	if inherit(s); s.Ctx.Err() != nil {
		return context.Cause(s.Ctx)
	}
	s.Workers.Go(func() {
		s.salvager.run()
		for _, run := range [...]func(context.Context){s.applier.Run, s.mender.Run, s.scrubber.Run, s.comparer.Run} {
			s.Workers.Go(func() { run(s.Ctx) })
		}
	})
	if s.node.Status().Role == raft.Recovering {
		s.Workers.Go(s.followWriters)
	}
	s.Workers.Go(s.cutter.WatchLayout)
	return s.Run(greetEvery, s.step)
}

func (s *session) step(event func()) {
	defer func() { s.leadership.WasBusy(time.Since(s.Now)) }()
	s.borrowers.noteStore()
	s.guests.step()
	s.node.SetRoom(s.room.fitsATerm())
	if event != nil {
		event()
	}
	if !s.persistAndPublish() {
		return
	}
	s.logScrub.Step(s.Now, s.entries)
	s.messenger.greet()
	s.probeIfIdle()
	s.lead()
	s.checkGate()
	s.cutter.Step()
	s.expire()
	s.mapSync.Step()
	s.proof.Step()
	s.sweep()
	s.startRound()
	s.standIn.Step(s.syncTime, s.decided.StandIn) // it times the round
	if !s.persistAndPublish() {
		return
	}
	// Trimming comes apart from new entries, since it asks the log where they are.
	if s.trimmer.trim() {
		s.persistAndPublish()
	}
}

// persistAndPublish makes the node's changes durable, and then lets others see them. It returns false if the session has ended.
func (s *session) persistAndPublish() bool {
	s.checkOutcome()
	if s.Ctx.Err() != nil {
		return false
	}
	update := s.node.Update()
	err := s.keepTail(update)
	if err == nil {
		err = s.persist(update)
	}
	if err == nil {
		err = s.followLog()
	}
	if err == nil && s.node.Outcome() == raft.Restart {
		err = errRestart
	}
	if err != nil {
		s.End(err)
		return false
	}
	s.messenger.forgetLeavers()
	s.reportProgress()
	// Readers must know of a commit before the leader does, and so before any writer.
	s.publish()
	s.Reply()
	if leader := s.node.Leader(); !update.State.Salvages && s.applier.Feed(s.entries) && leader != s.self && leader != raft.None {
		s.node.Greet(leader) // to hear that it knows of the commit too
	}
	s.messenger.callPeers()
	return s.Ctx.Err() == nil
}

// persist saves an update, and has a notary save the replica's promise, if it has notaries.
func (s *session) persist(update raft.Update) error {
	promise, began := s.node.Promise(), time.Now()
	isSplit := len(update.Entries) > 0 && promise != raft.Promise{} && s.notaries.IsAppointed()
	var rest raft.Update
	if isSplit {
		update, rest = update.Split()
	}
	if err := s.log.Save(update); err != nil {
		return err
	}
	if len(update.Entries) > 0 {
		s.synced(began)
	}
	if err := s.notaries.Note(s.Ctx, promise); err != nil || !isSplit {
		return err
	}
	return s.log.Save(rest)
}

// synced notes a sync of the log that has just ended.
func (s *session) synced(began time.Time) {
	s.Now = time.Now()
	s.syncTime, s.syncedAt = s.Now.Sub(began), s.Now
	s.leadership.Synced(s.Now, s.syncTime)
}

// closeLog ends all work of the session, and leaves only its store open.
func (s *session) closeLog() error {
	s.Workers.Wait()
	s.lender.Close()
	s.queue.intents.EndAll()
	s.Notify()
	return s.log.Close()
}
