package replica

import (
	"path"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestSplitsCatchMutants takes out each rule of splitting a shard.
func TestSplitsCatchMutants(t *testing.T) {
	const halfSplit = "TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt"
	catchMutants(t, map[string][]string{
		"heirs hold nothing durably": {"TestGrowing", "heir/heir.go", "if req.Durably {", "if false {"},
		"a stale reader is answered": {"TestGrowing", "scan.go", "req.Modulus, held); err != nil {", "req.Modulus, held); err != nil && false {"},
		"a stale writer is served":   {"TestGrowing", "write.go", "s.store.Load().Residue()); refused {", "s.store.Load().Residue()); refused && false {"},
		"a parent keeps both halves": {"TestGrowing", "../store/command/cut.go", "return !d.Kept.Holds(", "return false && !d.Kept.Holds("},

		"an heir has lost its log": {"TestHeirsThatHaveRestartedKeepTheirStores", "raft/birth.go", "n.unlogged = unloggedStore{}", ""},
		"an heir saves no leaps": {"TestAnHeirThatRestartsAtTheCutNeedsNoParentForItsLeaps", "heir/heir.go",
			`json:",omitempty"`, `json:"-"`},

		"rounds go on until the cut": {"TestASplitUnderWritesHoldsNoneUpForLong", "round.go", " || s.cutter.IsPausing", ""},
		"no heir goes first":         {"TestASplitUnderWritesHoldsNoneUpForLong", "leadership/preferred.go", "return topology.FirstChoice(shard)", "return 0"},
		"a crash undoes half a birth": {"TestAPowerCutAtAnySyncOfASplitLosesNothing", "heir/heir.go",
			"isCut := own.Residue() == residue", "isCut := false"},
		"a log begins before its store is durable": {"TestAnHeirsLogWaitsForItsStore", "heir/heir.go",
			"isSure}, own.Flush(h.ctx)", "isSure}, nil"},
		"an heir that lags holds": {"TestNoCutIsMadeWithoutThreeSoundHeirsAndTheMap", "split/cutter.go", "Through: log.Last.Index", "Through: 0"},
		"a damaged heir holds": {"TestNoCutIsMadeWithoutThreeSoundHeirsAndTheMap", "heir/heir.go",
			"applied < req.Through || own.Stats().DamagedFiles > 0", "applied < req.Through"},
		"a cut is made without the map": {"TestNoCutIsMadeWithoutThreeSoundHeirsAndTheMap", "split/cutter.go",
			"c.AskMap(ctx, placer.Request{Shard: c.Shard})", "(placer.Reply{}), error(nil)"},
		"an entry comes before the cut": {"TestAnElectionInThePauseCallsTheCutOff", "split/cutter.go",
			"status.Last != cut.Birth.After", "status.Last.Index == 0"},
		"one voter tells of a cut":            {"TestACutOfWhichOneVoterKnowsIsNotRecorded", "split/source.go", " && cut.Birth.Roster.Index <= v.Confirmed", ""},
		"an open scan ends as if whole":       {"TestACutFailsTheScansThatExpectTheWholeShard", "scan.go", "cmp.Or(s.checkCut(), err)", "cmp.Or(err)"},
		"a series that has just moved is bad": {"TestANewSeriesThatACutOvertakesIsNotRefused", "write.go", "; isLate {", "; isLate && false {"},
		"no heir is sure":                     {"TestTwoHeirsBeginWithoutOneThatDiesAtTheCut", "raft/birth.go", "if isSure {", "if false {"},
		"any process of an heir is sure": {"TestAnHeirsOldDiskIsNotTakenForANewReplica", "heir/heir.go",
			"reply.Row.Incarnations[self.Replica] == h.cfg.Incarnation", "true"},
		"a replaced heir empties its disk": {"TestHeirsThatAreReplacedBehindTheLeadersBackKeepTheirCopies", "inherit.go",
			"if s.store.Load().Applied() == 0 ||", "if true ||"},
		"no log is kept for heirs": {"TestTheLogIsKeptForAnHeirThatRestarts", "split/source.go", "= req.Durable, s.Loop.Now", "= req.Applied, s.Loop.Now"},
		"heirs follow any line":    {"TestHeirsDropWhatAnOverrideOfTheirParentGivesUp", "raft/birth.go", "return !s.Holds", "return true || !s.Holds"},
		"a child forgets losses": {"TestHeirsDropWhatAnOverrideOfTheirParentGivesUp", "raft/birth.go",
			"s.History.WithID(id)", "History{ID: id, Founding: s.History.Founding}"},
		"a lost cut is not made again": {"TestAParentThatGoesBackBeforeItsCutMakesItAgain", "split/cutter.go", "c.Propose(source.CutCommand(modulus, note))", "_ = note"},
		"a layout is reason for a cut": {"TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt", "split/cutter.go",
			"v.Reseed.History == v.History && v.Reseed.Modulus == due", "true"},
		"an override erases the other half": {"TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt", "split/cutter.go",
			"source.Stats().Series > 0", "false"},
		"an override cuts off an empty child's half":  {halfSplit, "../override/split.go", "child != s.shard &&", "false &&"},
		"an override begins a child without its half": {halfSplit, "../override/split.go", "; ok && held.Contains", "; ok && false && held.Contains"},
		"an empty start passes for an inheritance": {"TestAParentKeepsItsSamplesBesideAChildThatHasBegunEmpty", "split/cutter.go",
			"note = emptyStart", "note = nil"},
		"a parent without its cut answers": {"TestAParentThatGoesBackBeforeItsCutMakesItAgain", "split/cutter.go",
			"held.Modulus < due.Modulus {", "false {"},

		"an heir takes its parent's word": {"./heir/TestAnHeirGivesUpItsCopyOnlyIfTheMapAgrees", "heir/heir.go",
			", !h.cfg.Nodes.Snapshot().IsHeir(h.cfg.Self):", ":"},
		"a cut that was given up is recorded": {"../clustermap/TestACutCountsOnlyInItsParentsHistory", "../clustermap/cut.go", "!parent.IsCurrent(c.In) || ", ""},
		"fewer shards supersede more":         {"../clustermap/TestAMapThatGoesBackUndoesNoCut", "../clustermap/cut.go", "l.Revision+revisionsPerCut", "l.Revision"},
		"a late record undoes a reseed":       {"../clustermap/TestAMapThatGoesBackUndoesNoCut", "../clustermap/cut.go", " || row.Reseed.History.ID != 0", ""},
	})
}

// catchMutants takes for each a test, after its package if that is another, a file, and pairs of its text and what replaces it.
func catchMutants(t *testing.T, all map[string][]string) {
	for name, m := range all {
		t.Run(name, func(t *testing.T) {
			pkg, test := path.Split(m[0])
			planted := mutant.New(t, m[1], m[2:]...).In(pkg + ".")
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, test, "_test.go", "-failfast")[0])
		})
	}
}
