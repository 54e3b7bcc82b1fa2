package replica

import "testing"

// TestJudgementsCatchMutants takes out rules by which a replica counts as ready, or as slow.
func TestJudgementsCatchMutants(t *testing.T) {
	catchMutants(t, map[string][]string{
		"a lifted fence is forgotten":  {"TestAPeerTellsOfAFenceThatHasBeenLifted", "confirm.go", "f.Index > 0 &&", "f.Index > 0 && !f.Full &&"},
		"a damaged store is compared":  {"TestADamagedReplicaComparesNothing", "parts.go", "if !s.isReady() {", "if !s.isCurrent() {"},
		"a recovering voter is listed": {"TestAShardSurvivesADeathOnceTheMapListsItsNewVoter", "recovery/map_sync.go", "return added.Role == raft.Recovering", "return added.Role == raft.Recovering && false"},
		"one ping is a yardstick":      {"TestALeaderThatSlowsDownIsKept", "leadership/watch.go", "return yardstickPings", "return 1"},
	})
}
