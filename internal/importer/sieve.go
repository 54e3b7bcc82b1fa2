package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A laterBackup follows the reading of an earlier one, and says what it knows of that one's samples.
type laterBackup struct {
	*successor
	// asksAllShards says that its --shards takes in all of the earlier backup.
	asksAllShards bool
	// asks says that its query takes in the earlier backup's present series. It has that series' samples
	// between from and to, inclusive, unless they expired before sureFrom, or shardUnknown is set.
	asks, shardUnknown bool
	from, sureFrom, to int64

	// It is read only where its manifest leaves doubt. The two are in the same order, so one pass is enough.
	reader *files.Reader
	key    series.Key
	run    chunk.Samples
	ended  bool
	err    error
}

func (l *laterBackup) beginSeries(key series.Key) {
	if l.asks = l.asked(key); !l.asks {
		return
	}
	q := &l.manifest.Query
	l.from, l.sureFrom = l.wholeFrom()
	l.to, l.shardUnknown = q.End, false
	if q.AfterTime != nil && bytes.Equal(key, q.After) {
		l.from = max(l.from, *q.AfterTime+1)
	}
	gaps := l.gapsAt(key)
	if len(gaps) == 0 && l.asksAllShards {
		return
	}
	if h := l.manifest.History; l.placesSeries() {
		if len(q.Shards) > 0 && !slices.Contains(q.Shards, h.Placement(q.ShardCount).Shard(key)) {
			l.to = series.MinTime - 1
		}
		for _, gap := range gaps {
			if shard := h.Placement(gap.ShardCount).Shard(key); gap.Shard == shard && beginsInside(gap, key) {
				l.to = min(l.to, gap.After.Time)
			} else if gap.Shard == shard {
				l.to = series.MinTime - 1
			}
		}
		return
	}
	// If it has the series, and no shard failed inside that, then the series' shard was there.
	l.seek(series.Cursor{Key: key, Time: series.MinTime})
	l.shardUnknown = l.ended || !bytes.Equal(l.key, key) ||
		slices.ContainsFunc(gaps, func(gap result.MissingShard) bool { return beginsInside(gap, key) })
}

func beginsInside(gap result.MissingShard, key series.Key) bool {
	return gap.After.AfterTime() != nil && bytes.Equal(gap.After.Key, key)
}

// mayCover reports whether it may have asked the cluster for the present series' sample at t.
func (l *laterBackup) mayCover(t int64) bool { return l.asks && l.from <= t && t <= l.to }

// doubtAt says why the lack of a sample that it may cover is no proof of a deletion, if it is none.
func (l *laterBackup) doubtAt(t int64) string {
	switch {
	case l.doubt != "":
		return l.doubt
	case l.shardUnknown:
		return "the later one lacks some shards, and does not say which series lie in them"
	case t < l.sureFrom:
		return "the later one is from a release that did not record whether they had expired"
	}
	return ""
}

// valueOf returns the bits of a sample, if it has that. It must be called in the order of samples.
func (l *laterBackup) valueOf(sample series.Cursor) (bits uint64, has bool) {
	if !l.asks || sample.Time < l.oldest || sample.Time > l.manifest.Query.End {
		return 0, false
	}
	l.seek(sample)
	i, found := slices.BinarySearch(l.run.Times, sample.Time)
	if l.ended || !found || !bytes.Equal(l.key, sample.Key) {
		return 0, false
	}
	return math.Float64bits(l.run.Values[i]), true
}

// lacks reports whether it may have asked for a sample, and has not got it.
func (l *laterBackup) lacks(sample series.Cursor) bool {
	_, has := l.valueOf(sample)
	return !has && l.mayCover(sample.Time)
}

// seek reads up to the first run of samples that does not end before position. A failure ends it, and sets err.
func (l *laterBackup) seek(position series.Cursor) {
	if l.reader == nil && !l.ended {
		l.reader, l.err = l.Open()
		l.ended = l.err != nil
	}
	for !l.ended {
		if n := l.run.Len(); n > 0 && (series.Cursor{Key: l.key, Time: l.run.Times[n-1]}).Covers(position) {
			return
		}
		var err error
		l.key, l.run, err = l.reader.Next()
		if l.ended = err != nil; l.ended && !errors.Is(err, io.EOF) {
			l.err = fmt.Errorf("%s: %w", l.Name, err)
		}
	}
}

// A finding is what the later backups say of one sample.
type finding int

