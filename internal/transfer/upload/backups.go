package upload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A backup is a verified export of raw samples, whose manifest says which cluster it shows, and when.
//
// Where backups of one cluster overlap, the one that began last decides. That goes for its samples,
// and also for the lack of one, wherever it can have missed nothing: within its selectors, keys
// and times, less its missing shards and the time that had expired. So a restore brings back
// neither a value that was replaced nor one that was deleted. But across a loss of data, only its samples decide.
type backup struct {
	files.Input
	manifest *files.Manifest
	filter   selector.Filter
	// oldest is the time of its oldest sample, or series.MaxTime.
	oldest int64
	// lineage is the latest that its manifest, or that of an earlier backup, names.
	lineage int64
	// lossBefore has the later backups before which the cluster may have lost data, and the sign of that.
	lossBefore map[*backup]string
}

// newBackup returns nil if the export is none.
func newBackup(in files.Input, m *files.Manifest, oldest int64) (*backup, error) {
	if m == nil || m.Cluster == "" || m.Began.IsZero() || m.Query.Step != 0 || m.Query.PromQL != "" {
		return nil, nil
	}
	b := &backup{Input: in, manifest: m, oldest: oldest, lossBefore: make(map[*backup]string)}
	selectors, err := selector.Parse(m.Query.Match...)
	if err == nil {
		b.filter, err = selector.Compile(selectors)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: its manifest: %w", in.Name, err)
	}
	return b, nil
}

func (b *backup) began() int64 { return cmp.Or(b.manifest.BeganMillis, b.manifest.Began.UnixMilli()) }

func (b *backup) compareAge(other *backup) int {
	return cmp.Or(cmp.Compare(b.began(), other.began()), b.manifest.Finished.Compare(other.manifest.Finished))
}

// supersedes reports whether b is a later view of some of earlier's time.
func (b *backup) supersedes(earlier *backup) bool {
	m, other := b.manifest, earlier.manifest
	isLater := b.compareAge(earlier) > 0
	return m.Cluster == other.Cluster && isLater && m.Query.Start <= other.Query.End && earlier.oldest <= m.Query.End
}

// wholeFrom returns the time from which b lost nothing to retention.
func (b *backup) wholeFrom() int64 {
	m := b.manifest
	switch {
	case m.WholeFrom != nil:
		return *m.WholeFrom
	case m.Query.Start > 0: // such an export fails if any of its time has expired
		return m.Query.Start
	}
	// The manifests of earlier releases name no cutoff. It lay at or before the oldest sample,
	// and moved on by a day at each midnight that passed. It does so a little late, hence one more.
	const day = 24 * 60 * 60 * 1000
	return b.oldest + (m.Finished.UnixMilli()/day-b.began()/day+1)*day
}

// asked reports whether b's query took in any of the series.
func (b *backup) asked(key series.Key) bool {
	q := &b.manifest.Query
	inKeys := !series.After(q.After, q.AfterTime).Covers(series.After(key, nil)) &&
		(len(q.Through) == 0 || bytes.Compare(key, q.Through) <= 0)
	return inKeys && b.filter.Matches(key)
}

// mayLack reports whether the series may lie in a shard that b lacks. Only a cluster knows a series' shard.
func (b *backup) mayLack(key series.Key) bool {
	return len(b.manifest.Query.Shards) > 0 ||
		slices.ContainsFunc(b.manifest.Trailer.Missing, func(gap result.MissingShard) bool {
			return !gap.After.Covers(series.After(key, nil)) &&
				(len(gap.Through) == 0 || bytes.Compare(key, gap.Through) <= 0)
		})
}

// A laterBackup follows the reading of an earlier one, and says which of its samples are superseded.
type laterBackup struct {
	*backup
	// afterLoss says that a sample which it lacks may have been lost, and not deleted.
	afterLoss bool
	// asks says that its query takes in the earlier backup's present series. It has all
	// of that series' samples between from and to, inclusive.
	asks     bool
	from, to int64

	// It is read only where its manifest leaves doubt. The two are in the same order, so one pass is enough.
	reader *files.Reader
	key    series.Key
	times  []int64
	ended  bool
}

