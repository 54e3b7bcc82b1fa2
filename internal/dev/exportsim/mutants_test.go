package exportsim

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on broken copies of the code, and require that they fail")

// A mutation replaces some text in a file below internal/. Its test must then fail with symptom.
type mutation struct{ file, old, broken, test, symptom string }

const (
	commit      = "transfer/export/bucket/commit.go"
	earlier     = "transfer/export/bucket/earlier.go"
	guard       = "transfer/export/bucket/guard.go"
	destination = "transfer/export/bucket.go"
	unmade      = "TestAFileThatCannotBeMadeLeavesTheEarlierExport"
	hopeless    = "TestARunThatCannotPublishDoesNotTakeOver"
	manifest    = "transfer/export/bucket/manifest.go"
	ownership   = "transfer/export/bucket/ownership.go"
	place       = "transfer/export/bucket/place.go"
	undo        = "transfer/export/bucket/undo.go"
	work        = "transfer/export/bucket/work.go"

	schedule = "transfer/driver/schedule.go"
	reports  = "transfer/driver/reports.go"
	troubles = "TestOneWorkersTroubleIsNotTheJobs"
	laxStore = "TestAStoreThatIgnoresTrailersGetsMD5s"
	drivers  = "TestADriverStopsAtEveryStep"
	workers  = "TestAWorkerOrARootFailsAtEveryStep"
)

