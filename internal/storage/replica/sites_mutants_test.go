package replica

import "testing"

func TestSitesCatchMutants(t *testing.T) {
	const (
		badDisk = "TestABadDiskInABlackoutLosesNothing"
		several = "TestWritesGoOnWhenSeveralReplicasLoseAllTheirNotaries"
		lossy   = "TestWritesGoAroundALossyLinkToTheLeadSite"
	)
	catchMutants(t, map[string][]string{
		"sites have no rank": {"TestTheFirstSiteThatIsUpLeads", "lead.go", "t.LeadRank(s.peers.node(seat))", "0 * t.LeadRank(nil)"},
		"no promise is noted": {badDisk, "session.go",
			"s.notaries.Note(s.Ctx, promise)", "s.notaries.Note(s.Ctx, raft.Promise{Term: min(promise.Term, 1)})"},
		"a notary does not sync": {"../notary/TestAPromiseAndItsSealOutlastPowerCuts", "../notary/server.go", "return s.file.SyncData()", "return nil"},
		"the last machine of a site dismisses its notaries": {"TestASiteWhoseMachinesLosePowerInTurnNeedsNoOperator", "../notary/appoint.go",
			"c.cfg.IsSpared(ctx)", "false"},
		"any answer spares a replica": {several, "confirm.go", " && reply.Spares", ""},
		"a replica stands aside for ever": {"TestAReplicaThatStartsWithoutItsNotariesDoesNotStandAside", "../notary/appoint.go",
			"sinceAnswer < asideFor", "sinceAnswer >= 0"},
		"a full peer spares a replica": {"TestNoReplicaStandsAsideForAPeerWhoseDiskIsFull", "confirm.go",
			" && !s.isFull()", "", "v.excluded != raft.None && v.excluded != peer", "false"},
		"a probe writes nothing": {"TestNodesWithFullDisksAreNotChosenAsNotaries", "../notary/appoint.go", "node.Name, noteCall", "node.Name, probeCall"},
		"a failing notary is chosen again": {"TestANotaryWithAFullDiskIsReplaced", "../notary/appoint.go",
			"!slices.Contains(p.Notaries, node.Name) && c.probe(ctx, node)", "true"},
		"a seal is tried once": {"TestNotariesThatWereDismissedInTheirAbsenceProveNothing", "../notary/appoint.go", "if isVoid.Load() {", "if true {"},
		"no replica hears of a rebuild": {"TestReplicasAppointTheirNotariesAgainInARebuiltMap", "../notary/client.go",
			" || p.rebuild != t.Layout().Rebuild", ""},
		"a relay in the server's own site will do": {lossy, "../../write/route.go",
			"return !c.answers[third].leaderless && !c.isSilent(third)", "return third < 0"},
		"nobody forwards a recovery": {"TestReplicasRestartAtBothEndsOfACutLink", "peers.go", "m.mayForward(peer)", "false"},
	})
}
