package lake

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// NightColumn has each row's Night.Date, and partitions a table.
// Iceberg's own day(timestamp) would not do: a local day spans two of UTC.
const NightColumn = "night"

// A table is an Iceberg table in which each night is one partition, with one manifest.
//
// An attempt at a night reads the table's version, then the export, and commits only if that night has had no commit
// since. So a night never goes back to an older export of one folder, and no clock is needed to tell which files are garbage.
// Among several folders, checkIsNotOlder decides.
type table struct {
	*catalog
	rows rows
	// tidied is the newest version whose garbage this process has removed.
	tidied atomic.Int64
	// isSwept says that this process has looked into every night's folder, as it does after its first attempt.
	isSwept atomic.Bool
}

func (t *table) check(ctx context.Context, night Night) error {
	v, err := t.current(ctx)
	if err != nil {
		return err
	}
	if err := t.checkTakes(v, night); err != nil || v.number == 0 || night.Overwrite || !night.Asked.Query.HasSteps() {
		return err
	}
	newest, err := t.readNight(ctx, v.nights[slices.Max(slices.Collect(maps.Keys(v.nights)))])
	if isDamage(err) { // which is for that night's job to mend
		return nil
	} else if err == nil && newest.export.Query.Lookback != night.Asked.Query.Lookback {
		err = fault.New(fault.BadRequest, "%v was made with another look-back; give the same --lookback, choose another path, or add --overwrite", t.at)
	}
	return err
}

// checkTakes refuses other columns even with Overwrite. A new one would be null in the earlier nights,
// and a filter on it would pass over them in silence.
func (t *table) checkTakes(v *version, night Night) error {
	if v.number == 0 {
		return nil
	}
	if wanted := t.rows.columns(night.Asked.LabelColumns); !slices.Equal(v.Columns(), fields(wanted)) {
		var has []string
		for _, column := range v.Columns() {
			has = append(has, column.Name)
		}
		return fault.New(fault.BadRequest, "the table %v has the columns %s, and this export would give it %s; "+
			"give the same --label-columns, or begin a new table", t.at, strings.Join(has, ","), strings.Join(wanted, ","))
	}
	if was, now := cmp.Or(v.Properties[periodProperty], "day"), cmp.Or(night.Period, "day"); was != now {
		return fault.New(fault.BadRequest, "the table %v has a partition for each %s, whose rows an export of a %s would overlap; "+
			"use --%[2]s, or begin a new table", t.at, was, now)
	}
	return night.checkSameJob(t.at, v.Properties[jobProperty])
}

// periodProperty is set on a table whose partitions are months or years. Night.Date is then the first day of each.
const periodProperty = "sluice.period"

// newMetadata describes the table before its first snapshot.
func (t *table) newMetadata(export *files.Manifest, period string) iceberg.Metadata {
	m := iceberg.NewMetadata(t.at.String(), fields(t.rows.columns(export.LabelColumns)), NightColumn)
	m.Properties = map[string]string{
		keepProperty: strconv.FormatInt(DefaultKeep.Milliseconds(), 10),
		// The bounds of time are the night's, so no engine may take them for its first and last sample.
		"write.metadata.metrics.default": "counts",
		// Iceberg's vectorized reader for Spark lacks the delta and split encodings.
		"read.parquet.vectorization.enabled": "false",
	}
	if period != "" {
		m.Properties[periodProperty] = period
	}
	return m
}

func (t *table) update(ctx context.Context, night Night, from folder) error {
	// The table's own files may be sounder than the export's. If they fail, the export's are copied.
	if err := t.upgradeNight(ctx, night); fault.Is(err, fault.Unavailable) {
		return err
	}
	var last *commitAttempt
	var failure error
	for range contests {
		v, err := t.change(ctx, expire)
		if err != nil {
			return err
		}
		s, err := night.loadSource(ctx, from)
		if err != nil {
			return err
		}
		switch isHeld, err := t.holdsWhole(ctx, v, night.Date, s.digest); {
		case err != nil:
			return err
		case isHeld:
			return t.tidyUp(ctx, v, night, last)
		case failure != nil && last.source.digest == s.digest && !v.hasOvertaken(last.origin):
			return failure // which was no other job's doing
		}
		last = t.newAttempt(v, night, s)
		failure = last.run(ctx)
	}
	return errRestless(t.at)
}

// holdsWhole reports whether the night is that of the export with the digest, and still has its files.
func (t *table) holdsWhole(ctx context.Context, v *version, date, digest string) (bool, error) {
	if !v.holds(date, digest) {
		return false, nil
	}
	_, err := t.checkNight(ctx, v, date)
	if isDamage(err) {
		return false, nil
	}
	return true, err
}

// expire is the edit that commits only what version.next has done.
func expire(current, next *version) (bool, error) {
	isSame := len(next.Snapshots) == len(current.Snapshots) && next.Properties[keepProperty] == current.Properties[keepProperty]
	return current.number > 0 && !isSame, nil
}
