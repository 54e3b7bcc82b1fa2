package upload

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestRestoresCatchMutants takes out each rule by which a restore tells lost samples from deleted ones.
func TestRestoresCatchMutants(t *testing.T) {
	const (
		here, status = "transfer/upload", "httpapi/status"
		asks         = "TestARestoreAsksAboutWhatMayHaveBeenLost"
		guesses      = "TestARestoreNeverGuesses"
		gathers      = "TestTheLatestLineageComesInTimeDespiteFrozenNodes"
	)
	plant(t, map[string]mutation{
		"a new lineage supersedes the old": {here, asks, here + "/order.go", "later.lineage > earlier.began()", "false"},
		"a lineage is not handed on":       {here, asks, here + "/order.go", "max(t.lineage, ", "max("},
		"a stated order is assumed":        {here, "TestAWrongClockDoesNotOrderBackupsOfEarlierReleases", here + "/order.go", "!j.InOrder && !isRecorded", "false"},
		"a backup needs no history":        {here, "TestAWrongClockDoesNotOrderBackupsOfEarlierReleases", here + "/order.go", "case !isRecorded:\n\t\ts.doubt =", "case !isRecorded:\n\t\t_ ="},
		"a backup needs no logs":           {here, "TestALossIsNoDeletionBesideABackupThatCannotShowIt", here + "/order.go", "earlier.hidesLosses() || later.hidesLosses()", "false"},
		"the logs order nothing":           {here, guesses, here + "/order.go", "b.compareLogs(other), ", ""},
		"a fork is no loss":                {here, guesses, here + "/order.go", "later.forks > earlier.forks", "false"},
		"another value is a correction":    {here, guesses, here + "/sieve.go", "lastBits == firstBits", "lastBits == firstBits && false"},
		"a restore of nothing succeeds":    {here, "TestARestoreOfNothingIsAnError", here + "/lost.go", "delivered == 0", "false"},
		"any disk speaks for all":          {status, gathers, status + "/lineage.go", "max(lineage.Began, n.", "max(n."},
		"one replica speaks for its shard": {status, gathers, status + "/lineage.go", "< 2", "< 1"},
	})
}

// TestTablesCatchMutants takes out rules by which import notices a second reading of a table.
func TestTablesCatchMutants(t *testing.T) {
	const (
		here, mapping, planners = "transfer/upload", "format/mapping", "dev/e2e/planners"
		madeUp, scripts         = "TestAMadeUpTableIsReadExactlyOrAskedAbout", "TestImportScripts"
		corrections             = "TestACorrectionReplacesWhatItCorrectsOrStops"
	)
	plant(t, map[string]mutation{
		"an id is a date":            {here, madeUp, mapping + "/column.go", "c.content = text //", "_ = text //"},
		"min is the minute":          {here, madeUp, mapping + "/findtimes.go", "c.dividesSixty() ||", "true ||"},
		"a lone range is an offset":  {here, madeUp, mapping + "/ranges.go", "return len(starts) > 0", "return false"},
		"units have no zone":         {here, madeUp, mapping + "/zones.go", "a.firstTimedRow()", "0"},
		"few times are no times":     {here, "TestSomeColumnsOfADayAreReadAsAllAreOrAskedAbout", mapping + "/partofday.go", "f.mayBePartOfDay()", "false"},
		"a remedy moves any series":  {planners, "TestNoPrintedCorrectionMovesOtherSeries", here + "/doubled.go", "if s.isSaved", "if false"},
		"no read waits for a shard":  {here, "TestTheComparisonIsRetried", here + "/saved.go", "< j.Cluster.RetryFor()", "< 0"},
		"a refusal is success":       {planners, "TestTheClusterRefusesAConflictThatIsNotCompared", "cli/import.go", "err = fault.New(fault.BadRequest, \"the cluster", "err, _ = nil, fault.New(fault.BadRequest, \"the cluster"},
		"every status is a label":    {"cli", scripts, mapping + "/sametime.go", " || a.HasDuplicates", ""},
		"a saved status is no kin":   {planners, corrections, here + "/kin.go", "j.roles.MayBeStatus(label)", "false"},
		"a conflict is sent":         {planners, corrections, here + "/compare.go", "case c.Replace ||", "case true ||"},
		"no rival is looked for":     {planners, "TestMetersThatOnlyTitlesNameStayApartAcrossRuns", here + "/compare.go", "range c.roles.Rivals()", "range c.roles.Rivals()[:0]"},
		"any sample shows a rival":   {planners, "TestSoundFeedsNeedNoFlag", here + "/rivals.go", "e.rival.Fits == nil", "true"},
		"a rerun shows a rival":      {planners, "TestMetersThatOnlyTitlesNameStayApartAcrossRuns", here + "/rivals.go", "t, !ok ||", "t, true || !ok ||"},
		"other days show no columns": {planners, corrections, mapping + "/rivals.go", "35 * cell", "0 * cell"},
	})
}

// A mutation replaces old in a file, which a test of a package must notice. Paths are below internal.
type mutation struct{ pkg, test, file, old, broken string }

func plant(t *testing.T, mutations map[string]mutation) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken).In("../../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m.test, "_test.go", "-failfast")[0])
		})
	}
}
