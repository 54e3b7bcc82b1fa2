package replica

import "testing"

// TestKeptCopiesCatchMutants takes out each rule that keeps a disk, a log's end or a shard's days from being lost.
func TestKeptCopiesCatchMutants(t *testing.T) {
	const (
		overridden = "TestADiskWithWhatAnOverrideGaveUpIsKeptWhenItLeavesItsSeat"
		split      = "TestADiskFromBeforeASplitIsKeptOnlyIfTheNewShardHasLostItsHalf"
		heirs      = "TestHeirsSetAsideWhatTheirParentGivesUp"
		tail       = "TestTheEndOfALogIsKeptIfARollbackMayHaveLostIt"
		unsaved    = "TestTheEndOfALogIsNotKeptIfItWasNeverSaved"
		unlogged   = "TestAStoreWithLostWritesIsKeptWithoutItsLog"
		adopted    = "TestAnOverrideKeepsBothSidesOfARollbackBesideALongerStoreWithoutItsLog"
		lostEntry  = "TestOneOverrideGivesUpOnlyTheEntriesThatNoReplicaHas"
		gap        = "./wal/TestALogGoesOnPastAGapWhoseOutlineIsKnown"
		torn       = "./wal/TestAfterAPowerCutDamageDoesNotPassForATornWrite"
		stale      = "TestSparesWithAStaleRetentionExpireNothingUntilTheirFilesChange"
		removed    = "TestFilesThatGoBadUnderRunningReplicasInTurnAreWrittenAgain"
	)
	catchMutants(t, map[string][]string{
		"leave to go is leave to erase": {overridden, "../heal/seat.go", "Vacate(t.proof)", "Vacate(datadir.AllHeld)"},
		"a voter holds any log": {"TestADiskWithWhatARollbackLostIsKeptWhenItLeavesItsSeat", "proof.go",
			"verdict := voter.Holds(i.Line)", "verdict := continuity.Held"},
		"only what is committed counts": {"TestAVoterHoldsOnlyWhatItCanShow", "proof.go", ", voter.Leaps.MayLieWithin(sure, i.reach())", ""},
		"damage is no loss":             {"TestAVoterThatHasSinceGivenUpDamageHoldsNoDisk", "proof.go", " losses > i.Losses,", ""},
		"what cannot be opened is held": {"TestADrainKeepsWhatCouldNotBeOpenedOnlyAfterALoss", "datadir/dispose.go", " && folder != DamagedDir", ""},
		"one voter's word is a proof":   {"TestADiskIsKeptIfOnlyOneVoterCanTell", "proof.go", "len(answers) < raft.Size-1", "len(answers) == 0"},
		"a parent speaks for its child": {split, "proof.go", "ShardsOf(p.disk.Series)", "ShardsOf(p.disk.Series)[:1]"},
		"an heir needs no proof":        {split, "heir/heir.go", "Dispose(proof)", "Dispose(max(proof, datadir.AllHeld))"},
		"an heir keeps only its files":  {heirs, "proof.go", "s.store.Load().Flush(ctx)", "nil"},
		"an ended history serves on": {"TestVotersHaltWhenTheyHearThatAnOverrideServesTheirShardElsewhere", "guests.go",
			"req.ServesSince > v.History.LostAt", "false"},

		"any split is the same":         {"TestADiskOfASplitThatARollbackUndidIsKeptAfterAnother", "proof.go", "(ctx); !isSame {", "(ctx); !isSame && false {"},
		"a stand-in is another split":   {"TestADiskOfANewShardIsNotKeptAfterAStandIn", "proof.go", "(isAncestor ||", "(isAncestor && false ||"},
		"only the state has the commit": {"TestADiskWithLostWritesHaltsItsShardAfterAPowerCut", "wal/open.go", "h.mark == afterCommit", "false"},
		"entries replace any tail":      {tail, "raft/replication.go", "d.checkTail(last, Leap{e.Index, matched.Term, e.Term})", "d.checkTail(last)"},
		"a refill replaces any tail":    {tail, "raft/replication.go", "d.checkTail(last, m.Leaps.list()...)", ""},
		"an election keeps a tail":      {unsaved, "raft/fork.go", "last.Term+continuity.MinLeap <= l.To", "last.Term < l.To"},
		"a stand-in keeps a tail":       {unsaved, "raft/fork.go", " && d.state.Lost", ""},
		"a refill replaces any store":   {unlogged, "raft/fork.go", "d.checkStore(peer.Leaps, peer.Commit)", ""},
		"a log continues any store":     {unlogged, "raft/durable.go", "d.checkStore(d.state.Leaps, d.log.At(index))", ""},
		"any branch is held":            {unlogged, "raft/branch.go", "!isJudged &&", "false && !isJudged &&"},
		"a store names no branch":       {"TestASoundStoreIsNotKeptWithoutItsLog", "history.go", "s.followBranch()", ""},

		"an adopted store holds any disk": {adopted, "raft/history.go", "case n.mayBeOffBranch(row)", "case false"},
		"any store is adopted":            {adopted, "raft/branch.go", "against < Size-1", "against < Size"},
		"a reseed forgets every recovery": {tail, "raft/history.go", "= joined[out]", "= 0 * joined[out]"},
		"any damaged log is held":         {"TestADamagedLogIsKeptOnlyIfARollbackHasLostItsWrites", "parts.go", "Damaged: recovery.ReadDamaged(s.dir)", ""},
		"no lost entry is given up":       {lostEntry, "../override/lost_entry.go", "if stuck.Unreadable > 0", "if false"},
		"any lost entry is given up":      {"TestAnOverrideGivesUpNoEntryThatARefillCanBring", "../override/lost_entry.go", "(mayHelp) == 0", "(mayHelp) >= 0"},
		"a lost entry keeps no disk":      {lostEntry, "../override/lost_entry.go", "min(r.Through, lost-1)", "r.Through"},

		"writers are asked only at a start": {"TestOneOverrideSufficesAfterWritersWereSilent", "last_saved.go", "v.Lost && v.blocked", "v.Lost && false"},

		"a learner's tail is kept":      {"TestTheEndOfAFencedReplicasLogIsNotKept", "raft/fork.go", "(voted(s.commit) ||", "(true ||"},
		"a copy's branch is not synced": {"TestARefilledStoreKeepsItsBranchInACrash", "branch.go", "disk.SyncDir(s.cfg.fs, dir)", "disk.WriteError(nil)"},
		"a failed naming is final":      {"TestAStoreGetsItsBranchOnceAnErrorHasPassed", "datadir/branch.go", "last.retryAt.IsZero()", "true"},
		"any refill is overridden":      {"TestAnOverrideLeavesAShardThatHasOneStore", "../override/lost_entry.go", "<= lendable }) == 0", "<= 0*lendable }) < 2"},

		"a log has no outline":        {"TestLogsThatEachLoseAnElectionMendEachOther", "trim.go", "t.saveOutline()\n", ""},
		"a log ends at a gap":         {"TestLogsThatAreDamagedAfterAPowerCutMendEachOther", "wal/salvage.go", "l.scanPastGaps", "l.scan"},
		"a gap hides no term":         {gap, "wal/gap.go", "end.Term != last.Term || ", ""},
		"a gap hides no roster":       {gap, "wal/gap.go", " || last != end && !l.state.Rosters.RulesOut(last.Index, end.Index)", ""},
		"any gap is committed":        {gap, "wal/gap.go", "if end.Index > l.commit.Index", "if false"},
		"no mark restores the commit": {"TestLogsThatAreDamagedAfterAPowerCutMendEachOther", "wal/torn.go", "h.mark == afterCommit", "false"},
		"a later append is torn too":  {torn, "wal/torn.go", "h.mark != unmarked", "false"},
		"any later record is damage":  {torn, "wal/torn.go", " && h.mark != unmarked", ""},
		"a crash may flip a bit":      {torn, "wal/torn.go", "slices.Max(sector) == 0", "slices.Max(sector) >= 0"},

		"the scrub reads only open files": {removed, "../store/repair/scrub.go", "s.checkName(f), ", ""},
		"a removed log takes writes":      {removed, "disk.go", "s.log.CheckNames()", "error(nil)"},
		"the map is not scrubbed":         {removed, "../placer/placer.go", "p.workers.Go(p.scrubFiles)", ""},
		"a disowned map is erased":        {"../placer/TestAMapThatALayoutDisownsIsSetAside", "../placer/fork.go", "p.keepCopy(m.Origin, v)", "error(nil)"},
		"init erases any map":             {"../placer/TestFormattingRefusesACopyOfTheClustersOwnMap", "../placer/disk.go", "ok && s.Cluster == cluster", "ok && false"},

		"a spare goes by its file":            {stale, "../heal/settings.go", "t.Kept = t.Kept.joining(told)", ""},
		"an emptied replica goes by its file": {"TestNewMachinesWithAStaleRetentionExpireNothing", "../heal/settings.go", "!holdsReplica(dir)", "false"},
		"a damaged note counts as none":       {"TestSparesThatLoseTheirNotesExpireNothing", "../heal/settings.go", "dir.MayHave(settingsNote)", "false"},
		"only the seat is restored": {"TestSparesThatLoseTheirNotesExpireNothing", "../heal/seat.go",
			"err := t.saveNotes(t.Self.Seat())", "t.takeover = takeover{}; err := t.saveNotes(t.Self.Seat())"},
		"an outvoted retention spreads": {"TestANewDiskDoesNotTakeTheRetentionOfAnOutvotedPeer", "../heal/settings.go",
			"return r.IsOutvoted", "return false"},
		"a new disk votes at once": {"TestANewDiskBesideAStaleFileExpiresNothing", "expire.go", "if r.Abstains() {", "if false {"},
		"heirs ask only each other": {"TestHeirsGoOnAskingTheirParentForItsRetention", "../heal/settings.go",
			"if t.takeover.AsksParent {", "if false {"},
		"a changed file changes nothing": {stale, "../heal/settings.go", "filed.Retention != t.Filed.Retention", "false"},
	})
}
