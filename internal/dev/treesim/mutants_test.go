package treesim

import (
	"flag"
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on broken copies of the code, and require that they fail")

// A mutation replaces some text in a file below internal/. Its test, in the package pkg, must then fail with symptom.
type mutation struct{ file, old, broken, pkg, test, symptom string }

const (
	here    = "dev/treesim"
	machine = "query/hedge/machine.go"
	pace    = "query/hedge/pace.go"
	stuck   = "query/hedge/stuck.go"
	choose  = "query/hedge/choose.go"
	reach   = "query/reachability.go"
	reader  = "query/quorum/reader.go"
	blocks  = "query/quorum/blocks.go"
	recheck = "query/quorum/recheck.go"
	pairing = "query/quorum/pairing.go"
	third   = "query/quorum/tiebreak.go"
	lookup  = "query/quorum/lookup.go"
	pruner  = "query/prune/pruner.go"
	subtree = "query/prune/subtree.go"
)

// slip moves a cursor by some milliseconds. One at the end of its series stays, or the fault would be a gross one.
func slip(file, owner string, by int, symptom string) mutation {
	moves := fmt.Sprintf("%[1]s.rest.After.Set(%[1]s.last.Position())", owner)
	slips := fmt.Sprintf("; if %[1]s.rest.After.Time != 1<<63-1 { %[1]s.rest.After.Time += %[2]d }", owner, by)
	return mutation{file, moves, moves + slips, here, "TestAStreamGoesOnExactlyWhereItStopped", symptom}
}

// script breaks a rule that one of the hedge package's scripts holds in place.
func script(file, old, broken, name string) mutation {
	return mutation{file, old, broken, "query/hedge", "TestScripts", "testdata/" + name}
}

// limit breaks a rule of package inflight that one of its own tests holds in place.
func limit(file, old, broken, test, symptom string) mutation {
	return mutation{"link/inflight/" + file, old, broken, "link/inflight", test, symptom}
}

// resampler breaks a promql.Resampler, which is compared with the plan's own operators.
func resampler(old, broken, symptom string) mutation {
	return mutation{"promql/resampler.go", old, broken, "promql", "TestAResamplerGivesThePlansPointsAndWarnings", symptom}
}

var mutations = map[string]mutation{
	// These give wrong answers.
	"an input skips a millisecond":   slip("query/input.go", "in", 1, "wrong answer"),
	"an input repeats a millisecond": slip("query/input.go", "in", -1, " follows "),
	"a pump skips a millisecond":     slip("link/feed/pump.go", "p", 1, "wrong answer"),
	"a pump repeats a millisecond":   slip("link/feed/pump.go", "p", -1, " follows "),
	"a block's hash is not compared": {blocks, "seen != want ||", "seen.Pieces != want.Pieces ||",
		here, "TestABlockHidesNoDifference", "wrong answer"},
	"a block's hash leaves out the key": {"model/stream/block.go", "r[atCount:r.keyEnd()]", "r[atCount:HeaderBytes]",
		here, "TestABlockHidesNoDifference", "wrong answer"},
	"the copies of a block's first pieces are lost": {blocks, "c.copies, c.seen = c.held.Bytes,", "c.copies, c.seen = nil,",
		here, "TestAWitnessSendsLittleAcrossSites", "wrong answer"},
	"a witness never sends blocks": {reader, "req.BlocksAfter = q.plainDigests", "req.BlocksAfter = 0",
		here, "TestAWitnessSendsLittleAcrossSites", "sent too much"},
	"the ends of witnesses answer a roll call": {"query/rollcall.go", "r.rollCall.excused++", "_ = a",
		here, "TestOverloadIsNoLostMachine", "late nodes were blamed"},
	"a witness confirms itself": {reader, "case !q.data.Node().Is(second.Node()):", "case true:",
		here, "TestTheDataMovesOntoTheWitness", "want"},
	"a replica that has missed an edit is believed": {reader,
		"return behind.Edit >= q.req.MinEdit", "return true", here, "TestAReplicaThatHasMissedAnEditIsNotBelieved", "wrong answer"},
	"a replaced process is believed": {pairing, "if other.IsReplaced(", "if false && other.IsReplaced(",
		here, "TestAReplacedProcessIsNotBelieved", "points, want"},
	"a replica of another history is believed": {pairing, "m.History != other.History", "false",
		here, "TestAStaleReplicaIsNotBelieved", "wrong answer"},
	"a replica that was voted out is believed": {pairing, "case seat < 0:", `case seat < 0: return ""; case false:`,
		here, "TestAStaleReplicaIsNotBelieved", "wrong answer"},
	"an earlier incarnation is believed": {pairing, "case m.Incarnations[seat] != 0 &&", "case false &&",
		here, "TestAReplacedProcessIsNotBelievedBesideAPeerThatMissedItsSuccessor", "wrong answer"},
	"a learner is believed": {pairing, " || !slices.Contains(m.Voters[:], m.node.ID())", "",
		here, "TestAStaleReplicaIsNotBelieved", "wrong answer"},
	"replicas of another shard are believed": {pairing, "m.Shard != shard ||", "",
		here, "TestNodesThatHoldAnotherShardAreNotBelieved", "wrong answer"},
	"only a read's first streams are paired": {pairing, "if streams == p.passed {", "if p.passed[0] != 0 {",
		here, "TestAStaleReplicaTakesOverNoStream", "wrong answer"},
	"a stale third decides": {third, "answered && q.mayVote()", "answered",
		here, "TestAStaleThirdDecidesNothing", "wrong answer"},
	"one rejection excludes a replica": {pairing, "p.rejections == 1 {", "p.rejections == -1 { p.rejections++ } else if p.rejections == 1 { p.rejections++ }; if false {",
		here, "TestAVoterThatHasReturnedTakesOverWithoutAWait", "quorum"},
	"a stale replica is asked by every query": {pairing, "q.group.Server.Health.Failed(time.Now(), p.stale, p.reason)", "",
		here, "TestAStaleReplicaIsNotBelieved", "again and again"},
	"the third replica is not asked": {third, "q.isLabels() || !key.Generated()", "q.isLabels()",
		here, "TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported", "want"},
	"what the third replica has is left out": {lookup, "return found\n", "return found && false\n", here, "TestSchedules", "wrong answer"},
	"two replicas that differ for good are united": {third, "if open == nil {", "if open == nil || true {",
		here, "TestAnOddSampleIsLeftOutWhileAReplicaIsDown", "wrong answer"},
	"a sample stays beside a replica that is behind": {third, "if open == nil {", "if !isLasting {",
		here, "TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind", "wrong answer"},
	"a look at a replica that is behind counts": {recheck, "case now >= applied ||", "case now >= applied || true ||",
		here, "TestAReplicaThatLagsFailsNoRead", "no third replica"},
	"a third that is needed is not waited for": {third, "patience = q.group.ShardWait + maxThirdWait", "",
		here, "TestAReadThatNeedsTheThirdReplicaWaitsForIt", "no third replica"},
	"each difference takes a new look": {recheck, "if l.isOn(lacker.node) {", "if false {",
		here, "TestAThirdThatIsNeverLateByATickHasALimitToo", "took"},
	"a third replica that is behind decides": {third, "applied[2] >= t.saved &&", "",
		here, "TestAReplicaThatIsBehindOutvotesNoSample", "the saved sample"},
	"a second replica that is behind decides": {third, "applied[d.lacker] < t.saved", "false",
		here, "TestAReplicaThatIsBehindOutvotesNoSample", "the saved sample"},
	"a replica gets no time to catch up": {third, "maxCatchUps   = 7", "maxCatchUps = 0",
		here, "TestAnOddSampleIsLeftOutBesideWritesAndALateFollower", "no third replica can say which is right"},
	"the third's stream is closed whatever opening it costs": {lookup, "idlePerOpening = 4", "idlePerOpening = 0",
		here, "TestScatteredOddSamplesAreLeftOutOverALongLink", "the listing took"},
	"short waits for a third have no limit": {"query/wait.go", "if in.isOverdue() { //", "if false { //",
		here, "TestAThirdThatIsNeverLateByATickHasALimitToo", "took"},
	"an override is named from its own time on": {"storage/scan.go", "last > max(0, start)", "last > max(0, start-1)",
		here, "TestAnOverrideIsNamedOnlyByQueriesThatReadItsPast", "from its time on"},
	"the end of a stream has no notes": {"link/transport/outbound.go", "if err == nil {\n\t\tout.sendNotes()", "if false {\n\t\tout.sendNotes()",
		here, "TestSchedules", "names overrides"},
	"a parked source's record is kept": {"link/feed/pump.go", "record = append(held.Bytes, record...)", "",
		"storage", "TestAParkedScanGoesOnWhereItStopped", "got series"},
	"a cell is cut by column, not by time": {"promql/codec.go", "c.record = stream.AppendCell(c.record[:0], key, summary, c.body)",
		`if column := 1 + 8*(to-from); len(c.body) > column {
			if err := send(stream.AppendCell(nil, key, summary, c.body[:column])); err != nil { return err }
			c.body = c.body[column:]
		}
		c.record = stream.AppendCell(c.record[:0], key, summary, c.body)`, here, "TestAggregateSchedules", "out of order"},
	"a fold sends a cell before every input is past it": {"promql/fold.go",
		"if first != f.first || !bytes.Equal(record.Key(), f.key) {", "if true {", here, "TestAggregateSchedules", "out of order"},
	"a spare leaves out the rest of the cursor's block": {"promql/layout.go",
		"appendPosition(bytes.Clone(group), blockOf(next))", "appendPosition(bytes.Clone(group), next)",
		here, "TestAnAggregateGoesOnInsideABlock", "wrong answer"},
	"a moved input repeats the frame at hand": {"query/input.go", "rest.After = last.Position()", "_ = last",
		here, "TestALostMachineCostsOneTimeout/subtrees/killed", " follows "},
	"a leaf states no modulus": {reader, "	req.Modulus = g.QueryTopology.ModulusOf(residue)\n", "",
		here, "TestGrowthSchedules", "the query failed"},
	"a split shard answers for the whole": {"model/topology/placement.go", "case stated < held.Modulus:", "case false:",
		here, "TestGrowthSchedules", "wrong answer"},
	"a replica that has missed a split answers for a half": {"model/topology/placement.go", "case stated > held.Modulus:", "case false:",
		here, "TestAReplicaThatHasMissedASplitIsNotRead", "the tallies"},
	"the halves begin at the start": {reader, "rest.MinEdit = q.cursor, 0", "rest.MinEdit = q.req.After, 0",
		here, "TestGrowthSchedules", "follows"},
	"a subtree counts the shards anew": {"query/engine.go", "AsOf(ctx, req.ShardCount,", "AsOf(ctx, max(req.ShardCount, e.cfg.Topology.Snapshot().Shards),",
		here, "TestGrowthSchedules", "wrong answer"},
	"a refused leaf asks for no layout": {"query/wait.go", "in.run.cfg.Topology.LagsBehind(a.node)", "",
		here, "TestGrowthSchedules", "the query failed"},
	"a server that lags its parent asks for no layout": {"model/topology/holder.go", "h.LagsBehind(statedBy);", "",
		here, "TestGrowthSchedules", "the query failed"},
	"an error names a shard that the query does not count": {"query/split.go", "		missing.Shards = []int{s.shard}\n", "",
		here, "TestANewShardThatIsDownIsNamedByTheCountOfTheQuery", "another than 0"},
	"a tally is of one half": {"query/tally.go", "sum.With(part.Tallied())", "part.Tallied()",
		here, "TestASplitChangesNoTally", "the tallies were"},
	"a tally is remembered across a split": {"storage/tally.go", ", Modulus: req.Modulus}", "}",
		here, "TestASplitChangesNoTally", "the tallies were"},
	"a split replica becomes a suspect": {machine, " && err.Reason != fault.Split", "",
		here, "TestASplitChangesNoTally", "routes around"},
	"a moved subtree reports its gap again": {"query/input.go", "			rest.DropShard(record.Shard())\n", "",
		"query", "TestAMovedInputAsksForWhatFollowsItsFrame", "it asks for"},

	// These make a query wait for ever.
	"an opening edit counts as a delivery": {"query/attempt.go", "ok && a.takeLoneEdit(frame)", "false",
		here, "TestWhatNoReplicaCanReadEndsTheQueryAlsoAfterAnEdit", "does not fail with the cause"},
	"the witness keeps meeting a frame from the data's old node": {reader,
		"case !q.data.Node().Is(q.data.Primary()):", "case false:", here, "TestAWitnessNeverConfirmsItself", "deadline"},
	"work that always fails renews the patience": script(machine, " && m.wait.breaks < maxBreaks", "", "stuck"),

	// These fail a query that a spare could answer.
	"a stuck node always needs the budget":            script(stuck, "m.primary.idle >= certainlyStuck*m.stuckAfter() ||", "", "turns"),
	"a known stuck node needs the budget":             script(stuck, "|| m.Health.rank(now, m.primary.node) == stuck", "", "turns"),
	"a stuck spare keeps its turn":                    script(machine, "m.isStuck(m.primary) && m.isStuck(m.spare)", "false", "overload"),
	"turns stay short":                                script(stuck, "<<m.wait.stuckRounds", "", "stuck"),
	"a stuck node is no suspect":                      script(machine, "m.blameStuck(now)", "", "turns"),
	"a node is blamed for what held up its spare too": script(stuck, " && m.spare.idle < m.stuckAfter()", "", "turns"),
	"an answer clears a stuck node":                   script("query/hedge/health.go", "h.clear(node, failed, silent) }", "h.clear(node, failed, silent, stuck) }", "turns"),
	"a silent parent keeps its streams": {"link/transport/watch.go", "(*end)()", "_ = end",
		here, "TestACancelledQueryIsFreedPastItsFrozenRoot", "still has"},
	"each pause ends the same work": {"query/attempt.go", "if in.lostWork || ", "if ",
		here, "TestWorkThatOutlastsTheTimeBetweenPausesIsLostOnlyOnce", "deadline"},
	"a pause's losses are redone in turn": {"query/wait.go", "&& a.stream.Liveness().WasUnheard", "&& false",
		here, "TestWorkThatOutlastsTheTimeBetweenPausesIsLostOnlyOnce", "deadline"},
	"a node that hangs up loses its turn": {"query/wait.go", "in.hedge.HungUp(a.node)", "",
		here, "TestAReplicaThatHangsUpIsDialledAgain", "frames"},
	"a root blames others for its own pause": {"query/wait.go", "fault.ReasonOf(err) == fault.CallerPaused", "false",
		here, "TestARootThatPausesGivesTheWholeAnswer", "frames"},
	"a deaf node's end counts as an answer": {"query/attempt.go", "; now.WasUnheard", "; false",
		here, "TestOnlyTheSlowNodeIsBlamed/frozen", "suspects are"},
	"a node may keep a cancelled stream": {"query/attempt.go", "health.Stuck(time.Now(), node)", "",
		here, "TestReadsGoOnBesideAHungDisk/impatient_clients", "were late"},
	"a shard is given up before its spare's turn": script(choose, " && !slices.ContainsFunc(m.Route.Nodes, hasHope)", " && hasHope != nil", "silent"),
	"a server asks no other server": {reach, "o.replicas > own &&", "false &&",
		here, "TestReadsGoOnBesideAServerThatCannotReachStorage/a_mid/0s", "queries failed"},
	"a server that reaches nobody is believed": {reach, "own == 0 && !answered", "own < 0 && !answered",
		here, "TestReadsGoOnBesideAServerThatCannotReachStorage/a_leaf_that_cannot_dial/0s", "queries failed"},
	"a root seeks no relay": {reach, "offer.isBetterThan(own)", "offer.isBetterThan(3)",
		here, "TestARootGoesBackToTheReplicasWhenItsRelayFails/killed", "shard"},
	"a root forgets its relay": {"query/relay.go", "time.Since(last.found) < relayFor", "false",
		here, "TestARootGoesBackToTheReplicasWhenItsRelayFails/killed", "the second query took"},
	"a root stays with a relay that has failed": {"query/split.go", "if s.relayed != nil &&", "if false &&",
		here, "TestARootGoesBackToTheReplicasWhenItsRelayFails/killed", "root-0"},
	"a root waits for a silent relay": {"query/relay.go", "isSilent || r.relay == nil", "isSilent && false",
		here, "TestAHealedRootDoesNotWaitForItsFrozenRelay", "it took"},
	"each shard waits for a silent relay": {"query/relay.go", "isSilent || r.relay == nil", "isSilent",
		here, "TestAHealedRootDoesNotWaitForItsFrozenRelay", "it took"},
	"a root keeps turning to a useless relay": {"query/split.go", "ok && !s.hasTurned", "ok",
		here, "TestARelayThatDeliversNothingIsTriedOnce", "the query ends with"},
	"one refusal ends a new query": {machine, "running || m.mayHaveRoom(now, err)", "running",
		here, "TestANodeThatAloneLacksMemoryRefusesNoQuery", "queries failed"},
	"each tier asks again for what was refused below": {choose, "refusal.Node == m.primary.node.Name &&", "refusal != nil &&",
		here, "TestARefusalFromBelowIsNotAskedForAgain", "were asked"},

	"a small query needs the Large pool below the root": {"query/admission/guests.go", "Reserve(flow.Small", "Reserve(flow.Large",
		here, "TestASmallQueryPassesFullServersBelowTheRoot", "bytes of memory"},
	"each selector is admitted by itself": {"query/admission/guests.go", "floor*int64(max(j.Streams, 1))", "floor",
		here, "TestAQueryThatIsInItsOwnWayIsNotToldToRetry", "told to retry"},
	"a leaf keeps no places": {"query/admission/guests.go", "case j.Place == 0:", "case true:",
		here, "TestAClientThatALeafRefusedKeepsItsPlace", "a later client"},
	"all queries run at once": {"query/admission/answering.go", "!query.IsImpatient", "true",
		here, "TestTwiceTheQueriesThatItCanAnswerLeaveAClusterItsCapacity", "of its capacity"},
	"no query gets its tables": {"query/turn.go", " || r.takeTurn()", "",
		here, "TestOneOfManyQueriesGetsItsTables", "other queries hold"},
	"a long query counts as new": {"query/wait.go", " || in.late", "",
		here, "TestARefusalDoesNotUndoALongQuerysWork", "bytes of memory"},

	// These send a result between sites, or wait for a site that is lost.
	"replicas are read in any order": {"query/replicas.go", `if t.SiteOf(r.cfg.Self) != "" {`, "if false {",
		here, "TestAnExportStaysInItsSite/roots_alone", "has left its site"},
	"the witness is in any site": {"query/sites.go", "cmp.Or(site.RoundTrip, sitewatch.Period)", "cmp.Or(sitewatch.Period, site.RoundTrip) - site.RoundTrip",
		here, "TestASmallQueryTakesOneTripToTheNearestSite", "the query took"},
	"a silent site is asked first": {"query/hedge/health.go", "if h.sites[node.Rack].IsSilent {", "if false {",
		here, "TestTheFirstQueryAfterTheLossOfASiteDoesNotWaitForIt", "has waited"},
	"the data stays away": {"query/input.go", "StaysNear: spec.Role == quorum.Data", "StaysNear: false",
		here, "TestTheDataReturnsToItsSite", "stayed away"},
	"any gain is worth leaving the site": script("query/hedge/sites.go", "farGain = 2", "farGain = 1", "sites"),
	"a shard takes no detour": {"query/sites.go", "via = site.Via", `via = ""`,
		here, "TestAShardIsReadThroughTheSiteThatReachesTwoOfItsReplicas/a_whole_tree", "the first query took"},
	"silence does not follow the load": {"query/hedge/lateness.go", "latenessFactor = 2", "latenessFactor = 0",
		here, "TestNodesThatAreOftenLateAreNotTakenForLost", "inputs have moved"},
	"an answer always clears a suspect": {"query/hedge/lateness.go", " && now.Sub(h.cleared[node.Name]) >= suspectFor", "",
		here, "TestANodeThatAnswersIsNoLongerAvoidedUnlessItKeepsFallingSilent", "should any stay"},

	// These pass one replica's word off as more than it is.
	"an unconfirmed shard is not named above its leaf": {"query/wait.go", "in.run.out.Unconfirmed(notes.Unconfirmed)", "",
		here, "TestAShardThatLosesItsQuorumMidwayGoesOnUnconfirmed", "want only"},
	"any survivor is read": {"query/quorum/survivor.go", "in.Standing().Applied > s.chosen.Standing().Applied", "false",
		here, "TestTheSurvivorThatHasAppliedTheMostIsRead", "it has read"},
	"a survivor is read without consent": {"query/split.go", "req.AllowUnconfirmed && req.Tally == nil", "req.Tally == nil",
		here, "TestOnlyTheFirstUnconfirmedQueryWaitsForTheQuorum", "without consent"},
	"a quorum that is back goes unnoticed": {"query/quorum/survivor.go", "s.mayYield && ready >= Size", "s.mayYield && ready > 3",
		here, "TestOnlyTheFirstUnconfirmedQueryWaitsForTheQuorum", "want only"},

	// These hold memory that is not reserved.
	"a closed stream's request stays queued": {"link/transport/inbound.go", " || in.link.withdraw(in.id)", "",
		"link/transport", "TestTheRequestsOfClosedStreamsDoNotPileUpForAFrozenNode", "without a reservation"},
	"a failed stream's frames stay queued": {"link/transport/outbound.go", "err != nil && l.withdraw(h.id)", "ctx.Err() != nil && l.withdraw(h.id)",
		"link/transport", "TestTheFramesOfAFailedStreamAreDropped", "without a reservation"},
	"a payload that is being written is free": {"link/transport/outbox.go", "flow.Background, int64(w.bytes)", "flow.Background, 0",
		"link/transport", "TestACallThatIsHalfWrittenStaysReserved", "0 bytes are reserved"},
	"a blocked write goes on for nobody": {"link/transport/unsent.go", "l.fail(errBlocked)", "",
		"link/transport", "TestTheRequestsOfClosedStreamsDoNotPileUpForAFrozenNode", "goes on"},
	"the wait for a frozen child holds the run": {"query/attempt.go", "health.HeardFrom(node)", "a.run.health.HeardFrom(node)",
		here, "TestACancelledQueryIsGarbageAlthoughItsChildIsFrozen", "still in memory"},

	// These only cost time or memory.
	"a slow replica is kept": {pace, "if lag.length < time.Duration(enough<<p.wins)*period {", "if enough > 0 {",
		here, "TestASlowDiskIsReplaced", "1/10 of its speed"},
	"a slow scan fills its frames": {"link/feed/pump.go", "			p.flushIfDue()\n", "",
		here, "TestASlowScanDoesNotWaitToFillItsFrames", "saw a pause"},
	"a spare that has lost is tried again at once": script(machine, "else if m.spare.onTrial {", "else if false {", "lost-trial"),
	"a late frame is waited for":                   script(pace, "p.overdue = soonest", "", "slow"),
	"a stuck node is kept": {machine, "case m.isStuck(m.primary):", "case false:",
		here, "TestAHungScanIsReplaced", "held the query"},
	"work is not reported": {"link/feed/pump.go", "p.out.Worked()", "",
		here, "TestANodeAtWorkIsNotReplaced", "spares were opened"},
	"work is not passed up": {"query/wait.go", "r.out.Worked()", "",
		here, "TestANodeAtWorkIsNotReplaced", "spares were opened"},
	"siblings are not probed": {machine, "action = ProbeSiblings", "",
		here, "TestSilencesOnOneMachineAreWaitedOutTogether", "added up"},
	"spares are not pinged": {machine, "action = PingSpares", "",
		here, "TestFrozenSparesDoNotCostATimeoutEach", "saw a pause"},
	"races have no budget":     script(machine, "m.Health.silenceBudget.AllowN(now, 1)", "true", "overload"),
	"trials have no budget":    script(pace, "m.Health.trialBudget.AllowN(now, 1)", "true", "overload"),
	"ticks do not stretch":     script(machine, "min(1+waiting/16, 16)", "1", "overload"),
	"a slower spare is kept":   script(pace, "p.revertTo = t.replaced", "", "sites"),
	"a suspect is never tried": script(pace, "|| rank <= slow && lag.length >= lastingPeriods*period", "", "slow"),
	"the witness never sends data": {reader, "frequent := q.mismatch > mismatchLimit", "frequent := false",
		here, "TestReplicasThatOftenDifferBothSendData", "one by one"},
	"large windows are never parked": {"link/feed/parking.go", "excess > 1<<20", "false",
		"link/feed", "TestWindowsThatAreTooLargeForTheReaderAreParked", "was opened"},
	"a slow reader keeps its scan": {"link/feed/parking.go", "p.parking.isMemoryScarce()", "false",
		"storage", "TestASlowReaderHoldsNoScanBetweenFrames", "the stream holds"},
	"a scan is parked beside plenty of memory": {"link/feed/parking.go", "p.parking.isMemoryScarce()", "p.parking.Ledger != nil",
		"storage", "TestASlowReaderKeepsItsScanForAWhileWhereMemoryIsPlentiful", "should have a scan: true"},
	"grants are never held": {"link/transport/grant.go", "g.Leeway >= minLeeway", "false",
		here, "TestSlowReadersShareTheirCreditMessages", "woke its child"},
	"credit comes in no bursts": {"base/flow/window.go", "max(w.frame, min(w.size/3, maxBurst))", "w.frame",
		"base/flow", "TestALargeWindowGrantsInBursts", "grants for"},
	"a scan lets the monitor sleep": {"link/feed/pump.go", "quiet.KeepMonitorAwake()", "_ = quiet.KeepMonitorAwake",
		"link/feed", "TestABusyScanOnOneProcessorCanBeCancelled", "was not read"},
	"a query joins a round that has begun": {pruner, "func (p *Pruner) join(terms selector.Terms, selectors int) (_ *round, first int) {",
		"var begun *round\nfunc (p *Pruner) join(terms selector.Terms, selectors int) (joined *round, first int) {\n" +
			"if p.isPacing { return begun, 0 }; defer func() { begun = joined }()",
		here, "TestAQueryDoesNotUseARoundThatHasBegun", "wrong answer"},
	"one replica rules a series out": {subtree, "a.Matches.Add(b.Matches); ", "",
		here, "TestOneReplicaCannotRuleASeriesOut", "wrong answer"},
	"any two replicas rule a series out": {subtree, "if !quorum.IsPair(", "if false && !quorum.IsPair(",
		here, "TestAStaleReplicaCannotRuleASeriesOut", "wrong answer"},
	"a round leaves out the floors": {pruner, "if p.cfg.Confirmed != nil {", "if false {",
		here, "TestAShardThatCannotTellIsRead", "passed the shard by"},
	"a shard that cannot tell is left out": {pruner, "	shards = append(shards, r.findings.Unknown...)\n", "",
		here, "TestAShardThatCannotTellIsRead", "passed the shard by"},
	"a shard with a loss is left out": {"storage/canmatch.go", "s.cfg.Overridden() > 0", "false",
		here, "TestAShardThatCannotTellIsRead", "warns of"},
	"a round ignores the cutoffs": {pruner, "		shards = append(shards, latest.Shard)\n", "",
		here, "TestAPrunedQueryMeetsTheLatestCutoff", "missed the cutoff"},
	"a round waits for a frozen node": {"query/prune/ask.go", "if len(unasked) > 0 {\n					askNext()", "if false {\n					askNext()",
		here, "TestAFrozenNodeCostsOtherShardsQueriesLittle", "held up"},
	"each round asks a frozen node first": {"query/prune/ask.go", "now.Before(l.until)", "false",
		here, "TestAFrozenNodeCostsOtherShardsQueriesLittle", "held up"},
	"a round waits for a silent replica": {"query/prune/ask.go", "if len(likely) < max(", "if pending < max(",
		here, "TestARoundDoesNotWaitForAReplicaBehindACutLink", "held up"},
	"a round waits for no client": {pruner, "expected > 1 &&", "expected < 0 &&",
		here, "TestClientsThatAskAgainAndAgainComeToShareEachRound", "rounds"},
	"a common label is always asked for": {"query/prune/selectivity.go", "e.share <= maxShare", "true",
		here, "TestALabelThatIsOnMostShardsIsSeldomAskedFor", "rounds"},
	"starts are not paced": {"query/admission/queue.go", "if !slots.TryAcquire(part) {", "if true { return func() {}, nil } else {",
		here, "TestASmallQueryPassesTheStartsOfACrowd", "not paced"},
	"no query is interactive": {"query/small.go", "return d != nil", "return false",
		here, "TestASmallQueryPassesTheStartsOfACrowd", "behind the crowd"},

	// These make a lost machine cost more.
	"a frozen worker's streams are sought only below the root": {"query/abandon.go", "if tier == 1 {", "if tier > 0 {",
		here, "TestACancelledTaskIsFreedPastItsFrozenWorker", "still has"},
	"nobody calls the roll": {"query/wait.go", "r.tickRollCall(time.Now())", "",
		here, "TestALostMachineCostsOneTimeout/replicas/frozen", "has cost"},
	"a broken link moves only its own input": {"query/wait.go", "in.run.moveBroken(time.Now())", "",
		here, "TestALostMachineCostsOneTimeout/subtrees/killed", "has cost"},
	"a server stands in for one lost child after another": {"query/wait.go", "r.takeOverLost(time.Now())", "",
		here, "TestARootThatAloneRunsNamesTheMissingShards", "it took"},
	"a move to a dead node begins the wait anew": {"query/attempt.go", "return a.formerEnd", "return seen.EndedAt",
		here, "TestARootThatAloneRunsNamesTheMissingShards", "it took"},
	"silent nodes are forgotten": {"query/watch.go", "answered != nil && !answered()", "answered != nil && false",
		here, "TestALostMachineIsAvoidedUntilItAnswers", "forgotten"},
	"a silent node that answers is not forgiven": {"query/hedge/lateness.go", "delete(h.suspects, node.Name)", "",
		here, "TestANodeThatAnswersIsNoLongerAvoidedUnlessItKeepsFallingSilent", "should any stay"},
	"a node that cannot be dialled is no suspect": {"query/attempt.go", "if inbound.Liveness().RoundTrip == 0 {", "if false {",
		here, "TestALostMachineIsAvoidedUntilItAnswers", "again"},
	"a roll call does not wait for most": {"query/rollcall.go", " || 2*len(silent) > len(r.attempts)", "",
		here, "TestOverloadIsNoLostMachine", "blamed"},
	"a roll call does not wait while answers come": {"query/rollcall.go", " || len(silent) < before-before/8", "",
		"query", "TestARollCallWaitsWhileAnswersCome", "blamed"},
	"an input moves to a suspect": script("query/hedge/choose.go", "node == nil || rank != healthy", "node == nil || rank < 0", "move"),

	// These give a task that resamples wrong points, or lose a warning.
	"a sample stands for a millisecond too long": resampler("s.newest.time+s.window.Range-1", "s.newest.time+s.window.Range", "points, want"),
	"a later sample is passed over":              resampler("times[steps] <= end+int64(steps-1)*interval", "false", "points, want"),
	"a resumed series begins again":              resampler("s.span.firstWanted(s.window.Grid, s.key)", "0", "points, want"),
	"integers on two scales are mixed":           resampler("if s.scale != scale {", "if s.scale = scale; false {", "points, want"),
	"a resumed series is called sparse":          resampler(" && !bytes.Equal(s.key, s.span.after.Key)", "", "the warnings are"),
	"a batch forgets the series that it continues": {"transfer/encode/resample.go", "if b.continuesSeries {", "if false {",
		"transfer/encode", "TestResamplingWritesWhatThePointsThemselvesWould", "rows"},
	"a task takes over encoders of another shape": {"transfer/encode/bounded.go", " || s.Layout != p.Layout", "",
		"transfer/encode", "TestAWorkspaceCarriesNothingOver", "another file"},

	// These make queues long, or leave links idle.
	"grants pass the limiter": {"link/transport/grant.go", "g.Frame < inflight.LargeFrame &&", "g.Frame < inflight.LargeFrame<<10 &&",
		here, "TestATaskFillsItsLinkWithAShortQueue/alone", "the queue grows"},
	"the bound is spent on handshakes": {"link/transport/grant.go", "if in.link.connected.Err() != nil {", "if true {",
		here, "TestSlowHandshakesLetNoGrantsPileUp", "the queue grows"},
	"a task does not read ahead": {"query/reach.go", "; !who.Task {", "; true {",
		here, "TestATaskFillsItsLinkWithAShortQueue/alone", "the queue grows"},
	"reading ahead takes the operators' memory": {"query/reach.go", "if who.Plan != nil && !j.resamples {", "if false {",
		here, "TestATaskLeavesItsOperatorsTheirMemory", "bytes of memory"},
	"a task reads its own machine's data from afar": {"query/replicas.go", "first = local", "",
		"query", "TestATaskTakesTheDataFromItsOwnMachine", "from afar"},
	"a lost replica's load goes to one other": {"query/replicas.go", "slices.Reverse(nodes)", "",
		"query", "TestTwoReplicasShareTheLoadOfALostOne", "is the spare"},
	"all tasks begin with the first shard": {"query/plan.go", "groups = slices.Concat(groups[first:], groups[:first])", "_ = slices.Clip(groups[first:])",
		here, "TestTasksBeginAtDifferentShards", "the same quarters"},
	"news of writes is not passed up": {"link/transport/priority.go", "return uint32(l.network.foreground.Left().Milliseconds())",
		"if l.network.cfg.Self.Role != \"storage\" { return 0 }; return uint32(l.network.foreground.Left().Milliseconds())",
		here, "TestAnExportHasNoPauseAndHearsOfWrites/large_frames", "never heard"},
	"small grants bring no news of writes": {"link/transport/grant.go", "in.hasBegun() &&", "false &&",
		"link/transport", "TestASmallGrantBringsNewsOfWrites", "never heard"},
	"a needed stream waits for the bound": limit("limiter.go", "case len(l.line) > 0 && l.line[0].isStarved():", "case false:",
		"TestANeededStreamPassesTheLineAndTheBoundOnce", "granted"),
	"a lease never ends": limit("limiter.go", "lease = 100 * time.Millisecond", "lease = time.Hour",
		"TestDeadMachinesDoNotKeepTheBoundSpent", "the queue grows"),
	"one machine may have the whole bound": limit("limiter.go", "machineShares = 2", "machineShares = 1000",
		"TestOneMachineGetsOnlyItsShare", "granted"),
	"a first grant is as large as any": limit("limiter.go", "s.begun, frames = true, 1", "",
		"TestEachInputGetsAFirstFrameBeforeAnyGetsMore", "granted"),
	"writes do not shorten the queue": limit("bound.go", "if s.BesideForeground {", "if false {",
		"TestBesideWritesTheQueueIsShort", "the queue grows"),
	"jitter passes for a queue": limit("bound.go", "+min(b.jitter, mostJitter)", "",
		"TestJitterDoesNotLowerTheBound", "is only"),
	"the target is the same for any bound": limit("bound.go", " * math.Sqrt(b.bytes/usualBound)", "",
		"TestTwoOnAMachineShareItsLink", "unfair"),
	"a late answer has any weight": limit("bound.go", "max(-lateWeight, ", "max(-1e9, ",
		"TestAFewSickNodesDoNotLowerTheBound", "the bound is"),
	"a bound grows unused": limit("bound.go", "room < 0 || b.binding", "true",
		"TestABoundThatIsNotUsedDoesNotGrow", "the bound is"),
}

// TestSimulationCatchesMutants shows that the tests can fail, and that each tuning mechanism has one that needs it.
//
//	go test ./internal/dev/treesim -run Mutants -v -mutants
func TestSimulationCatchesMutants(t *testing.T) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken).In("../../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			flags := []string{"-failfast"}
			if m.pkg == here {
				flags = append(flags, "-schedules", fmt.Sprint(*schedules))
			}
			if m.test == "TestOneReplicaCannotRuleASeriesOut" { // one run does not always show this mutant
				flags = append(flags, "-count=20", "-failfast")
			}
			t.Logf("%s fails with: %.200s", m.test, planted.Failures(t, m.test, m.symptom, flags...)[0])
		})
	}
}
