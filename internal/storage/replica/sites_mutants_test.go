package replica

import "testing"

func TestSitesCatchMutants(t *testing.T) {
	const (
		badDisk = "TestABadDiskInABlackoutLosesNothing"
		lossy   = "TestWritesGoAroundALossyLinkToTheLeadSite"
	)
	catchMutants(t, map[string][]string{
		"sites have no rank": {"TestTheFirstSiteThatIsUpLeads", "lead.go", "t.LeadRank(s.peers.node(seat))", "0 * t.LeadRank(nil)"},
		"no promise is noted": {badDisk, "session.go",
			"s.notaries.Note(s.Ctx, promise)", "s.notaries.Note(s.Ctx, raft.Promise{Term: min(promise.Term, 1)})"},
		"a notary does not sync": {"../notary/TestAPromiseAndItsSealOutlastPowerCuts", "../notary/server.go", "return s.file.SyncData()", "return nil"},
		"the last machine of a site dismisses its notaries": {"TestASiteWhoseMachinesLosePowerInTurnNeedsNoOperator", "../notary/client.go",
			"c.cfg.IsSpared(ctx)", "false"},
		"a relay in the server's own site will do": {lossy, "../../write/route.go",
			"return !c.answers[third].leaderless && !c.isSilent(third)", "return third < 0"},
		"nobody forwards a recovery": {"TestReplicasRestartAtBothEndsOfACutLink", "peers.go", "m.mayForward(peer)", "false"},
	})
}
