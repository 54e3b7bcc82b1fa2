package upload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The values of Config.Duplicates and Config.RepeatedHour.
const (
	Fail  = "fail"
	First = "first"
	Last  = "last"
)

// A resolver takes samples in the spool's order, and leaves one for each series and time.
type resolver struct {
	*Config
	origins origins
	visit   files.Visitor
	skipped Skipped

	key  series.Key
	out  chunk.Samples
	last mapping.Sample // the last sample in out, with its line
	hour repeatedHour

	midnight midnightWatch
}

// resolve shows the spool's samples to visit, and counts those that it leaves out.
func (j *importJob) resolve(ctx context.Context, visit files.Visitor) (Skipped, error) {
	r := &resolver{Config: &j.Config, origins: j.origins, visit: visit}
	r.midnight = midnightWatch{origins: j.origins, files: make(map[int64]*dateCounts)}
	r.hour = repeatedHour{open: make(map[int64]bool), before: make(map[int64]mapping.Sample)}
	if err := j.spool.each(ctx, r.add); err != nil {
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
		r.key = append(r.key[:0], key...)
	}
	for _, s := range samples {
		if r.hour.endsBefore(s) {
			if err := r.settleHour(); err != nil {
				return err
			}
		}
		if s.Repeated || len(r.hour.samples) > 0 {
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
	switch {
	case s.Absent:
		r.skipped.Absent++
	case r.out.Len() == 0 || s.Time != r.last.Time:
		if r.Mapping.DayStart == nil && r.origins[s.Line>>lineBits].hasClocks {
			r.midnight.add(s)
		}
		if r.out.Len() == chunk.MaxSamples {
			if err := r.flush(); err != nil {
				return err
			}
		}
		r.out.Append(s.Time, s.Value)
		r.last = s
	case math.Float64bits(s.Value) == math.Float64bits(r.last.Value) || r.Duplicates == First:
		r.skipped.Duplicates++
	case r.Duplicates == Last:
		r.skipped.Duplicates++
		r.out.Values[r.out.Len()-1], r.last = s.Value, s
	default:
		return r.clash(r.last, s)
	}
	return nil
}

func (r *resolver) clash(a, b mapping.Sample) error {
	when := time.UnixMilli(a.Time).UTC()
	advice := "if a column tells them apart, name it with --label-column or as a second --time-column"
	if r.Mapping.Zone == nil && mayBeRepeated(when) {
		advice = "if these are local times and the clocks went back, name the zone as in --tz Europe/Oslo"
	}
	if zone := r.Mapping.Zone; zone != nil && !r.Mapping.IntervalEnd {
		if change, _ := when.In(zone).ZoneBounds(); when.Sub(change) == time.Hour {
			advice = "the clocks have just gone back, so if times mark the end of an interval, add --interval-end"
		}
	}
	return fmt.Errorf("%s give %v two values at %s, %v and %v; %s, "+
		"or keep one with --duplicates first or --duplicates last",
		r.origins.pair(a.Line, b.Line), r.key, when.Format(time.RFC3339Nano), a.Value, b.Value, advice)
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