const (
	untouched  finding = iota // none of them asked for it
	covered                   // one decides by its manifest alone
	superseded                // one has it, or has corrected it
	lacking                   // one lacks it, which may or may not be a deletion
	differing                 // one has another value, which may or may not be a correction
	revived                   // one shows it as deleted, and one from after a loss has it again
	editedLate                // one shows it as deleted or replaced, perhaps by an edit from after it began
)

// A sieve takes the samples that later backups have superseded out of one backup.
type sieve struct {
	later []*laterBackup
	// deciders are those of later that may supersede the backup.
	deciders []*laterBackup
	// trustsLater lets a later backup decide even where it is in doubt.
	trustsLater bool
	// ageUnknown says that the backup has no manifest, and may as well be the latest.
	ageUnknown bool
	key        series.Key
	kept       chunk.Samples
	skipped    int64
}

// newSieve returns the sieve for a backup. If that is nil, it lets everything through.
func (j *importJob) newSieve(earlier *backup) *sieve {
	s := &sieve{trustsLater: j.Lost == Skip}
	if earlier == nil {
		return s
	}
	s.ageUnknown = !earlier.hasManifest
	for _, later := range earlier.successors {
		_, all := later.sharesShards(earlier)
		s.later = append(s.later, &laterBackup{successor: later, asksAllShards: all})
	}
	s.deciders = slices.DeleteFunc(slices.Clone(s.later), func(later *laterBackup) bool { return later.cannotDecide })
	return s
}

// before returns a Visitor that shows visit what is left.
func (s *sieve) before(visit files.Visitor) files.Visitor {
	if len(s.later) == 0 {
		return visit
	}
	return func(key series.Key, samples chunk.Samples) error {
		s.kept.Reset()
		err := s.each(key, samples, func(t int64, value float64) {
			if found, _ := s.judge(t, value); found == covered || found == superseded {
				s.skipped++
			} else {
				s.kept.Append(t, value)
			}
		})
		if err != nil || s.kept.Len() == 0 {
			return err
		}
		return visit(key, s.kept)
	}
}

// each makes the samples' series the present one, shows them to visit, and returns any failure to read a later backup.
func (s *sieve) each(key series.Key, samples chunk.Samples, visit func(t int64, value float64)) error {
	if !bytes.Equal(key, s.key) {
		s.key = append(s.key[:0], key...)
		for _, later := range s.later {
			later.beginSeries(key)
		}
	}
	for i, t := range samples.Times {
		visit(t, samples.Values[i])
	}
	for _, later := range s.later {
		if later.err != nil {
			return later.err
		}
	}
	return nil
}

// judge returns what the later backups say of the present series' sample at t, and which of them does.
func (s *sieve) judge(t int64, value float64) (finding, *laterBackup) {
	for _, later := range s.deciders {
		if later.mayCover(t) && (s.trustsLater || later.doubtAt(t) == "") {
			return covered, later
		}
	}
	if found, later := s.compareWith(s.deciders, t, value); found != untouched {
		return found, later
	}
	// Any of the others may be the latest, so a copy in one shows nothing about what another lacks or has changed.
	for i, later := range s.later {
		if found, _ := s.compareWith(s.later[i:i+1], t, value); found == lacking || found == differing {
			return found, later
		}
	}
	return untouched, nil
}

// compareWith is judge by the content of some later backups.
func (s *sieve) compareWith(some []*laterBackup, t int64, value float64) (finding, *laterBackup) {
	sample, bits := series.Cursor{Key: s.key, Time: t}, math.Float64bits(value)
	among := some
	if s.ageUnknown { // only what is restored in the end can stand in for it
		for i, later := range some {
			if later.mayCover(t) {
				among = some[i:]
			}
		}
	}
	first, firstBits := holder(slices.All(among), sample)
	if first == nil {
		if i := slices.IndexFunc(among, func(later *laterBackup) bool { return later.mayCover(t) }); i >= 0 {
			return lacking, among[i]
		}
		return untouched, nil
	}
	if firstBits != bits && first.doubt != "" && (first.cannotDecide || !s.trustsLater) {
		// A value that has changed again since then was corrected or restored.
		if _, lastBits := holder(slices.Backward(some), sample); lastBits == firstBits {
			return differing, first
		}
	}
	return superseded, first
}

// holder returns the first of some later backups that has a sample, and the bits of its value there.
func holder(among iter.Seq2[int, *laterBackup], sample series.Cursor) (*laterBackup, uint64) {
	for _, later := range among {
		if bits, has := later.valueOf(sample); has {
			return later, bits
		}
	}
	return nil, 0
}

func (s *sieve) close() {
	for _, later := range s.later {
		if later.reader != nil {
			later.reader.Close()
		}
	}
}
