package replica

import "testing"

// TestMovesCatchMutants takes out each rule by which a move gets past a bad disk, a broken link or a taken seat.
func TestMovesCatchMutants(t *testing.T) {
	const hung, underWay = "TestAHungDiskIsReplacedByASpare", "TestAnHeirKeepsItsSeatForACutThatIsUnderWay"
	catchMutants(t, map[string][]string{
		"any answer shows health":     {hung, "../heal/scheduler.go", " && !answer.DiskFails", ""},
		"only the probe counts":       {hung, "../heal/disk.go", "return r.DiskFailure()", "return nil"},
		"a full disk is replaced":     {"TestAFullOrSlowDiskKeepsItsSeat", "datadir/probe.go", "disk.WriteError(err)", "nil"},
		"the scrub only rests":        {"TestAnIdleLeaderNoticesItsHungStoreWhileTheScrubRests", "scrub/scrub.go", "f.store.Load().Repair.Peek()", ""},
		"a dead spare holds files":    {"../archive/TestOnlyASpareWhoseWholeDiskFailsIsPassedOver", "../archive/overridden.go", "probeDisk() != nil", "false"},
		"a cut-off leader stays":      {"TestALeaderThatIsCutOffFromAnHeirStopsNoGrowth", "lead.go", " || r.links.isCutOff.Load()", ""},
		"a cut-off learner is seated": {"TestNoVoterMakesWayForALearnerThatIsCutOff", "guests.go", "e.Refills || isCutOff", "e.Refills"},
		"nobody relays a call":        {"TestASpareThatIsCutOffFromTheSchedulerTakesASeat", "../heal/scheduler.go", "maps.Copy(answers, <-relayed)", "<-relayed"},

		"only voters report a link":      {"TestASpareThatOnlyARootReachesIsReplaced", "../heal/cut_off.go", "peersAnswer := true", "peersAnswer := false"},
		"a failed spare is chosen again": {"TestASpareThatOnlyARootReachesIsReplaced", "../heal/cut_off.go", "c.failed[name] = now", ""},
		"a cut-off heir stays":           {"TestAnHeirThatOnlyARootReachesIsReplaced", "../heal/cut_off.go", "len(working) > 0", "false"},
		"a full spare takes a seat":      {"TestASpareOnAFullDiskTakesNoSeat", "../heal/seat.go", "disk.WriteError(err)", "nil"},
		"a relay asks for itself":        {"TestADrainedNodeLeavesWithoutALinkToItsSuccessor", "release_relay.go", "raft.NodeID(from.ID())", "0"},
		"a failed seal is no fault":      {"TestAStoreThatCannotWriteIsADiskFailure", "status.go", "return s.store.Load().SealFailure()", "return nil"},
		"a successor confirms a guess":   {"TestTheSuccessorsOfHeirsDoNotConfirmTheirGuess", "../heal/settings.go", "shard >= t.File().FirstShards()", "false"},

		"only the longer log is fetched": {"TestAStoreIsCopiedOnceThoughTheOtherPeerTrimsItsLogMeanwhile", "raft/replication.go",
			"fillsGap := gapEnd >", "fillsGap := false && gapEnd >"},

		"an override takes no guest": {"TestAnOverrideKeepsTheWritesOfAStandInThatTheMapHasForgotten", "../override/survey.go",
			" && s.isOutdoneBy(seat, v)", " && false"},
		"an override takes no census": {"TestAnOverrideKeepsTheWritesOfAStandInThatNoLayoutNames", "../override/survey.go",
			"if len(strays) == 0 {", "if true {"},
		"one revision is one layout": {"../clustermap/TestAMapTakesTheLaterSeatsOfAnotherLayoutWithItsRevision", "../clustermap/layout.go",
			" || isTwin)", " || isTwin && false)"},
		"only a leader reports a new voter": {"TestAFollowerTellsTheMapOfANewVoterThatHasLostItsDisk", "recovery/map_sync.go", "return m.IsAway(own.Roster.Seat)", "return false"},
		"a parent keeps only its last cut":  {"TestAParentTellsOfAnEarlierCutThatTheMapHasForgotten", "split/cutter.go", "*cut, c.cuts()}", "*cut, nil}"},

		"an idle parent releases nobody":  {"TestHeirsOfAnIdleShardCanChangeSeats", "split/source.go", "s.Propose(nil)", ""},
		"a parent releases at once":       {underWay, "split/source.go", "return s.applied() > req.Applied })", "return true })"},
		"a parent that is cut releases":   {underWay, "split/source.go", "err != nil || s.hasCutOff(req.Seat.Shard)", "err != nil"},
		"an heir that has resigned holds": {"TestNoCutCountsOnAnHeirThatHasResigned", "heir/heir.go", "h.isResigning.Load() || ", ""},
	})
}
