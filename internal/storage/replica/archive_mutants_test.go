package replica

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestTheArchiveCatchesMutants takes out each rule by which a replica can read its archived days, and only those.
func TestTheArchiveCatchesMutants(t *testing.T) {
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"readiness awaits no audit": {"TestEmptyDisksThatReplayAnAttachmentKeepItsDay", "archive.go", "return errUnaudited", "return nil"},
		"every file is there":       {"TestAnOldDiskMendsAStubWhoseFilesAreGone", "../archive/audit.go", "a.isThere[source] = err == nil", "a.isThere[source] = true"},
		"silence passes an audit":   {"TestAReplicaThatCannotTellWhetherItsStubDanglesIsNotReady", "../archive/audit.go", "len(unknown) > 0 &&", "len(unknown) < 0 &&"},
		"no peer is asked":          {"TestARestartNeedsNoBucket", "../archive/audit.go", " && !a.peersRead(ctx, unknown)", ""},
		"the log keeps attachments": {"TestAnAttachmentSoonLeavesTheLog", "trim.go", ", source.LastAttachment()", ""},
		"an heir replays any":       {"TestHeirsReplayNoOldAttachment", "heir/heir.go", "!h.hasCopied {", "false {"},

		"an attachment passes no gate":   {"TestALateAttachmentUndoesNoDeletion", "archive.go", ", request: gate}", "}"},
		"a server learns of any edit":    {"TestALateAttachmentUndoesNoDeletion", "../archive/attach.go", "time.Now().After(learnBy)", "learnBy.IsZero()"},
		"an attachment names no attempt": {"TestAWithdrawnAttachmentAddsNothing", "../archive/attach.go", "{r.Attempt}", "{}"},

		"a replica that lags answers":    {"TestNothingIsReleasedWhileAReplicaHasYetToApplyAnAttachment", "../archive/held.go", "s.Applied() < request.Applied", "false"},
		"overridden stores hold nothing": {"TestAnOverriddenStoreHoldsTheFilesThatAreLeft", "../archive/overridden.go", "return reply.Lists, nil", "return nil, nil"},
		"silence is a mark":              {"TestOneSilentReplicaLeavesOpenWhereTheArchiveIs", "../archive/marks.go", "calls.Wait() != nil", "calls.Wait() != nil && false"},
		"a stalled replica leads":        {"TestALeaderWhoseDiskHangsHoldsUpNoAttachment", "archive.go", " && !s.IsStalled()", ""},
		"only stubs need the archive":    {"TestALeaderThatCannotAttachHandsOver", "../archive/watch.go", "(seen.failure != nil)", "(len(sources) > 0 && seen.failure != nil)"},
		"days are looked for in turn":    {"TestAStartLooksForManyDaysAtOnce", "../archive/audit.go", "findsAtOnce = 32", "findsAtOnce = 1"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go", "-failfast")[0])
		})
	}
}