var mutations = map[string]mutation{
	"no reader is warned during the commit":            {commit, "err := p.warn(ctx, c)", "var err error", drivers, "mixed export"},
	"a manifest is changed without asking who owns it": {manifest, "p.owner.confirm(ctx)", "error(nil)", drivers, "export"},
	"a successor drops a recorded commit":              {place, "if found.Commit == nil {", "if true {", drivers, "no schedule had"},
	"a successor aborts what it resumes":               {work, "p.owner.record.Work = w\n\tunneeded", "p.owner.record.Work = Work{}\n\tunneeded", drivers, "fails"},
	"a lost commit removes the earlier export": {undo, "keys(c.Complete)", "c.files()",
		"TestUploadsThatALifecycleRuleHasRemovedCostOnlyWork", "export"},
	"an older run takes its record back": {ownership, "case found.Owner != o.run:", "case false:", drivers, "fails"},
	"two cut answers are believed": {"base/s3/object.go", "object.Size != int64(len(content))", "object.Size < 0",
		"TestAnAnswerThatIsCutTwiceIsNotBelieved", "damaged"},
	"a completion is believed":         {commit, "made || err != nil", "made || true", unmade, "mixed export"},
	"an object's size is not compared": {commit, " && object.Size == f.bytes", "", "TestAFileOfAnotherSizeIsNotPublished", "ends with <nil>"},
	"an object's token is not compared": {commit, " && object.Token == f.Token", "",
		"TestAnEarlierFileOfTheSameSizeIsNotTakenForTheNew", "mixed export"},
	"any refusal gives a commit up": {commit, "!errors.Is(err, s3.ErrUploadLost)", "err == nil",
		"TestACommitThatIsRefusedStaysForTheNextRun", "must be made again"},
	"old files go before the manifest": {commit, "err = p.eachFile(ctx, c, c.Complete, p.complete)",
		"err = errors.Join(p.eachFile(ctx, c, c.Complete, p.complete), forEach(ctx, c.Delete, p.config.Store.Delete))", unmade, "mixed export"},
	"the guard goes before the old files": {guard, "	if err := forEach(",
		"	if c.Guard != nil {\n_ = p.config.Store.Delete(ctx, c.Guard.Key)\n}\nif err := forEach(", unmade, "mixed export"},
	"a manifest is deleted": {guard, "p.setManifest(ctx, string(files.Placeholder(c.Complete[0].Token)), c.Manifest)",
		"p.config.Store.Delete(ctx, p.config.At.Key+files.ManifestSuffix)", "TestALateManifestNeverLands", "gone back"},
	"a placeholder follows its manifest":       {guard, ", c.Manifest)", ")", "TestAManifestThatArrivesWhileItsCommitIsFinishedStays", "gone back"},
	"a manifest comes back with its old bytes": {undo, `+"\n")`, ")", unmade, "gone back"},
	"an undo is not recorded":                  {commit, `if c.GivenUp != "" {`, "if false {", "TestADriverStopsAtEveryStepOfAnUndo", "gone back"},
	"an undo leaves uploads open": {undo, "p.abort(ctx, without(c.uploads(), without(c.Complete, missing)))", "error(nil)",
		"TestALateCompletionDoesNotSpoilAnUndo", "mixed export"},
	"a whole commit is undone": {undo, " || len(missing) == 0", "", "TestACommitIsNotUndoneIfItsFilesAreThere", "must be made again"},
	"an undo forgets the files that no manifest names": {commit, "nil, c.files(), true", "nil, nil, true",
		"TestALostCommitOfVersion1DoesNotBlockItsPrefix", "no part of an export"},
	"only listed uploads are aborted": {place, "p.remember(found.uploads()...)", "",
		"TestWorkThatIsDroppedIsAbortedOnAStoreThatListsNoUploads", "left over"},
	"a file is taken for Sluice's by its name": {earlier, "isFolder && uploadName", "isFolder || uploadName",
		"TestAStrangersFileIsRefusedAndKept", "no part of an export"},
	"a run takes over before it has asked a server": {"transfer/export/divide.go", "case r.toBucket():", "case false:",
		hopeless, "has changed the bucket"},
	"another cluster's work is taken over": {destination, "saved.Cluster != cluster", "false", hopeless, "has changed the bucket"},
	"work that is taken up counts as new": {destination, "return b.place.Start(ctx, found)",
		"found.Saved = time.Now()\nreturn b.place.Start(ctx, found)", "TestWorkGrowsNoYoungerByRunsThatFail", "is resumed"},
	"work is saved at once": {work, "if wait <= 0 {", "if true {", "TestWorkIsSavedAtMostOnceASecond", "is saved"},

	"a part's signature leaves out its digest": {"base/s3/sign.go", `"Content-MD5": s.Part.MD5, `, "", laxStore, "SignatureDoesNotMatch"},
	"a store is trusted with trailers":         {"base/s3/probe.go", "answered && r.isDamage()", "!answered || r.isDamage()", laxStore, "export"},
	"an error under status 200 is believed":    {"base/s3/answer.go", ` || root == "Error"`, "", "TestRequestsThatGoWrongAreMadeAgain", "InvalidPart"},
	"a silent worker is waited for":            {schedule, "now.Sub(a.heard) >= s.silence", "false", "TestTheOnlyBusyWorkerIsReplacedOnceItIsSilent", "held up"},
	"a slow worker is not raced":               {"transfer/driver/race.go", "pace < least", "false && least > 0", "TestASlowWorkerIsRaced", "held up"},

	"one worker's failure is believed": {schedule, "if s.believes(", "if true || s.believes(", troubles, "no quorum"},
	"one worker's gap is believed":     {reports, "if s.believes(a, now, gaps...) {", "if true {", troubles, "a sound shard is missing"},
	"a second opinion comes from the same machine": {reports, "case a.Machine == b.Machine:", "case false:",
		"TestASecondOpinionComesFromAnotherMachine", "a sound shard is missing"},
	"a doubted worker gets task after task": {reports, "now.Before(w.shunnedUntil)", "false", troubles, "held up"},
	"each range waits for a shard anew":     {schedule, "if !lane.patient {", "if false {", "TestAShardIsWaitedForOnlyOnce", "held up"},
	"a short wait gives up any shard": {reports, "!slices.Contains(a.givenUp, shard)", "false",
		"TestAShortWaitGivesUpNoOtherShard", "a sound shard is missing"},
	"a worker has half the patience": {"transfer/driver/driver.go", "Patience: d.Client.RetryFor(),", "Patience: d.Client.RetryFor() / 2,",
		"TestAWorkerIsAsPatientAsTheClient", "was sent"},
	"the store's failure counts as a lost worker": {"transfer/worker/worker.go", "Store: true", "Store: false",
		"TestAStoreThatRefusesEveryPartEndsTheJob", "held up"},
	"a request states no count of shards": {"transfer/fetch/shards.go", "request.Header.Set(result.ShardCountHeader, count)", "",
		"TestAPartialExportKeepsItsCountOfShardsWhileTheClusterGrows", "lost export"},
	"a task states no count of shards": {"transfer/fetch/task.go", "t.ShardCount = query.statedCount(t.Parameters)", "",
		"TestAPartialExportKeepsItsCountOfShardsWhileTheClusterGrows", "lost export"},
	"a resumed job counts its gaps anew": {"transfer/export/job.go", "r.Query.ShardCount = r.checkpoint.ShardCount", "",
		"TestAPartialExportIsResumedWithTheCountOfItsGaps", "wrong answer"},
	"a gap states no count of shards": {"format/result/trailer.go", "gaps[i].ShardCount = shardCount", "_ = i",
		"TestAPartialExportIsResumedWithTheCountOfItsGaps", "lost export"},
	"a resumed job keeps what has changed": {"transfer/export/recheck.go", "if changed[i] || joined {", "if joined {",
		"TestAResumedExportHoldsWhatChangedMeanwhile", "wrong answer"},
}

// TestSimulationCatchesMutants shows that the tests can fail, and that each rule has one that needs it.
//
//	go test ./internal/dev/exportsim -run Mutants -v -mutants
func TestSimulationCatchesMutants(t *testing.T) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%s fails with: %.200s", m.test, planted.Failures(t, m.test, m.symptom, "-failfast")[0])
		})
	}
}
