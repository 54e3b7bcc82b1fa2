package replica

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the simulation on broken copies of the code, and require that it fails")

// TestSimulationCatchesMutants shows that the simulation can fail, and that each rule is needed.
// Package raft has more mutants, for rules that only a rare order of messages needs.
//
//	go test ./internal/storage/replica -run Mutants -v -mutants -timeout 2h
func TestSimulationCatchesMutants(t *testing.T) {
	// These moves find a mutant sooner, which would otherwise take thousands of schedules.
	hints := map[string]string{
		"a log is kept on a full disk": "fillBesideAnAbsence", "a log waits for a seal on a full disk": "fillBesideAnAbsence",
		"copied damage is ready":   "replaceDisksInTurn",
		"a fenced replica commits": "returnUnderAFence", "a replica vouches for its own fence": "returnUnderAFence",
		"a repeated write passes a deletion": "editBehindARetry", "a repeated replacement passes an edit": "editBehindARetry",
	}
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a leader commits alone": {"raft/replication.go",
			"	n.add(e)\n}", "	n.add(e)\n	n.commitTo(e.Index)\n}"},
		"entries are not synced": {"wal/segment.go",
			"if err := s.file.SyncData(); err != nil {", "if err := error(nil); err != nil {"},
		"a follower answers before it syncs": {"peers.go",
			"return ask(ctx, s, func() func() []byte {",
			"early := make(chan []byte, 2)\ngo func() { late, _ := ask(ctx, s, func() func() []byte {",
			"return func() []byte { return s.encode(reply, true) }\n	})",
			"if reply.Kind == raft.Append { early <- s.encode(reply, true) }\n" +
				"return func() []byte { return s.encode(reply, true) }})\nearly <- late }()\nreturn <-early, nil"},
		"a disk is trusted at a start": {"raft/node.go",
			"leader: None,", "leader: None, role: Follower,"},
		"recovery needs one peer": {"raft/recovery.go",
			"if reply.Vouches != None {", "if true {"},
		"recovery fetches nothing": {"raft/recovery.go",
			" || n.log.last.Less(r.target) ||", " ||"},
		"recovery waits for a leader": {"raft/replication.go",
			"return isSource &&", "return isSource && peer == n.leader &&"},
		"a recovered replica is readable at once": {"raft/recovery.go",
			"r.undecided = n.log.last", ""},
		"nobody is fenced": {"lead.go",
			"s.node.Fence(do.Fence)", ""},
		"a fence is never lifted": {"raft/node.go",
			"n.liftFence()", ""},
		"a fenced replica commits": {"raft/replication.go",
			" && n.Excluded() != n.self {", " {"},
		"a replica vouches for its own fence": {"raft/fence.go",
			"if f.Replica == n.self {", "if false {"},
		"a scan does not wait for the store": {"scan.go",
			"max(v.Commit.Index, req.MinEdit,", "max(req.MinEdit,"},
		"a scan does not name its edit": {"scan.go",
			"edit != nil {", "false {"},
		"a repeated write passes a deletion": {"write.go",
			"req, err := wire.ParseWriteRequest(encoded)",
			"req, err := wire.ParseWriteRequest(encoded)\nreq.LastEdit = 1 << 62"},
		"a repeated replacement passes an edit": {"write.go",
			"return s.store.Load().LastEdit() > knownEdit", "return false"},
		"a withdrawn attempt passes": {"write.go",
			"len(attempts) > 0 {", "len(attempts) < 0 {"},
		"a call need not name its attempts": {"write.go",
			"!req.NamesAttempts && !withdrawals.IsZero()", "false"},
		"a store forgets withdrawals": {"../store/state.go",
			"withdrawal.List `json:\",omitzero\"`", "withdrawal.List `json:\"-\"`"},
		"an epoch that has ended is taken": {"../../model/withdrawal/list.go",
			"isListed || a.IsBefore(l.Epoch())", "isListed"},
		"the log is trimmed before the store is durable": {"session.go",
			"s.node.Stored(s.store.Load().Durable())", "s.node.Stored(s.store.Load().Applied())",
			"	if s.trim() {", "	if s.node.Trim(s.store.Load().Applied()); true {"},
		"a refill is skipped": {"apply.go",
			"			s.refill(t.needed)",
			"			_, _ = s.store.Load().Apply(s.ctx, t.needed, nil)\n_ = s.store.Load().Flush(s.ctx)"},
		"a damaged entry is applied": {"wal/record.go",
			"return h.Entry, disk.Checksum(h.Data) == h.checksum", "return h.Entry, true"},
		"copied damage is ready": {"readiness.go",
			" && s.store.Load().Stats().DamagedFiles == 0", ""},
		"a log is kept on a full disk": {"trim.go",
			"s.outgrowsRoom(kept) ||", ""},
		"a log waits for a seal on a full disk": {"trim.go",
			"s.log.FreedBy(source.Applied())-s.log.FreedBy(durable)", "0"},
		"damage is not mended": {"session.go",
			"	s.mend()\n", ""},
		"one replica moves the cutoff": {"retention.go",
			"due[len(due)-2], due[1]", "due[len(due)-1], due[len(due)-1]"},
		"a large step is final at once": {"retention.go",
			"cutoff-max(hold.Final, purged) <= largeStep", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			flags := []string{"-schedules", "20000", "-often", hints[name], "-failfast"}
			t.Logf("%.300s", planted.Failures(t, "TestSimulation", "broken promise", flags...)[0])
		})
	}
}

