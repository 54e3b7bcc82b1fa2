package raft

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "take random walks on broken copies of the code, and require that they fail")

// plant takes a file, and pairs of its text and what replaces it.
func plant(t *testing.T, edits []string) mutant.Mutant {
	t.Helper()
	planted := mutant.New(t, edits[0], edits[1:]...)
	if !*mutants {
		t.Skip("it applies; -mutants runs it")
	}
	return planted
}

// TestWalksCatchMutants shows that the walks can fail, and that each rule is needed.
// Those in a test's file drop an assumption, or a rule of the readers'.
//
//	go test ./internal/storage/replica/raft -run Mutants -v -mutants
func TestWalksCatchMutants(t *testing.T) {
	for name, m := range map[string][]string{
		"a vote for a worse log": {"election.go",
			"!free || m.Last.Less(e.log.last)", "!free",
			"case m.Last.Less(e.log.last), e.role", "case e.role"},
		"two votes in a term": {"election.go",
			"e.state.Vote = m.From", ""},
		"a recovering replica votes": {"election.go",
			"case e.role == Recovering || e.role == Leader", "case e.role == Leader",
			"if e.role == Recovering || m.Term != e.state.Term", "if m.Term != e.state.Term"},
		"a recovering replica acknowledges": {"replication.go",
			"if m.Term != n.state.Term || n.role == Recovering {", "if m.Term != n.state.Term {"},
		"a disk is trusted": {"recovery.go",
			"\tr := &n.recovery\n\tif n.role != Recovering || !r.planned",
			"\tr := &n.recovery\n\tr.planned = r.planned || !n.state.Lost && n.state.Frozen == 0 && n.commit > 0\n\tif n.role != Recovering || !r.planned"},
		"recovery fetches nothing": {"recovery.go",
			" || n.log.last.Less(r.target) ||", " ||"},
		"recovery needs one peer": {"recovery.go",
			"\t\t\treturn nil, PeerAway\n", "\t\t\tcontinue\n"},
		"any voter that was added is new": {"new_voter.go",
			" && w.roster < last.Index && w.roster <= committed.Index", ""},
		"recovery ends no term": {"recovery.go",
			"n.enterTerm(next)", "_ = next"},
		"a recovered replica is readable at once": {"recovery.go",
			"r.undecided = n.log.last", ""},
		"a pair does not ask the map": {"recovery.go",
			" || committed.Out() != None):", "):"},
		"a cold start does not ask the map": {"recovery.go",
			"(isCold || committed != last", "(committed != last"},
		"a learner commits": {"replication.go",
			" && n.Excluded() != n.self {", " {"},
		"a learner campaigns": {"election.go",
			"e.role != Recovering && e.Excluded() != e.self", "e.role != Recovering"},
		"a learner's word confirms": {"node.go",
			"if m.Roster.Index <= n.commit && n.has(m.Roster, m.From, m.Node) && n.has(m.Roster, n.self, n.id) {", "{"},
		"a guest's word confirms": {"learner.go",
			"\thadCaughtUp := ", "\tn.confirmed = max(n.confirmed, min(m.Commit.Index, n.commit))\n\thadCaughtUp := "},
		"a removal counts only from its commit": {"roster.go",
			"\tcase last.Full && last.Index > s.commit:",
			"\tcase !last.Full && last.Index > s.commit:\n\t\treturn None\n\tcase last.Full && last.Index > s.commit:"},
		"an addition counts from its append": {"roster.go",
			"case last.Full && last.Index > s.commit:", "case false:"},
		"two rosters are under way at once": {"roster.go",
			" || n.lastRoster().Index > n.commit {", " {"},
		"a leader removes itself": {"roster.go",
			"n.change(peer, false,", "n.change(n.self, false,"},
		"a reader does not ask who votes": {"promises_test.go",
			" && a.names(r) && b.names(a.from)", ""},
		"a replica vouches for an uncommitted fence": {"roster.go",
			"if e.pairedOut() == None ||", "if e.lastRoster().Out() == None ||",
			"Third(e.self, e.pairedOut())", "Third(e.self, e.lastRoster().Out())"},
		"one vote is enough to retract": {"retract.go",
			"r.voters > 0 {", "false {"},
		"a retraction drops a fence that the third replica holds": {"retract.go",
			"f.Out() == peer {", "f.Out() != None {"},
		"messages of another history count": {"history.go",
			"\treturn shares\n", "\treturn true\n"},
		"a seed's pair is not committed": {"roster.go",
			"last.Index <= s.commit {", "true {"},
		"somebody stands in for one of a fixed pair": {"stand_in.go",
			" || n.hasFixedPair()", ""},
		"one of any pair vouches alone": {"recovery.go",
			"reply.Roster.Fixed && ", ""},
		"a seed has not recovered": {"stand_in.go",
			"if n.role == Recovering || seat", "if seat"},
		"a seed does not freeze": {"stand_in.go",
			"n.Freeze(id)", "n.state.Frozen = id"},
		"a store beyond the log is not looked at": {"history.go",
			"max(d.commit, d.stored, d.mended)", "max(d.commit, d.mended)"},
		"a mend beyond the log is not looked at": {"history.go",
			"max(d.commit, d.stored, d.mended)", "max(d.commit, d.stored)"},
		"an ancestor is kept too far": {"../../clustermap/row.go",
			"min(a.Through, through)", "max(a.Through, through)"},
		"a peer begins a history that salvages": {"reseed.go",
			" || !n.state.Seeds && (r.Salvages || r.After.IsAdopted()) {", " {"},
		"a seed hands out entries before it has salvaged": {"replication.go",
			"case d.IsSeeding():", "case false:"},
		"two bad disks are allowed": {"random_losses_test.go",
			"w.countBad(r) > 0 && isCounted", "false"},
		"a removed replica is wiped before the map knows": {"random_losses_test.go",
			"i >= int(w.row().Mark.Index)", "i >= int(w.current.end().roster.Index)"},
		"those that are given up go on": {"random_losses_test.go",
			"\t\t\tw.crash(r, false)\n", ""},
		"no disk is given up": {"history.go",
			"case n.reach() <= through || n.isSeedOf(row.Reseed):", "case true:"},
		"one of three is a seed": {"stand_in.go",
			"seat := n.Excluded()\n", "seat := n.Excluded()\nif seat == None {\nseat = Peers(n.self)[1]\n}\n",
			"return s.pairedOut() == None", "return s.Excluded() != None && s.pairedOut() == None"},
		"an override keeps an earlier history": {"reseed.go",
			"return a.compareHistory(b, row)", "return b.compareHistory(a, row)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Log(plant(t, m).Failures(t, "TestRandomWalks", "broken promise", "-walks", "100000")[0])
		})
	}
}

