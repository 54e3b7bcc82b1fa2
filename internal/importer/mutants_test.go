package importer

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestRestoresCatchMutants takes out each rule by which a restore tells lost samples from deleted ones.
func TestRestoresCatchMutants(t *testing.T) {
	const (
		here, status = "importer", "httpapi/status"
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

// TestTablesCatchMutants takes out the rules by which import refuses a table.
func TestTablesCatchMutants(t *testing.T) {
	const (
		here, mapping, planners = "importer", "importer/mapping", "dev/e2e/planners"
		madeUp, scripts         = "TestAMadeUpTableIsReadExactlyOrAskedAbout", "TestImportScripts"
		corrections, titles     = "TestACorrectionReplacesWhatItCorrectsOrStops", "TestATitleNeverMergesSeries"
		headers                 = "TestNothingInAHeaderThatTellsRunsApartIsLeftOut"
		generated               = "TestAGeneratedSheetGivesItsSamplesOrNothing"
		spelt, apart            = "TestACorrectionIsSpeltAsItsTableWas", "TestNothingThatTellsTablesApartIsLeftOut"
	)
	plant(t, map[string]mutation{
		"merged dates are skipped":   {"cli", generated, mapping + "/account.go", "saved >= len(numbers) ||", "true || saved >= len(numbers) ||"},
		"a header is a remark":       {"cli", generated, mapping + "/body.go", "case names != nil &&", "case false && names != nil &&"},
		"a repeat is a step back":    {"cli", generated, here + "/repeatedhour.go", "mayBeOnePass := stepsBack &&", "mayBeOnePass := false && stepsBack &&"},
		"no day ends at its start":   {"cli", generated, mapping + "/question.go", "if !isInDoubt {", "if true || !isInDoubt {"},
		"any row has totals":         {here, "TestEveryNumberIsSavedOrAccountedFor", mapping + "/body.go", "at.numbers != nil && w.addsUp(at):", "at.numbers != nil:"},
		"no time is spelt back":      {here, "TestAnInstantMustSpellItsOwnRow", here + "/spellback.go", "if s.Offset == c.offset ||", "if true ||"},
		"an id is a reading":         {here, madeUp, mapping + "/refusals.go", "return v.hasOther && v.hasFraction", "return true"},
		"a lone range is an offset":  {"cli", scripts, mapping + "/dash.go", `l.AfterDash == "" && ranges && offsets`, "false"},
		"other cells move a point":   {here, spelt, mapping + "/rows.go", `isRead && mark == ","`, "false"},
		"a late night is a range":    {here, spelt, mapping + "/dash.go", `if !c.ranges ||`, "if true ||"},
		"a lone midnight is 00:00":   {here, spelt, mapping + "/placeholders.go", "!mayFollowOne ||", "true || !mayFollowOne ||"},
		"neighbours place a row":     {here, spelt, here + "/repeatedhour.go", "isOnePass && !isChosen &&", "false &&"},
		"a footer says nothing":      {here, apart, mapping + "/untimed.go", "&& !row.isSummary", "&& false"},
		"a struct says nothing":      {here, apart, mapping + "/refusals.go", "c.unreadable && l.mayHideLabels(c)", "false"},
		"a lost name says nothing":   {here, apart, here + "/duplicates.go", "file.lostName.Name != r.unnamed.lostName.Name", "false"},
		"a corner says nothing":      {planners, headers, mapping + "/unsaved.go", "case c.role.isTime(), l.isIdle(c, first):", "case l.isIdle(c, first):"},
		"a name covers any column":   {planners, headers, mapping + "/unsaved.go", "lost.BarsJoining = !isStated", "lost.BarsJoining = !isNamed && !isStated"},
		"kvarh_1 joins kWh_1":        {planners, headers, here + "/origin.go", "|| o.lostName.BarsJoining", ""},
		"old fine steps are raw":     {planners, "TestFineStepsOfTheLastReleaseStayOutToo", here + "/stepcheck.go", "export.repeats >= export.others", "false"},
		"a copy of sums is raw":      {planners, "TestComputedValuesStayOutAfterAnotherProgramHasSavedThem", here + "/tables.go", "; facts.ListsLabels {", "; false {"},
		"any zone corrects":          {planners, "TestACorrectionInTheWrongZoneOverwritesNothing", here + "/shift.go", "t.agreeing[best] >= minShifted", "false"},
		"a correction is in UTC":     {planners, "TestALoneCorrectedReadingNeedsItsZone", here + "/tables.go", "j.Replace && rows.AssumesUTC()", "false"},
		"seasons are apart":          {planners, "TestACorrectionInTheWrongZoneIsFoundAcrossSummerTime", here + "/shift.go", "t.agreeing[best] + max(", "t.agreeing[best] + 0*max("},
		"months are hours":           {planners, "TestCalendarStepsAndSecondsStayOut", here + "/stepgrid.go", "return nearly(g.shortest)", "return 0"},
		"old sums are raw":           {planners, "TestComputedValuesOfTheLastReleaseStayOutToo", here + "/stepcheck.go", "if s.hasBetween &&", "if false &&"},
		"CSV is raw":                 {planners, "TestComputedValuesWithoutAManifestStayOutToo", here + "/computed.go", "isBareCSV(r) && keeps", "false && keeps"},
		"units have no zone":         {here, madeUp, mapping + "/untimed.go", "offset != nil && *offset == 0", "offset != nil && false"},
		"hours are series":           {here, "TestSomeColumnsOfADayAreReadAsAllAreOrAskedAbout", mapping + "/refusals.go", "if clockNames[c] {", "if clockNames[c] && false {"},
		"no read waits for a shard":  {here, "TestTheComparisonIsRetried", here + "/saved.go", "< j.Cluster.RetryFor()", "< 0"},
		"a refusal is success":       {planners, "TestTheClusterRefusesAConflictThatIsNotCompared", "cli/import.go", "err = fault.New(fault.BadRequest, \"the cluster", "err, _ = nil, fault.New(fault.BadRequest, \"the cluster"},
		"commands are not tried":     {"cli", scripts, "cli/importask.go", "err = importer.Try(cmd.Context(), cfg)", "_ = cfg"},
		"a sort swaps no hours":      {"cli", scripts, here + "/repeatedhour.go", "ok && mayBeSwapped", "false && mayBeSwapped"},
		"nothing need be replaced":   {planners, corrections, here + "/compare.go", "s.found == 0", "false"},
		"a conflict is sent":         {planners, corrections, here + "/compare.go", "case !c.Replace:", "case false:"},
		"a title hides no series":    {planners, titles, here + "/compare.go", "s.found < s.total", "false"},
		"titles in one run are same": {planners, titles, here + "/duplicates.go", "file.title != r.table.title", "false"},
		"no spelling is looked for":  {planners, "TestAHeaderKeepsTheSpellingThatTheClusterHas", here + "/spellings.go", "if j.Respell {", "if true {"},
		"sums are raw samples":       {planners, "TestComputedValuesStayOutOfTheRawSamples", here + "/computed.go", `computed == ""`, "true"},
	})
}

// A mutation replaces old in a file, which a test of a package must notice. Paths are below internal.
type mutation struct{ pkg, test, file, old, broken string }

func plant(t *testing.T, mutations map[string]mutation) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../"+m.file, m.old, m.broken).In("../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m.test, "_test.go", "-failfast")[0])
		})
	}
}
