package salvage

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestSalvageCatchesMutants shows that each rule is needed.
//
//	go test ./internal/storage/replica/salvage -run Mutants -v -mutants
func TestSalvageCatchesMutants(t *testing.T) {
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"samples go before the log is applied": {"TestASalvageSavesNoValueThatWasRefused", "salvage.go",
			"return s.mendWhatCanBe(ctx, repair.MendOptions{})", "return s.mendWhatCanBe(ctx, repair.MendOptions{AcceptLoss: true})"},
		"a series is dropped from a write as a whole": {"TestASalvageSavesNoValueThatWasRefused", "../../store/verdict/case.go",
			"c.keep(all.Slice(i, i+1)); compare()", "c.keep(all); compare()"},
		"no peer is asked first": {"TestASalvageLosesNothingThatAPeerCanSupply", "salvage.go",
			"DamagedFiles == s.unmendable", "DamagedFiles >= 0"},
		"a loss of keys ends the log's writes": {"TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog", "../../store/repair/salvage_keys.go",
			"; c.KeyBreaks++", ""},
		"version 5 leaves numbers in doubt": {"TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog", "tail.go",
			"t.judgedFrom > 0 &&", "false &&"},
		"every key is taken for new": {"TestALostKeyThatSeemsNewPutsNoSampleInAnotherSeries", "../../store/alone.go",
			"!h.HasNewKeys", "false"},
		"a doubted replacement leaves the old value": {"TestADoubtedReplacementLeavesNoReplacedValue", "tail.go",
			"e.Index < t.lastReplace", "false"},
		"an old write outlasts lost keys": {"TestASalvageOfLostKeysSavesNoValueThatWasRefused", "../../store/alone.go",
			"write.Kind == command.Write &&", "false &&"},
		"a doubt never ends": {"TestADoubtAboutNumbersEndsWhenTheLogNamesTheLast", "../../store/alone.go",
			"write.Names(state.NextNumber-1)", "false"},
		"a doubt ends after a lost entry": {"TestASalvageKeepsTheWritesAfterALostEntry", "../../store/alone.go",
			"!state.HasSkipped &&", ""},
		"a lost deletion has freed no time": {"TestASalvageKeepsTheWritesAfterALostEntry", "../../store/alone.go",
			"write.Kind = command.Replace", "write.Kind = command.Write"},
		"a peer that is away lacks everything": {"TestASalvageDropsNothingWhileAPeerIsAway", "peer.go",
			"p.away = &awayError{err}", ""},
		"an old peer lacks everything": {"TestASalvageTakesWhatAnOldPeerHasOfALostSegment", "peer.go",
			"w.SkipLost && errors.Is(err, store.ErrOutOfStep) {", "false {"},
		"a peer is asked for the loss's own entry": {"TestNoPeerIsAskedForTheEntryOfTheLoss", "peer.go",
			"w.Durable = min(w.Durable, p.last)", ""},
		"the seed is ahead of itself": {"TestASecondSalvageKeepsWhatAPeerHoldsOfEveryFile", "../../store/repair/salvage.go",
			"page.Reach = 0", ""},
		"after a loss, an old peer lacks everything": {"TestASecondSalvageKeepsWhatAPeerHoldsOfEveryFile", "peer.go",
			"w.SkipLost && errors.Is(err, store.ErrOutOfStep) {", "w.SkipLost && errors.Is(err, store.ErrOutOfStep) && p.losses == 0 {"},
		"a peer's keys end at its first damage": {"TestASalvageKeepsEachKeyThatAnyStoreCanRead", "../../store/repair/salvage_keys.go",
			"gap.Before, true", "gap.Before, false"},
		"a mend from ahead stays": {"TestASalvageShowsNoEntryBeyondItsLog", "salvage.go",
			"UndoMendsAhead(ctx, s.Committed)", "UndoMendsAhead(ctx, s.last)"},
		"a peer that is ahead supplies": {"TestASalvageShowsNoEntryBeyondItsLog", "peer.go",
			"page.Reach > p.committed", "false"},
		"writes go on after a lost entry": {"TestASalvagePutsNoSampleInAnotherSeriesAfterALostEntry", "salvage.go",
			"return s.Store.GiveUpPreparedWrites(ctx)", "return nil"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go")[0])
		})
	}
}
