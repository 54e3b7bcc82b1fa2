package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

// Derived is what a job makes from its export, once that is published or found fresh.
type Derived struct {
	// Table and SeriesOut are local paths, or s3://BUCKET/PREFIX. Either may be empty.
	Table, SeriesOut string
	// Date and Period are those of a lake.Night, if the job has a day, a month or a year.
	Date, Period string
	Lake         *lake.Lake
}

func (d Derived) isWanted() bool { return d.Table != "" || d.SeriesOut != "" }

// checkDerived is a part of Job.Check.
func (j Job) checkDerived() error {
	d := j.Derived
	switch {
	case !d.isWanted():
		return nil
	case j.Format != "parquet":
		return errors.New("--table and --series-out go with a folder of parquet, which --out must name")
	case j.Query.After.AfterTime() != nil:
		return errors.New("--table and --series-out take whole series, and so no --after-time")
	case d.Table == "":
	case d.Date == "" || len(j.Query.After.Key) > 0 || len(j.Query.Through) > 0:
		return errors.New("--table holds whole days, months or years, so it needs --day, --month or --year, and takes no --plan or range of keys")
	case j.Query.AllowPartial:
		return errors.New("--table takes no --allow-partial or --allow-unconfirmed, since the table's readers would not learn what is missing")
	case slices.ContainsFunc(j.LabelColumns, func(label string) bool { return strings.EqualFold(label, lake.NightColumn) }):
		return fmt.Errorf("--table has a column %q of its own, so that label cannot be among --label-columns", lake.NightColumn)
	}
	paths := [][2]string{{"--out", j.Out}, {"--table", d.Table}, {"--series-out", d.SeriesOut}}
	for i, a := range paths {
		for _, b := range paths[:i] {
			if a[1] != "" && b[1] != "" && overlap(a[1], b[1]) {
				return fmt.Errorf("%s and %s must lie apart, or the readers of one would read the other's files", a[0], b[0])
			}
		}
	}
	return nil
}

// overlap reports whether one of two folders holds the other, or is the other.
func overlap(a, b string) bool {
	prefix := func(path string) string {
		if !s3.IsURL(path) {
			if target, err := ospath.Target(path); err == nil { // or else the job will say what is wrong with it
				path = target
			}
		}
		return strings.TrimSuffix(path, "/") + "/"
	}
	a, b = prefix(a), prefix(b)
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

func (j Job) night() lake.Night {
	return lake.Night{
		Out: j.Out, Date: j.Derived.Date, Period: j.Derived.Period, Table: j.Derived.Table, SeriesOut: j.Derived.SeriesOut,
		Asked:     &files.Manifest{Query: describe(j.Query), DateZone: j.DateZone, LabelColumns: j.LabelColumns},
		IfChanged: j.IfChanged, Overwrite: j.Overwrite, MayEmpty: !j.Minimum.IsZero(), Notify: j.Notify, IsFresh: j.isFresh,
	}
}

func (j Job) isFresh(ctx context.Context, m *files.Manifest) (bool, error) {
	isStale, err := IsStale(ctx, j.Client, m)
	if errors.Is(err, ErrExpired) {
		return false, nil
	}
	return !isStale, err
}

// upgradeTables comes after all of a command's days, which should not wait for it.
func (j Job) upgradeTables(ctx context.Context) error {
	if j.Derived.Table == "" || ctx.Err() != nil {
		return nil
	}
	if err := j.Derived.Lake.Upgrade(ctx, j.withDefaults().night()); err != nil {
		return publishingError{err}
	}
	return nil
}

// withDerived calls export, and then brings what is derived up to date. It finds most obstacles before the work.
func (j Job) withDerived(ctx context.Context, export func(Job) error) error {
	d := j.Derived
	if !d.isWanted() {
		return export(j)
	}
	night := j.night()
	for _, path := range []string{d.Table, d.SeriesOut} {
		if path != "" {
			if err := j.checkNotNested(ctx, path); err != nil {
				return err
			}
		}
	}
	if err := d.Lake.Check(ctx, night); err != nil {
		return err
	}
	if j.InCluster && d.SeriesOut != "" {
		draft, err := d.Lake.NewDraft(ctx, night)
		if err != nil {
			return err
		}
		defer draft.Close()
		j.draft, night.Draft = draft, draft
	}
	if err := export(j); err != nil {
		return err
	}
	if err := d.Lake.Update(ctx, night); err != nil {
		return publishingError{fmt.Errorf("%s is published, but %w; the next run goes on from there", j.Out, err)}
	}
	return nil
}
