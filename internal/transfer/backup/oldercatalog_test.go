package backup

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A history is a folder of empty backups from long ago, whose head can be put back.
type history struct {
	*testing.T
	dir   string
	to    *repository.Repository
	claim *catalogClaim
	now   int64
}

func newHistory(t *testing.T) *history {
	dir := t.TempDir()
	to, err := repository.Open(t.Context(), dir, s3.Link{})
	must(t, err)
	return &history{T: t, dir: dir, to: to}
}

func (h *history) begin() {
	var err error
	h.claim, err = newClaim(h.Context(), h.to, func(head *catalog.Head) error { head.Cluster = "cluster"; return nil })
	must(h.T, err)
}

// publish returns the manifest's name.
func (h *history) publish() string {
	h.now += 1000
	m, name := catalog.Manifest{Cluster: "cluster", Lineage: result.Lineage{Now: h.now}}, catalog.NewManifestName(h.claim.run)
	must(h.T, repository.Add(h.Context(), h.to, name, m))
	_, err := h.claim.updateHolds(h.Context(), func(head *catalog.Head) { head.Backups = append(head.Backups, m.Backup(h.claim.run, name)) })
	must(h.T, err)
	return name
}

func (h *history) backUp() string {
	h.begin()
	return h.publish()
}

func (h *history) copyHead() (putBack func()) {
	path := filepath.Join(h.dir, catalog.HeadName)
	text, err := os.ReadFile(path)
	must(h.T, err)
	return func() { must(h.T, os.WriteFile(path, text, 0o600)) }
}

func (h *history) head() repository.Inventory {
	in, err := h.to.Inventory(h.Context())
	must(h.T, err)
	return in
}

func (h *history) prune() { h.keep(0) }

func (h *history) keep(age time.Duration) {
	r := &backupRun{Job: Job{To: h.to, Keep: &age, Notify: func(string) {}}, claim: h.claim}
	own, _ := h.head().Latest()
	_, err := r.prune(h.Context(), own)
	must(h.T, err)
}

func (h *history) requireListed(want ...string) {
	h.Helper()
	if got := h.head().All(); !slices.EqualFunc(got, want, func(b catalog.Backup, name string) bool { return b.Manifest == name }) {
		h.Fatalf("the backups are %v, want %v", got, want)
	}
}

// supersede makes three backups, puts back the head of the first, and makes a fourth as release cbf88cf3 does.
func (h *history) supersede() []string { return h.supersedeAs(2) }

func (h *history) supersedeAs(run int) []string {
	first, putBack := h.backUp(), h.copyHead()
	second, third := h.backUp(), h.backUp()
	putBack()
	h.claim = &catalogClaim{on: h.to, run: run, id: "old"}
	text, err := catalog.Encode(catalog.Head{Cluster: "cluster", Run: run, RunID: "old", Backups: h.head().Backups[:1]})
	must(h.T, err)
	must(h.T, os.WriteFile(filepath.Join(h.dir, catalog.HeadName), text, 0o600))
	return []string{first, second, third, h.publish()}
}

func TestAHiddenBackupIsNotTakenForTheLatest(t *testing.T) {
	h := newHistory(t)
	want := h.supersede()[3]
	if got, _ := h.head().Latest(); got.Manifest != want {
		t.Errorf("the latest is %s, want %s", got.Manifest, want)
	}
}

func TestBackupsThatAnOldProgramPassedOverAreListed(t *testing.T) {
	h := newHistory(t)
	h.requireListed(h.supersede()...)
}

func TestKeepGoesByTheAgeOfDoubtfulBackups(t *testing.T) {
	for _, run := range []int{2, 3, 4} { // the old program's runs before that have failed
		h := newHistory(t)
		all := append(h.supersedeAs(run), h.backUp())
		h.changeHolds(func(head *catalog.Head) { head.Release(repository.UnknownHolders) })
		h.keep(time.Since(time.Time{}))
		h.requireListed(all...)
		h.prune()
		h.requireListed(all[4])
	}
}

// Its runs 2 and 3 have failed.
func TestBackupsThatAnOldProgramPassedOverAfterFailuresAreListed(t *testing.T) {
	h := newHistory(t)
	h.requireListed(h.supersedeAs(4)...)
}

func TestARunThatWasOvertakenAsItEndedIsNotDoubtful(t *testing.T) {
	h := newHistory(t)
	first := h.backUp()
	h.begin()
	slow, began := h.claim.run, time.UnixMilli(h.now+1)
	h.begin()
	left := catalog.Manifest{Cluster: "cluster", Lineage: result.Lineage{Now: h.now + 2}}
	must(t, repository.Add(t.Context(), h.to, catalog.NewManifestName(slow), left))
	third := h.publish()
	_, err := h.claim.update(t.Context(), func(head *catalog.Head) { head.Backups[1].Began = began })
	must(t, err)
	h.requireListed(first, third)
}

func TestAnOlderCatalogLearnsWhichCopyHasTakenOver(t *testing.T) {
	moved := &catalog.Origin{Copy: "b", Hosts: map[string]string{"storage-0-a": "elsewhere"}}
	for _, c := range []struct {
		manifest catalog.Manifest
		want     catalog.Origin
	}{
		{catalog.Manifest{TookOver: true, Origin: moved}, *moved},
		{catalog.Manifest{TookOver: true}, catalog.Origin{Copy: repository.UnknownCopy}}, // as release 94bc2de8 wrote them
		{catalog.Manifest{}, catalog.Origin{}},
	} {
		h := newHistory(t)
		h.backUp()
		c.manifest.Cluster, c.manifest.Lineage.Now = "cluster", h.now+1
		must(t, repository.Add(t.Context(), h.to, catalog.NewManifestName(2), c.manifest))
		if head := h.head(); head.Copy != c.want.Copy || !maps.Equal(head.Hosts, c.want.Hosts) {
			t.Errorf("the head has the copy %q at %v, want %+v", head.Copy, head.Hosts, c.want)
		}
	}
}