// Such an entry is in danger long before an election loses it, which few walks get to.
func TestTheCheckOfLogsCatchesMutants(t *testing.T) {
	t.Log(plant(t, []string{"replication.go", "matched.Term == n.state.Term && n.Excluded()", "n.Excluded()"}).Failures(t, "TestRandomWalks", "could be elected", "-walks", "100000")[0])
}

// TestScriptsCatchMutants does the same for the rules that walks leave out, or would need many seeds for.
func TestScriptsCatchMutants(t *testing.T) {
	// Each begins with the script that fails.
	for name, m := range map[string][]string{
		"a new voter needs both peers": {"new_voter", "recovery.go",
			"case !r.heard[peer] && n.isNewVoter(", "case false && n.isNewVoter("},
		"an old disk passes for a new voter": {"new_voter", "new_voter.go",
			" && w.roster < last.Index && w.roster <= committed.Index", ""},
		"an old term's entry is committed by counting": {"old_term", "replication.go",
			"matched.Term == n.state.Term && n.Excluded()", "n.Excluded()"},
		"a dead tail contradicts a short batch": {"short_batch", "replication.go",
			"d.differ(m, matched.Index)", "d.outcome = Contradicted"},
		"a late fetch contradicts a commit": {"late_fetch", "replication.go",
			"m.Kind != Fetch || index <= m.Commit.Index", "true"},
		"recovery hears its peers in two terms": {"late_append", "recovery.go",
			"if source.Term != sources[0].Term {", "if false {"},
		"recovery follows no newer roster": {"fence", "node.go",
			"n.learnRoster(m.Roster)", ""},
		"recovery greets only the last roster": {"fence_unsaved", "recovery.go",
			"peer == committed.Out() && peer == last.Out()", "peer == last.Out()"},
		"recovery greets only the committed roster": {"forgotten_addition", "recovery.go",
			"peer == committed.Out() && peer == last.Out()", "peer == committed.Out()"},
		"recovery overlooks the roster of a better log": {"forgotten_addition", "roster.go",
			"end, base, last = reply.Last, reply.Roster, reply.LastRoster", ""},
		"a roster that is changing does not ask the map": {"stand_in_of_a_follower", "recovery.go",
			" || committed != last ||", " ||"},
		"no log need reach the mark": {"old_fence", "recovery.go",
			"case best.Less(r.mark), logid.Era", "case logid.Era"},
		"the mark names no voters": {"retired", "history.go",
			"n.learnRoster(row.Mark)", ""},
		"a known roster is not committed": {"roster_of_a_lost_disk", "roster.go",
			"s.commitTo(s.newest.Index)", ""},
		"a log that lacks a committed roster campaigns": {"fork_beside_a_laggard", "election.go",
			" && (e.newest.Index <= e.commit || !e.newest.IsNamed())", ""},
		"a learner's vote counts": {"fence_election", "election.go",
			"peer != e.Excluded()", "true"},
		"one entry swaps two nodes": {"move", "roster.go",
			"\tlast := n.lastRoster()\n\tif last.Out() == None && n.follows",
			"\tlast := n.lastRoster()\n\tif l := n.learners[peer].node; l != 0 && last.IsNamed() {\n\t\tlast.Nodes[peer] = l\n\t\tn.change(None, true, last.Nodes)\n\t}\n\tif last.Out() == None && n.follows"},
		"a stream names the committed roster": {"stand_in_of_a_follower", "roster.go",
			"\tvoters := s.nodesOf(s.lastRoster())\n\tif seat := s.Excluded();",
			"\tvoters := s.nodesOf(s.Roster())\n\tif seat := s.Roster().Out();"},
		"a recovering replica vouches": {"old_fence", "roster.go",
			" || e.role == Recovering ||", " ||"},
		"a retraction drops what a voter holds": {"retract_fence", "retract.go",
			"r.held = max(r.held, e.mayHaveCommitted(m.From, m.Last))", ""},
		"a retraction ignores a lift": {"retract", "retract.go",
			"r.fence.Index > 0 && e.log.rosterAt(end) != r.fence", "false"},
		"the reply to a stranger counts for its recovery": {"greeting_of_a_stranger", "node.go",
			"reply.Guest = true // a blank", "// a blank"},
		"a blank disk keeps a roster of another history": {"blank_between_histories", "history.go",
			"n.newest, n.recovery = Roster{}, recovery", "n.recovery = recovery"},
		"a seed thaws when it starts": {"stand_in_frozen", "node.go",
			"\tn.reseat()\n\tn.state.Leaps =", "\tn.state.Frozen = 0\n\tn.reseat()\n\tn.state.Leaps ="},
		"the learner needs no copy": {"stand_in", "stand_in.go",
			"s.Last == n.log.last ||", "true ||"},
		"a learner that is being added does not freeze": {"stand_in_while_adding", "stand_in.go",
			"return s.pairedOut() == None", "return false"},
		"a learner that has forgotten stands in": {"stand_in_while_adding", "stand_in.go",
			"!learner.HadRecovered || ", ""},
		"a learner with a longer log stands in": {"stand_in_while_adding", "stand_in.go",
			" || learner.Last != r.After", ""},
		"a start voids no reseed": {"late_record", "../../clustermap/map.go",
			"\tif u.Voids {\n\t\trow.Revision++\n\t}\n", ""},
		"a thaw voids no reseed": {"late_record", "history.go",
			"Question{Voids: true, thaws:", "Question{thaws:"},
		"a question after a start voids no reseed": {"late_record", "history.go",
			"return Question{Voids: true}, true", "return Question{}, true",
			"n.recovery.asked || q.Voids", "true"},
		"a frozen replica commits": {"override_beside_a_commit", "durable.go",
			" || d.state.Frozen != 0 { //", " { //"},
		"an override keeps a worse log": {"override", "reseed.go",
			"if best.Last.Less(d.Last) &&", "if false &&"},
		"an override keeps a log without a store": {"log_without_a_store", "reseed.go",
			"for !seed.hasStore() &&", "for false &&"},
		"an override applies the log beside another store": {"refill_beside_a_tail", "reseed.go",
			"max(seed.Store, seed.Mended) > through", "seed.Mended > through"},
		"an override keeps a mend that it gives up": {"mended_seed", "reseed.go",
			"max(seed.Store, seed.Mended) > through", "seed.Store > through"},
		"a power cut forgets that a mend is committed": {"mended_seed", "durable.go",
			" || d.commit < d.mended && d.mended <= index", ""},
		"a power cut forgets the commit before a mend": {"mended_seed", "durable.go",
			"if index > d.mended {", "if false {"},
		"a disk is kept that has not ended its salvage": {"salvage", "history.go",
			"case n.state.Salvages && !n.state.Seeds &&", "case false &&"},
		"an override forgets a salvage": {"salvage", "reseed.go",
			" || seed.Salvages || isBeyond", " || isBeyond"},
		"a lost disk believes a pair that its partner lacks": {"fork_beside_a_laggard", "recovery.go",
			" || lacksPair\n", " || lacksPair && false\n"},
		"recovery asks only one peer for entries": {"unreadable_source", "replication.go",
			" || n.peers[n.source()].withheld", ""},
		"a version is used without the third replica": {"version", "version4.go",
			"common = 0 //", "//"},
		"a version is used though a peer does not know it": {"version", "version4.go",
			"common = min(common, p.status.Knows)", ""},
		"a version does not spread": {"version", "node.go",
			"n.agreeOnVersion(m.Version)", ""},
		"a version goes back": {"fence", "version4.go",
			"version > n.state.Version", "version != n.state.Version"},
		"an addition does not ask the partner": {"fence_lifted", "learner.go",
			" && n.peers[partner].answered", ""},
		"writers are not believed": {"witness", "recovery.go",
			" && best.Less(r.saved):", " && false:"},
		"a follower fetches from an old disk": {"fork_beside_a_laggard", "node.go",
			" && !n.hasBadDisk(m.From, m.Status)", ""},
		"terms do not leap": {"fork", "recovery.go",
			"next = leap(n.state.Term, n.incarnation)", ""},
		"leaps are not remembered": {"fork", "durable.go",
			"d.noteLeaps(index)", ""},
		"a trimmed leap shows no fork": {"fork", "fork.go",
			"known = d.state.Leaps.through(d.log.base.Index).Outline(d.log.base.Position)", ""},
		"a refill brings no leaps": {"fork", "replication.go",
			"d.state.Leaps = m.Leaps.through(m.Base.Index)", ""},
		"a store that no log explains is no obstacle": {"store_ahead", "recovery.go",
			"case ahead > end:", "case false:"},
		"an override adopts no store": {"store_ahead", "reseed.go",
			"ahead.Store > seed.Last.Index {", "false {"},
		"a retraction drops what a peer holds before its fence": {"retract_fence", "retract.go",
			"min(last.Index, f.Index-1)", "0"},
		"a fence stays that only its replica holds": {"retract_fence", "retract.go",
			"min(last.Index, f.Index-1)", "last.Index"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := plant(t, m[1:])
			t.Parallel()
			t.Log(planted.Failures(t, "TestScripts", "testdata/"+m[0]+":")[0])
		})
	}
}