// TestSchedulesCatchMutants does the same for the rules that have a schedule of their own. Most of them keep
// a shard going through a fault, where the simulation only requires that it recovers afterwards.
func TestSchedulesCatchMutants(t *testing.T) {
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a stop fences nobody": {"TestAStopInGoodOrderFirstFencesADeadPeer", "leadership/leave.go",
			" && m.fenceAbsent()", ""},
		"a stop hands nothing over": {"TestRestartsInGoodOrderLeaveNoOutcomeUnknown", "leave.go",
			"	s := r.session.Load()\n", "	s := r.session.Load()\nif s != nil { return }\n"},
		"work starts no election": {"TestAWritePausesBrieflyWhenItsLeaderFails", "write.go",
			"	default:\n		s.checkLeader()\n", ""},
		"a leader that a start deposes waits": {"TestALeaderCampaignsAtOnceWhenAStartEndsItsTerm", "leadership/election.go",
			"case e.incumbent &&", "case false &&"},
		"an idle replica does not try its disk": {"TestAReplicaWhoseDiskHangsIsNotReadyAndIsFenced", "peers.go",
			"s.probeDisk(false)", ""},
		"a hung disk is ready": {"TestAReplicaWhoseDiskHangsIsNotReadyAndIsFenced", "readiness.go",
			" || s.isStalled()", ""},
		"a replica is ready with damage": {"TestAReplicaThatHasCopiedDamageIsNotReadyUntilItIsMended", "readiness.go",
			" && s.store.Load().Stats().DamagedFiles == 0", ""},
		"a replica is ready with its own log": {"TestARefilledReplicaIsReadyOnlyWithWhatWasSavedMeanwhile", "readiness.go",
			"max(v.Commit.Index, s.commitOfPeers())", "v.Commit.Index"},
		"a replica that lags is ready": {"TestAReplicaThatFallsBehindIsNoLongerReady", "readiness.go",
			"return lags ||", "return lags && false ||"},
		"a replica that is cut off is ready": {"TestAReplicaThatFallsBehindIsNoLongerReady", "readiness.go",
			" || v.isCutOff()", ""},
		"the log takes the room for writes": {"TestTheLogForAnAbsentPeerLeavesRoomForWritesOnADiskTooTightForMerges",
			"trim.go", "s.outgrowsRoom(kept) ||", ""},
		"the log waits for a seal on a tight disk": {"TestRepeatedWritesFillNoDisk", "trim.go",
			"s.log.FreedBy(source.Applied())-s.log.FreedBy(durable)", "0"},
		"the log takes the room for merges": {"TestTheLogForAnAbsentPeerLeavesRoomForWritesAndMerges", "trim.go",
			"!s.hasRoomToMerge()", "false"},
		"a tight disk keeps no log": {"TestAShortAbsenceCostsNoRefillOnADiskTooTightForMerges", "trim.go",
			"kept > s.cfg.limits.spareBytes &&", "kept > 0 &&"},
		"a snapshot keeps its log at any cost": {"TestASlowRefillLeavesItsSourceRoomForWrites", "trim.go",
			"	s.snapshots.recall()\n	return 0", "return 0"},
		"a snapshot keeps its log in memory": {"TestASlowRefillLeavesItsSourceMemory", "trim.go",
			"if limit < unneeded &&", "if false &&"},
		"a stuck store's log grows for ever": {"TestAStuckStoreKeepsItsLogWithinItsMemory", "room.go",
			"s.isCrowded() &&", "false &&"},
		"a snapshot's files take no room": {"TestASlowRefillLeavesItsSourceRoomForWrites", "trim.go",
			" + s.snapshots.replacedBytes()", ""},
		"a full disk keeps the lead": {"TestAFullDiskStopsNeitherWritesNorRestarts", "lead.go",
			"Fitness: s.fitness(),", ""},
		"a stuck leader hands over only to a fit peer": {"TestALeaderWithNoRoomForItsRefillHoldsUpNoDeletion",
			"leadership/machine.go", "return !f.Stuck && (", "return !f.Stuck && !f.Unfit && ("},
		"entries without room stay": {"TestAFullDiskKeepsNoFenceUp", "lead.go", "do.Retract && ", "false && "},
		"a slow follower gets whole batches": {"TestAFollowerBehindASlowLinkCatchesUpAndHoldsUpNoWrite", "peers.go",
			"maxHalvings = 6", "maxHalvings = 0"},
		"a slow leader stays": {"TestTheLeadLeavesASlowReplicaAndReturns", "leadership/handover.go",
			"m.pace.lost >= maxLost", "false"},
		"followers bear with a slow leader": {"TestTheLeadLeavesASlowReplicaAndReturns", "leadership/watch.go",
			"linkIsSlow || diskIsSlow", "linkIsSlow && diskIsSlow"},
		"the lead never returns": {"TestTheLeadLeavesASlowReplicaAndReturns", "leadership/handover.go",
			"return m.due(h.returnAt)", "return false"},
		"a leader is slow by itself": {"TestOverloadAloneMovesNoLeader", "leadership/pace.go",
			"max(bar, slowFloor, 2*rival.Sync.Peak)", "slowFloor"},
		"a successor's store may lag": {"TestAStopHandsOverToTheFollowerWhoseStoreKeepsUp", "leadership/handover.go",
			"return cost < otherCost", "return cost > otherCost"},
		"samples take the space that is held back": {"TestARoundThatNoFollowerHasRoomForHoldsUpNoDeletion", "round.go",
			"s.refuseForRoom(bytes, p.frees)", "s.refuseForRoom(bytes, true)"},
		"followers do not fetch from each other": {"TestAReplicaThatMissedAnEditFetchesItForAReader",
			"raft/replication.go", "return n.commit < p.wanted", "return false",
			"case Follower, PreCandidate:", "case Follower:"},
		"a damaged copy replaces a sound store": {"TestARefillKeepsTheLastSoundCopy", "refill.go",
			"Sound: s.store.Load().Stats().Series > 0,", ""},
		"a peer that is ahead is not trusted": {"TestDamageIsMendedWhileReplacementsKeepArriving", "mend.go",
			"req.Damage.Want = w", "req.Damage.Want = w\nreq.Damage.AnyEdit = false"},
		"a peer that is behind is not asked": {"TestTheLastGoodCopyOnAReplicaThatIsFarBehindMendsTheOthers", "mend.go",
			"req.Damage.Want = w", "req.Damage.Want = w\nif w.Durable == 0 { return store.Page{}, errUnknownStore }"},
		"a full disk gives up its store unchecked": {"TestAFullDiskGivesUpItsStoreOnlyForAWholeOne", "refill.go",
			"s.applier.refiller.copy.Verify(from.from)", "error(nil)"},
		"a refill begins again": {"TestARefillResumes", "refill.go",
			"if !resumes {", "if true {"},
		"a refill reads its copy on a snapshot's time": {"TestARefillResumesAfterReadingMuchAgain", "refill.go",
			"if err := r.copy.Resume(s.ctx); err != nil {", "if err := error(nil); err != nil {",
			"	err = r.copy.fill(from)", "	_ = r.copy.Resume(s.ctx)\nerr = r.copy.fill(from)"},
		"a refill waits as for the slowest link": {"TestARefillWaitsForItsSourceAsLongAsItsCopyTook", "refill_copy.go",
			"max(c.rate.timeFor(c.bytes), restartTime), ", ""},
		"a refill does not measure its rate": {"TestARefillWaitsForItsSourceAsLongAsItsCopyTook", "refill_copy.go",
			"if r.bytes == 0 {", "if r.took != time.Second {"},
		"a copy that cannot fit fills the disk": {"TestACopyThatCannotFitTakesNoRoom", "../store/snapshot_copy.go",
			"uint64(lacking) > usage.AvailBytes", "false"},
		"a refill does not wait for its source": {"TestARefillResumes", "refill_copy.go",
			"	if c == nil {", "	if true {"},
		"the scrub begins again": {"TestTheScrubGoesOnAfterARestart", "scrub.go",
			"s.saveProgress(scrubFile, &pass)", ""},
		"the scrub compares only counts": {"TestTheScrubFindsReplicasWhoseSoundFilesDiffer", "compare.go",
			"theirs.Agrees(before) {", "theirs.Samples == before.Samples {"},
		"the scrub compares across an edit": {"TestTheScrubSeesNoDifferenceInWritesAndEditsUnderWay", "compare.go",
			"source.LastRemoval() != removal", "removal == 1<<60"},
		"an overridden replica keeps its disk": {"TestAnOverrideGivesUpAPeerThatIsGone", "session.go",
			"	s.checkConflict()\n", ""},
		"a second process of one name counts": {"TestAReplacedMachineThatBootsIsRefused", "identity.go",
			"if answering != sender.Incarnation {", "if false {"},
		"a contradiction discards the disk": {"TestAContradictionHaltsAReplicaAndDiscardsNothing", "raft/override.go",
			"n.conflict = Contradicted", "n.conflict = Overridden"},
		"a store skips what follows an override": {"TestAStoreThatIsAheadOfAnOverrideIsSetAside", "raft/override.go",
			"&& p.Index <= n.inherited {", "&& false {"},
		"an override is forgotten with its disk": {"TestAStoreThatIsAheadOfAnOverrideIsSetAside", "session.go",
			"	s.repeatOverride()\n", ""},
		"a shorter log shows no override": {"TestADiskFromBeforeAnOverrideIsSetAsideAndRefilled", "raft/override.go",
			"if m.Last.Index <= n.commit && Era", "if false && Era"},
		"a store has no era": {"TestAStoreAloneFromBeforeAnOverrideIsSetAside", "session.go",
			"	s.markEra()\n", ""},
		"only the log's state names an era": {"TestAStoreFromBeforeAnOverrideIsSetAsideBesideALogThatNamesNoEra", "era.go",
			"raft.Era(contents.Log.At(claimed).Term))", "0*claimed)"},
		"one read error is damage": {"TestAPassingReadErrorLosesNothing", "disk.go",
			"openAttempts = 3", "openAttempts = 1"},
		"a damaged log is erased": {"TestALogThatCannotBeReadIsKept", "wal/salvage.go",
			"return found, l.copyAside()", "return found, nil"},
		"a log needs the entries that its store holds": {"TestBadSectorsInEntriesThatTheStoresHoldCostNothing",
			"wal/salvage.go", "stored.Base.Index > l.state.Raft.Base.Index", "false"},
		"the log is not scrubbed": {"TestBadSectorsInEntriesThatTheStoresHoldCostNothing", "session.go",
			"	s.scrubLog()\n", ""},
		"a saved write is refused behind its replacement": {"TestAWriteThatIsTriedAgainIsNotRefusedForItsOwnReplacement",
			"../../write/call.go", "slices.ContainsFunc(reply.Refusals, isConflict)", "false"},
		"an edit hides that a sample is too old": {"TestAWriteThatIsTriedAgainIsRefusedForItsAgeBesideEdits",
			"../../write/call.go", "r.Reason == batch.Conflict", "r.Count > 0"},
		"a replica campaigns without room": {"TestAReplicaWithNoRoomForAnEntryDoesNotCampaign", "raft/election.go",
			" && !n.noRoom", ""},
		"a refilled store holds nothing back": {"TestARefilledStoreTakesNoRoomThatItHasPromisedToWrites",
			"../store/store.go", "s.keepReserve(&c.contents)", ""},
		"a distant writer gets no turn": {"TestADistantServerGoesOnBesideSustainedEdits", "write.go",
			"s.queue.turns.give(from)", ""},
		"a round goes on behind a withdrawal": {"TestNothingOfAnAttemptIsLoggedBehindItsWithdrawal", "round.go",
			" || store.IsWithdrawal(p.command)", ""},
		"a withdrawal is logged for old replicas": {"TestNothingIsWithdrawnUntilAllReplicasCanReadIt", "write.go",
			"!s.uses(version4)", "false"},
		"a write that a refill passes counts as refused": {"TestAWriteThatARefillPassesOverDoesNotUndoADeletion",
			"apply.go", "range s.rounds.takeThrough(a.fed) {", "range s.rounds.takeThrough(0) {",
			"case p.position.Index < e.Index:", "case false:"},
		"a store is lent without its log": {"TestAReplicaThatHasLostItsLogLendsNoCopyOfItsStore", "refill_lend.go",
			"case s.view.Load().Lost:", "case false:"},
		"a full disk leaves one copy": {"TestAFullDiskKeepsItsStoreWhileOnlyOnePeerHasAsMuch", "refill.go",
			"s.view.Load().bothCommit < s.store.Load().Applied()", "false"},
		"one read error in the log is damage": {"TestAPassingReadErrorInARunningLogIsNoDamage", "peers.go",
			"readAttempts = 3", "readAttempts = 1"},
		"any commit ends the patience for a full disk": {"TestADiskThatIsFullAndSlowKeepsNoFenceUp",
			"leadership/election.go", "e.stuckAt > e.retractedAt+1", "e.stuckAt > e.retractedAt"},
		"a hold counts time that the replica was down": {"TestALargeStepIsFinalAfterADayOfRunningTime", "retention.go",
			"hold.For >= holdFor", "s.dueCutoff() > hold.Cutoff"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go", "-failfast")[0])
		})
	}
}
