package restore

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A run has left a manifest. The head lists it or not, and began is 0 if the manifest does not record that.
type run struct {
	number          int
	began, finished int64
	isListed        bool
}

// repositoryOf returns a repository with the manifests of some runs, and their names. It has a head unless that would list none.
func repositoryOf(ctx context.Context, dir string, runs []run) (_ *repository.Repository, names []string, _ error) {
	to, err := repository.Open(ctx, dir, s3.Link{})
	head := catalog.Head{Cluster: "cluster"}
	for _, r := range runs {
		m := catalog.Manifest{Cluster: "cluster", RunBegan: r.began, Lineage: result.Lineage{Now: r.finished}}
		b := m.Backup(r.number, catalog.NewManifestName(r.number))
		err, names = cmp.Or(err, repository.Add(ctx, to, b.Manifest, m)), append(names, b.Name())
		if r.isListed {
			head.Run, head.Backups = r.number, append(head.Backups, b)
		}
	}
	if err == nil && head.Run > 0 {
		_, err = to.UpdateAsStored(ctx, func(stored *catalog.Head) error { *stored = head; return nil })
	}
	return to, names, err
}

func TestWhichBackupARestoreTakes(t *testing.T) {
	first := run{1, 0, 10, true}
	// An older head was put back. Then release cbf88cf3 went on from it, at once or after two runs that failed.
	superseded := []run{first, {2, 0, 20, false}, {3, 0, 30, false}, {2, 0, 40, true}}
	afterFailures := []run{first, {2, 0, 20, false}, {3, 0, 30, false}, {4, 0, 40, true}}
	for name, c := range map[string]struct {
		runs   []run
		asOf   int64
		backup string
		// want has the index of the run that is taken, or those of the runs between which the restore asks.
		want []int
	}{
		"an older head catches up":              {runs: []run{first, {2, 0, 20, false}, {3, 0, 30, false}}, want: []int{2}},
		"doubtful ones are earlier":             {runs: afterFailures, want: []int{3}},
		"doubtful ones are after --as-of":       {runs: afterFailures, asOf: 15, want: []int{0}},
		"a doubtful one is within --as-of":      {runs: afterFailures, asOf: 25, want: []int{0, 1}},
		"numbers and times disagree":            {runs: superseded, want: []int{3, 1, 2}},
		"a wrong clock has hidden one":          {runs: []run{first, {2, 0, 5, false}}, want: []int{0, 1}},
		"a run may have given way":              {runs: []run{first, {2, 0, 31, false}, {3, 0, 30, true}}, want: []int{2, 1}},
		"so it may beside an older head":        {runs: []run{first, {2, 0, 31, false}, {3, 0, 30, false}}, want: []int{1, 2}},
		"so it may without a head":              {runs: []run{{2, 0, 31, false}, {3, 0, 30, false}}, want: []int{0, 1}},
		"a run is known to have given way":      {runs: []run{first, {2, 15, 31, false}, {3, 0, 30, true}}, want: []int{2}},
		"a number that only one backup has":     {runs: superseded, backup: "3", want: []int{2}},
		"a number that two backups have":        {runs: superseded, backup: "2", want: []int{1, 3}},
		"without a head, the order is in doubt": {runs: []run{{1, 0, 10, false}, {2, 0, 20, false}, {2, 0, 40, false}}, want: []int{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			from, names, err := repositoryOf(t.Context(), t.TempDir(), c.runs)
			if err != nil {
				t.Fatal(err)
			}
			choose := func(backup string) (catalog.Backup, error) {
				r := &restoreRun{Job: Job{From: from, AsOf: cmp.Or(c.asOf, series.MaxTime), Backup: backup, Notify: func(string) {}}}
				return r.choose(t.Context())
			}
			got, err := choose(c.backup)
			if len(c.want) == 1 && (err != nil || got.Name() != names[c.want[0]]) {
				t.Fatalf("got %s and %v, want %s", got.Name(), err, names[c.want[0]])
			}
			if asked := strings.Count(fmt.Sprint(err), "--backup "); len(c.want) > 1 && asked != len(c.want) {
				t.Fatalf("got %s and %v, want a question between %d", got.Name(), err, len(c.want))
			}
			for _, i := range c.want {
				if len(c.want) > 1 && !strings.Contains(err.Error(), names[i]) {
					t.Errorf("%q does not offer %s", err, names[i])
				}
				if got, err := choose(names[i]); err != nil || got.Name() != names[i] {
					t.Errorf("--backup %s gives %s and %v", names[i], got.Name(), err)
				}
			}
		})
	}
}