// TestGuardsCatchMutants does the same for the rules that have a test of their own.
func TestGuardsCatchMutants(t *testing.T) {
	for test, m := range map[string][]string{
		"TestACandidateTakesNoFetchedEntries": {"replication.go",
			"if n.role == Candidate || n.role == Leader ||", "if"},
		"TestAFetchFromAWorseLogReplacesNothing": {"replication.go",
			" || !n.log.last.Less(m.Last) {", " {"},
		"TestAGuestFetchesFromAnEarlierTerm": {"replication.go",
			" || m.Guest", ""},
		"TestAVoteDoesNotPassToTheNextNodeInItsSeat": {"roster.go",
			"n.state.Vote = n.self //", "//"},
		"TestAMarkShowsThatTheShardHasLeftVersion4": {"history.go",
			"if row.Mark.IsNamed() {", "if false {"},
		"TestAStartNotesTheLeapsThatARosterShowsToBeCommitted": {"node.go",
			"n.noteLeaps(known)", ""},
		"TestAReplicaLeavesTheTermThatItsNotariesRecall": {"notary.go",
			"max(n.state.Term, recalled.Term)", "n.state.Term"},
		"TestARecoveryByNotariesAsksTheMap": {"recovery.go",
			"isCold := isNotarised || ", "isCold := "},
		"TestTheFirstHalfOfAnUpdateCommitsNothing": {"durable.go",
			"Commit: u.earlier.Commit,", "Commit: u.Commit,"},
		"TestAReplicaVotesOnlyOnceItKnowsItsNotaries": {"recovery.go",
			"len(sources) > 0 && n.notaries.areUnknown", "false"},
		"TestAStandInBeginsAfterItsLearnersTerm": {"stand_in.go",
			"r.Roster.Term = max(r.Roster.Term, leap(learner.Term, uint64(r.History.ID)))", ""},
	} {
		t.Run(test, func(t *testing.T) {
			t.Log(plant(t, m).Failures(t, test, "_test.go")[0])
		})
	}
}

// TestNotaryWalksCatchMutants does the same for the rules of notaries. Those that take many walks have tests of their own.
func TestNotaryWalksCatchMutants(t *testing.T) {
	for name, m := range map[string][]string{
		"a log that ends before its promise will do": {"recovery.go",
			"case isNotarised && best.Less(n.notaries.recalled.Last):", "case false:"},
		"one notary is believed": {"../../notary/record.go",
			"\tlast := slices.MaxFunc", "\trecords = records[:1]\n\tlast := slices.MaxFunc"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Log(plant(t, m).Failures(t, "TestRandomWalksWithNotaries", "broken promise", "-walks", "100000")[0])
		})
	}
}