func (l *laterBackup) beginSeries(key series.Key) error {
	if l.asks = l.asked(key); !l.asks {
		return nil
	}
	q := &l.manifest.Query
	l.from, l.to = l.wholeFrom(), q.End
	if q.AfterTime != nil && bytes.Equal(key, q.After) {
		l.from = max(l.from, *q.AfterTime+1)
	}
	if !l.mayLack(key) {
		return nil
	}
	// If it has the series, and no shard failed inside that, then the series' shard was there.
	err := l.seek(series.Cursor{Key: key, Time: series.MinTime})
	beginsInside := func(gap result.MissingShard) bool {
		return gap.After.AfterTime() != nil && bytes.Equal(gap.After.Key, key)
	}
	if l.ended || !bytes.Equal(l.key, key) || slices.ContainsFunc(l.manifest.Trailer.Missing, beginsInside) {
		l.from, l.to = series.MaxTime, series.MinTime
	}
	return err
}

// covers reports whether it would have the present series' sample at t, if the cluster had had one.
func (l *laterBackup) covers(t int64) bool { return l.asks && l.from <= t && t <= l.to }

// has must be called in the order of samples.
func (l *laterBackup) has(sample series.Cursor) (bool, error) {
	if !l.asks || sample.Time < l.oldest || sample.Time > l.manifest.Query.End {
		return false, nil
	}
	if err := l.seek(sample); err != nil || l.ended {
		return false, err
	}
	_, found := slices.BinarySearch(l.times, sample.Time)
	return found && bytes.Equal(l.key, sample.Key), nil
}

// seek reads up to the first run of samples that does not end before position.
func (l *laterBackup) seek(position series.Cursor) (err error) {
	if l.reader == nil {
		if l.reader, err = l.Open(); err != nil {
			return err
		}
	}
	for !l.ended {
		if n := len(l.times); n > 0 && (series.Cursor{Key: l.key, Time: l.times[n-1]}).Covers(position) {
			return nil
		}
		var run chunk.Samples
		l.key, run, err = l.reader.Next()
		if l.times, l.ended = run.Times, errors.Is(err, io.EOF); err != nil && !l.ended {
			return fmt.Errorf("%s: %w", l.Name, err)
		}
	}
	return nil
}

// A sieve takes the samples that later backups have superseded out of one backup.
type sieve struct {
	later   []*laterBackup
	key     series.Key
	kept    chunk.Samples
	skipped int64
	// onLost, if set, is told of each sample that is kept although a backup from after a loss lacks it.
	onLost func(sample series.Cursor, later *backup) error
}

// newSieve returns the sieve for one of all backups. If that is nil, it lets everything through.
func newSieve(earlier *backup, all []*backup) *sieve {
	s := new(sieve)
	for _, b := range all {
		if earlier != nil && b.supersedes(earlier) {
			s.later = append(s.later, &laterBackup{backup: b, afterLoss: earlier.lossBefore[b] != ""})
		}
	}
	return s
}

// before returns a Visitor that shows visit what is left.
func (s *sieve) before(visit files.Visitor) files.Visitor {
	if len(s.later) == 0 {
		return visit
	}
	return func(key series.Key, samples chunk.Samples) error {
		if err := s.sift(key, samples); err != nil || s.kept.Len() == 0 {
			return err
		}
		return visit(key, s.kept)
	}
}

func (s *sieve) sift(key series.Key, samples chunk.Samples) error {
	if !bytes.Equal(key, s.key) {
		s.key = append(s.key[:0], key...)
		for _, later := range s.later {
			if err := later.beginSeries(key); err != nil {
				return err
			}
		}
	}
	s.kept.Reset()
	for i, t := range samples.Times {
		if superseded, err := s.isSuperseded(t); err != nil {
			return err
		} else if superseded {
			s.skipped++
		} else {
			s.kept.Append(t, samples.Values[i])
		}
	}
	return nil
}

func (s *sieve) isSuperseded(t int64) (bool, error) {
	if slices.ContainsFunc(s.later, func(later *laterBackup) bool { return later.covers(t) && !later.afterLoss }) {
		return true, nil
	}
	sample := series.Cursor{Key: s.key, Time: t}
	for _, later := range s.later {
		if has, err := later.has(sample); has || err != nil {
			return has, err
		}
	}
	for _, later := range s.later {
		if s.onLost != nil && later.covers(t) {
			return false, s.onLost(sample, later.backup)
		}
	}
	return false, nil
}

func (s *sieve) close() {
	for _, later := range s.later {
		if later.reader != nil {
			later.reader.Close()
		}
	}
}
