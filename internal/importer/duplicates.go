package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A resolver takes samples in the spool's order, and leaves one for each series and time.
type resolver struct {
	*importJob
	visit   files.Visitor
	skipped Skipped

	key series.Key
	// table is the first table that gives the series, or nil if only exports do.
	table *origin
	// unnamed is the first of the series' tables that has a lostName.
	unnamed *origin
	// file is the index in origins of the last sample's file.
	file int64
	out  chunk.Samples
	last mapping.Sample // the last sample in out, with its line
	hour repeatedHour

	clock    zoneClock
	midnight midnightWatch
}

// newResolver returns a resolver that shows the spool's samples to visit.
func (j *importJob) newResolver(visit files.Visitor) *resolver {
	return &resolver{
		importJob: j, visit: visit,
		clock:    zoneClock{zone: j.Mapping.Zone},
		midnight: midnightWatch{Options: &j.Mapping, origins: j.origins, files: make(map[int64]*dateCounts)},
		hour:     repeatedHour{open: make(map[int64]bool), before: make(map[int64]mapping.Sample)},
	}
}

// run goes through the spool, and counts the samples that it leaves out.
func (r *resolver) run(ctx context.Context) (Skipped, error) {
	if err := r.spool.each(ctx, r.add); err != nil {
		return r.skipped, err
	}
	err := r.endSeries()
	return r.skipped, cmp.Or(err, r.midnight.check())
}

func (r *resolver) add(key series.Key, samples []mapping.Sample) error {
	if !bytes.Equal(key, r.key) {
		if err := r.endSeries(); err != nil {
			return err
		}
		r.key, r.table, r.unnamed, r.file = append(r.key[:0], key...), nil, nil, -1
	}
	for _, s := range samples {
		if file := fileOf(s.Line); file != r.file {
			r.file = file
			if err := r.noteOrigin(&r.origins[file]); err != nil {
				return err
			}
		}
		if r.hour.endsBefore(s) {
			if err := r.settleHour(); err != nil {
				return err
			}
		}
		if s.Kind == mapping.Repeated || len(r.hour.samples) > 0 {
			r.hour.add(s, &r.Mapping)
		} else if err := r.keep(s); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) keep(s mapping.Sample) error {
	if r.out.Len() > 0 && !sameFile(s.Line, r.last.Line) {
		r.hour.before[fileOf(r.last.Line)], r.hour.before[fileOf(s.Line)] = r.last, s
	}
	if s.IsLocal() {
		if err := r.spellBack(s); err != nil {
			return err
		}
	}
	switch {
	case s.Absent:
		r.skipped.Absent++
	case r.out.Len() == 0 || s.Time != r.last.Time:
		if r.origins[s.Line>>lineBits].hasClocks {
			r.midnight.add(s)
		}
		if r.out.Len() == chunk.MaxSamples {
			if err := r.flush(); err != nil {
				return err
			}
		}
		r.out.Append(s.Time, s.Value)
		r.last = s
	default:
		return r.keepOne(s)
	}
	return nil
}

// keepOne is for a sample with the time of the last one.
func (r *resolver) keepOne(s mapping.Sample) error {
	if s.IsLocal() && r.last.IsLocal() && sameFile(s.Line, r.last.Line) && !r.Mapping.PicksDuplicates() {
		if err := r.checkCollision(r.last, s); err != nil {
			return err
		}
	}
	switch {
	case math.Float64bits(s.Value) == math.Float64bits(r.last.Value) || r.Mapping.Duplicates == mapping.First:
		r.skipped.Duplicates++
	case r.Mapping.Duplicates == mapping.Last:
		r.skipped.Duplicates++
		r.out.Values[r.out.Len()-1], r.last = s.Value, s
	default:
		return r.clash(r.last, s)
	}
	return nil
}

// noteOrigin records the table that gives the present series. It fails if another gave it too, and differs in something that is left out.
func (r *resolver) noteOrigin(file *origin) error {
	switch {
	case !file.isTable:
		return nil
	case r.table == nil:
		r.table = file
	case file.title != r.table.title:
		return askAboutTitles(r.key, r.table, file)
	}
	switch {
	case file.lostName.Name == "":
	case r.unnamed == nil:
		r.unnamed = file
	case file.lostName.Name != r.unnamed.lostName.Name:
		return askAboutLostNames(r.key, r.unnamed, file)
	}
	return nil
}

func (r *resolver) clash(a, b mapping.Sample) error {
	when := time.UnixMilli(a.Time).UTC()
	q := &mapping.Question{
		Reason: fmt.Sprintf("%s give %v two values at %s, %v and %v", r.origins.pair(a.Line, b.Line), r.key, when.Format(time.RFC3339Nano), a.Value, b.Value),
		Hint:   "If a column tells the rows apart, name it with --label-column or as a second --time-column.",
	}
	if r.Mapping.Zone == nil && mayBeRepeated(when) {
		q.Hint = "If these are local times and the clocks went back, name the zone as in --tz Europe/Oslo."
	}
	if b.IsLocal() && r.clock.endsRepeatedHour(b.Time) && !r.Mapping.IntervalEnd {
		q.Choices = []mapping.Choice{intervalEnd}
	}
	q.Choices = slices.Concat(q.Choices, r.tables.asLabels, []mapping.Choice{
		{Meaning: "of two values for one time, the last", Flags: []string{"--duplicates", mapping.Last}},
		{Meaning: "of two values for one time, the first", Flags: []string{"--duplicates", mapping.First}},
	})
	return q
}

// mayBeRepeated reports whether the clocks of Europe, North America or Australia go back near a local time.
func mayBeRepeated(t time.Time) bool {
	lastOfOctober := t.Month() == time.October && t.Day() > 24
	firstOfMonth := (t.Month() == time.November || t.Month() == time.April) && t.Day() <= 7
	return t.Weekday() == time.Sunday && t.Hour() <= 3 && (lastOfOctober || firstOfMonth)
}

func (r *resolver) endSeries() error {
	if len(r.hour.samples) > 0 {
		if err := r.settleHour(); err != nil {
			return err
		}
	}
	clear(r.hour.before)
	r.clock.hasChange = false
	r.midnight.endDate(noLine)
	return r.flush()
}

func (r *resolver) flush() error {
	if r.out.Len() == 0 {
		return nil
	}
	defer r.out.Reset()
	return r.visit(r.key, r.out)
}