// A run that is killed just before it publishes leaves the same head, so nothing may need a --release.
func TestACatalogFromTheMidstOfARunHidesNoBackup(t *testing.T) {
	h := newHistory(t)
	first := h.backUp()
	h.begin()
	putBack, second := h.copyHead(), h.publish()
	putBack()
	h.requireListed(first, second)
	third := h.backUp()
	h.requireListed(first, second, third)
	h.prune()
	h.requireListed(third)
}

func TestARunThatGaveWayHidesNoBackup(t *testing.T) {
	h := newHistory(t)
	first, putBack := h.backUp(), h.copyHead()
	h.begin()
	slow, began := h.claim.run, h.now+1
	third := h.backUp()
	left := catalog.Manifest{Cluster: "cluster", RunBegan: began, Lineage: result.Lineage{Now: h.now + 1}}
	must(t, repository.Add(t.Context(), h.to, catalog.NewManifestName(slow), left))

	must(t, os.Remove(filepath.Join(h.dir, catalog.HeadName)))
	head, err := h.to.Inventory(t.Context())
	if got, _ := head.Latest(); got.Manifest != third {
		t.Errorf("without a head, the latest is %s, want %s: %v", got.Manifest, third, err)
	}
	putBack()
	h.requireListed(first, third)
}

func TestAnOlderCatalogHidesNoDamagedBackup(t *testing.T) {
	h := newHistory(t)
	first, putBack, second := h.backUp(), h.copyHead(), h.backUp()
	putBack()
	must(t, os.Truncate(filepath.Join(h.dir, second), 10))
	h.requireListed(second, first)
}

func TestAHoldOnAnOlderCatalogCoversLaterBackups(t *testing.T) {
	h := newHistory(t)
	h.backUp()
	putBack := h.copyHead()
	h.backUp()
	putBack()
	must(t, h.to.Hold(t.Context(), "copy"))
	if head := h.head(); !head.Holds("copy", 2) {
		t.Errorf("the holders are %v", head.Holders)
	}
}

func TestKeepSparesBackupsThatMayFillAForgottenGap(t *testing.T) {
	h := newHistory(t)
	first, putBack, second := h.backUp(), h.copyHead(), h.backUp()
	putBack()
	third := h.backUp()
	h.prune()
	h.requireListed(first, second, third)
}

func TestAHolderOutlastsAnOlderCatalog(t *testing.T) {
	h := newHistory(t)
	h.backUp()
	putBack := h.copyHead()
	must(t, h.to.Hold(t.Context(), "attached"))
	putBack()
	h.backUp()
	if head := h.head(); !head.Holds("attached", 1) {
		t.Errorf("the holders are %v", head.Holders)
	}
}

// changeHolds is a run that publishes only such a change.
func (h *history) changeHolds(change func(*catalog.Head)) {
	h.begin()
	_, err := h.claim.updateHolds(h.Context(), change)
	must(h.T, err)
}

func (h *history) holdRecords() []string {
	paths, err := filepath.Glob(filepath.Join(h.dir, catalog.HoldsFolder, "*.json"))
	must(h.T, err)
	return paths
}

func TestAGapOutlastsAnOlderCatalog(t *testing.T) {
	h, gaps := newHistory(t), []catalog.Gap{{Through: 1}}
	h.backUp()
	putBack := h.copyHead()
	h.changeHolds(func(head *catalog.Head) { head.Gaps = gaps })
	h.backUp()
	putBack()
	h.backUp()
	if got := h.head().Gaps; !slices.Equal(got, gaps) || len(h.holdRecords()) != 1 {
		t.Errorf("the gaps are %v, and the records %v", got, h.holdRecords())
	}
}

func TestARecordThatStaysUndoesNoRelease(t *testing.T) {
	h := newHistory(t)
	h.backUp()
	must(t, h.to.Hold(t.Context(), "gone"))
	path := h.holdRecords()[0]
	text, err := os.ReadFile(path)
	must(t, err)
	h.changeHolds(func(head *catalog.Head) { head.Release("gone") })
	must(t, os.WriteFile(path, text, 0o600))
	h.backUp()
	if got := h.head().Holders; len(got)+len(h.holdRecords()) > 0 {
		t.Errorf("the holders are %v, and the records %v", got, h.holdRecords())
	}
}

func TestADamagedRecordMattersOnlyBesideAnOlderCatalog(t *testing.T) {
	for _, isOlder := range []bool{false, true} {
		h := newHistory(t)
		h.backUp()
		putBack := h.copyHead()
		must(t, h.to.Hold(t.Context(), "attached"))
		must(t, os.Truncate(h.holdRecords()[0], 10))
		if isOlder {
			putBack()
		}
		h.backUp()
		if head := h.head(); head.Holds(repository.UnknownHolders, 1) != isOlder {
			t.Errorf("with an older catalog: %t, the holders are %v", isOlder, head.Holders)
		}
	}
}
