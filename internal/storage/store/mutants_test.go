package store

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestMendingCatchesMutants shows that each rule of a mend, and of the jobs beside it, is needed.
//
//	go test ./internal/storage/store -run Mutants -v -mutants
func TestMendingCatchesMutants(t *testing.T) {
	requireCaught(t, map[string][]string{
		"a store that is ahead of its log is read": {"TestAMendFromAPeerThatIsAheadIsReadOnlyOnceItHasCaughtUp", "scan/scan.go",
			"applied < s.view.Mended", "applied > applied+s.view.Mended"},
		"a peer may lack what an earlier mend brought": {"TestASecondMendKeepsWhatTheFirstHasBrought", "repair/segment.go",
			", min(s.versions.Current().Mended, s.host.Applied()))", ")"},
		"a peer must have all that the store has sealed": {"TestAPeerThatHasAllOfASegmentMendsItThoughTheStoreHasGoneOn",
			"repair/segment.go", "max(f.Since, ", "max(m.contents.State.Index, "},
		"a peer may lack an edit that came during a merge": {"TestAMendBringsNothingBackThatWasDeletedDuringAMerge", "compact/merge.go",
			"out.Since = c.State.Index", "out.Since = durable"},
		"a peer that is behind need not match": {"TestAPeerThatIsBehindMendsOnlyWhatItHasExactly", "repair/segment.go",
			"!a.trusting && !complete", "!a.trusting && !complete && false"},
		"a mend leaves out a replacement of what the others hold": {"TestAMendKeepsReplacementsOfWhatOtherSegmentsHold",
			"repair/others.go", "same || o.anyValue", "true", "o.needless[i] && same", "true"},
		"a mend leaves out a replacement of which there is a copy": {"TestAMendKeepsAReplacementThatAnotherMendHasCopied",
			"repair/others.go", "unanimous: shadows", "unanimous: false"},
		"a mend brings a second value that nothing replaces": {"TestNoMergeChangesASealedValueWhoseReplacementWasGivenUp",
			"repair/others.go", "anyValue: !shadows", "anyValue: false"},
		"a full disk purges a replacement before its old value": {"TestADeletionOnAFullDiskThatIsGivenUpUncoversNoReplacedValue",
			"compact/scheduler.go", " || l.mayUncover(j)", ""},
		"a mend counts on deleted samples of the others": {"TestAMendKeepsWhatWasWrittenAgainAfterADeletion", "repair/others.go",
			"{ return t.Times.Overlaps(m.file.Times) }", "{ return false }"},
		"a mend counts on a segment that is being purged": {"TestAMendDoesNotCountOnASampleThatAPurgeIsTakingAway", "compact/scheduler.go",
			"v.ShadowedBy(v.Segments[i])", "v.Segments[:0]"},
		"a mend applies a deletion that is older than its segment": {"TestAMendKeepsWhatWasWrittenAgainAfterADeletion",
			"repair/segment.go", " && t.Hides(f)", ""},
		"a mend drops a chunk of which some is deleted": {"TestAMendKeepsWhatADeletionHasLeftOfAChunk", "repair/segment.go",
			"t.Times.Hull(times) == t.Times", "t.Times.Overlaps(times)"},
		"what is left of a damaged segment counts as sound": {"TestAMendOfFrontsGoesOnAfterARestartAndInACopy", "version/front.go",
			"whole.Handle, whole.Damaged.Load()", "whole.Handle, false"},
		"a mend frees a front that a snapshot reads": {"TestAMendFreesNoFrontThatASnapshotReads", "repair/front.go",
			"case f.MayFreeFront():", "case true:"},
		"a salvage keeps what a lost sample may have replaced": {"TestModelOfALoss", "read/salvage.go",
			"if doubted == nil {", "if true {"},
		"a salvage asks only one peer": {"TestModelOfALoss", "repair/supply.go",
			"salvage{ownStore{m.repairer}}, m.peers...)", "salvage{ownStore{m.repairer}}, m.peers[0])"},
		"a salvage leaves the store itself out": {"TestASalvageGoesOnAfterALostPartOfALongSeries", "repair/supply.go",
			"append(salvage{ownStore{m.repairer}}, m.peers...)", "salvage(m.peers)"},
		"a salvage ends with a lost page": {"TestASalvageGoesOnAfterALostPartOfALongSeries", "segment/readable.go",
			"return end, nil", "return max(end, c.file.Times.End), nil"},
		"a salvage ends with a lost part of the directory": {"TestASalvageGoesOnAfterALostPartOfALongSeries",
			"segment/readable.go", "return start - 1, err", "return max(start, c.file.Times.End), err"},
		"a salvage drops the rest of a piece with the fragment": {"TestARunOfLostChunksKeepsWhatAPeerCanRead", "repair/segment.go",
			"record.Summary().MaxTime <= times.End", "true"},
		"only a store that takes the override purges": {"TestModelOfALoss", "repair/shadowed.go",
			"(m.hasLost == nil || !m.hasLost())", "true"},
		"a purge keeps what a lost page may have replaced": {"TestModelOfALoss", "repair/shadowed.go",
			"err != nil || s.Count > 0", "err == nil && s.Count > 0"},
		"an undone mend keeps its segment": {"TestNoMergeChangesAnUnsealedValueWhoseReplacementWasGivenUp", "repair/undo.go",
			"if f.Provisional <= u.last {", "if true {"},
		"an undone mend forgets its replacements": {"TestAMendUncoversNoReplacedValueForADeletionThatIsGivenUp", "version/provisional.go",
			"kept.Replacements = f.Replacements", ""},
		"a purge makes a mend final": {"TestAMendUncoversNoReplacedValueForADeletionThatIsGivenUp", "repair/undo.go",
			"u.doubted(f))", "f)"},
		"an undone mend keeps what was supplied": {"TestAnUndoneMendTakesNoOtherSegmentWithIt", "repair/segment.go",
			"a.withheld.Touch(row.Number, times)", "false"},
		"a purge forgets what a mend was of": {"TestAnUndoneMendTakesNoOtherSegmentWithIt", "compact/merge.go",
			"out.MendOf = inputs[0].MendOf", ""},
		"a merge takes a provisional mend": {"TestAnUndoneMendTakesNoOtherSegmentWithIt", "compact/layout.go",
			"if f.Provisional <= c.State.Index {", "if true {"},
		"a purged segment is not provisional": {"TestAnUndoneMendTakesNoOtherSegmentWithIt", "compact/merge.go",
			"out.Provisional = inputs[0].Provisional", ""},
		"writes outlast a loss of keys": {"TestAStoreThatGoesOnAloneGivesUpKeysThatNoReplicaHas", "version/view.go",
			" + c.Breaks*generationsPerBreak", ""},
		"lost keys stay in the cache": {"TestAStoreThatGoesOnAloneGivesUpKeysThatNoReplicaHas", "repair/salvage_keys.go",
			"f.NumberRange().All()", "version.NumberSet{}"},
		"an excerpt outlives its file": {"TestAnExcerptLeavesTheDiskWithItsFile", "version/checkpoint.go",
			"c.HasOriginOf(e) && ", ""},
		"an excerpt serves any selector": {"TestAnExcerptServesOnlyScansOfItsOwnSeries", "scan/excerpts.go",
			" && s.filter.Filter.Implies(candidate.Filter)", ""},
		"summaries serve a scan of samples": {"TestAJobOfMostSeriesKeepsOnlySummariesAndAnEdge", "excerpt/standin.go",
			" && content == stream.Digests", ""},
		"a damaged excerpt fails a scan": {"TestADamagedExcerptIsMadeAgainAndFailsNothing", "version/excerpt.go",
			"return ok && ", "return false && ok && "},
		"a snapshot names excerpts": {"TestACopyOfAStoreMakesItsOwnExcerpts", "snapshot.go",
			"copied.Excerpts = nil", ""},
		"an edge serves a scan that begins before it": {"TestAJobOfMostSeriesReadsOnlyTheEdgeOfTheDayBefore", "excerpt/standin.go",
			"e.Cuts[0] <= span.Start", "true"},
		"an edge passes for a full copy": {"TestAnEdgeThatWasStoredAsAFullCopyIsMadeAgain", "version/excerpt.go",
			" && !e.isMislabelled() {", " {"},
		"a manifest keeps a mislabelled edge": {"TestAnEdgeThatWasStoredAsAFullCopyIsMadeAgain", "version/checkpoint.go",
			" && !e.isMislabelled()", ""},
		"a deleted series is joined": {"TestFillTakesJustThePlainSeries", "read/join.go", "len(r.matched) > 0 {", "false {"},
		"fragments that overlap are joined": {"TestFillTakesJustThePlainSeries", "read/join.go",
			"i > 0 && f.MinTime <= j.fragments[i-1].MaxTime ||", ""},
		"a joined piece may have any count": {"TestFillTakesJustThePlainSeries", "read/join.go", "sum.Count > chunk.MaxSamples ||", ""},
		"an excerpt is not cut": {"TestANightReadsOnlyWhatItSends", "excerpt/write.go",
			", Cuts: o.cuts}", "}\n\tdefer func() { e.Cuts = o.cuts }()"},
		"an excerpt is cut anew from its origin": {"TestALookBackCutsTheExcerptsWithoutReadingTheirOrigins", "excerpt/plan.go",
			"order.former = e", ""},
		"no scan is dense": {"TestEachRangeOfANightTakesFewReads", "excerpt/dense.go",
			"return e != nil && ", "return false && "},
		"excerpts keep a merge's room": {"TestExcerptsGiveWayToMergesAndWrites", "compact/excerpts.go",
			" || l.jobsThatFit(l.Room) < unhindered", ""},
		"purges always go first": {"TestEditsThatOutrunTheirPurgesStarveNoOtherJob", "compact/scheduler.go",
			"append(slices.Delete(q.turns, i, i+1), next)", "q.turns[i-i:]"},
		"a refilled store holds nothing back": {"TestAStoreThatOpensWithoutItsReserveMakesOneAtOnce", "version/set.go",
			"s.Reserve.open(&Manifest{id, c.Contents})", ""},
		"the reserve is always lent": {"TestDeletionsFreeADiskWhoseFreeSpaceAnotherProgramKeepsTaking", "version/reserve.go",
			"err = r.SwapIn(data)", ""},
		"a swap overwrites the manifest": {"TestACrashInAnySwapLeavesAManifest", "version/reserve.go",
			"!bytes.Equal(own, current)", "bytes.Compare(own, current) < 2"},
		"a swap overwrites what may still be the manifest": {"TestACrashInAnySwapLeavesAManifest", "version/reserve.go",
			"err := disk.SyncDir(r.FS, r.Dir)", "err := error(nil)"},
		"a seal takes the reserve": {"TestTheReserveIsLentOnlyToTheManifest", "version/reserve.go",
			"outputFS{r.FS, r}", "r.FS"},
		"a reserve that is lent does not count": {"TestTheReserveIsLentOnlyToTheManifest", "version/reserve.go",
			"\tdefer r.hold(shared)()\n", ""},
	})
}

// requireCaught takes, for each mutant, a test, a file, and pairs of its text and what replaces it.
func requireCaught(t *testing.T, all map[string][]string) {
	for name, m := range all {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go")[0])
		})
	}
}
