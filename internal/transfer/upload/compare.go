package upload

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// These bound what one query compares. The bytes keep its selectors within a server's limit.
const batchSeries, batchSamples, batchBytes = 1 << 14, 1 << 20, 128 << 10

// A comparison finds what the cluster holds against the spool's samples, for some series at a time:
// another value, a sample of one of the series' kin, or one that speaks for a mapping.Rival.
type comparison struct {
	*importJob
	batch     []*comparedSeries
	samples   int
	selection selection
	doubled   doubling
	// overlaps says that some kin has a sample at one of the input's times.
	overlaps bool
}

// A comparedSeries is some samples of the input, and what the cluster has at their times.
type comparedSeries struct {
	key     series.Key
	labels  map[string]string
	samples chunk.Samples
	// found has an entry for each sample.
	found []holders
	kin   series.Key
	// hasOtherKin says that kin is only the last of several.
	hasOtherKin bool
	// isSaved says that the cluster has the series itself, around these times.
	isSaved bool
}

// holders says which saved series have a sample at some time.
type holders uint8

const (
	inOwnSeries holders = 1 << iota
	inKin
)

// checkAgainstCluster fails if the cluster would refuse some of the tables' samples, or count them twice.
func (j *importJob) checkAgainstCluster(ctx context.Context) error {
	if !j.roles.MakesKeys() || j.Replace && j.NewSeries && j.roles.Rivals() == nil {
		return nil
	}
	c := &comparison{importJob: j}
	_, err := j.resolve(ctx, func(key series.Key, samples chunk.Samples) error { return c.add(ctx, key, samples) })
	if err == nil {
		err = c.compare(ctx)
	}
	switch {
	case fault.Is(err, fault.Unauthorized):
		return j.checkUnseen()
	case err == nil && c.doubled.first != nil:
		return c.askAboutKin()
	}
	return err
}

// checkUnseen is for a token that may not read. That will do unless the table may well correct other series.
func (j *importJob) checkUnseen() error {
	for _, rival := range j.roles.Rivals() {
		if j.Replace && rival.Overwrites {
			return fmt.Errorf("%w (or it may be so, and the token may not read)", rival.Question())
		}
	}
	unknown := j.roles.Unknown()
	isUnsure := j.Replace && (unknown != nil || j.roles.CountsColumns()) || slices.ContainsFunc(unknown, j.roles.LooksLikeStatus)
	if !isUnsure || j.NewSeries {
		j.Note("the token may not read, so the table is not compared with what the cluster holds")
		return nil
	}
	return &mapping.Question{
		Reason: "the table may correct series with other labels, and the token may not read to find out; " +
			"use one that may, or name the labels with --label-column",
		Choices: []mapping.Choice{asNewSeries()},
	}
}

func (c *comparison) add(ctx context.Context, key series.Key, samples chunk.Samples) error {
	if len(c.batch) == 0 || !bytes.Equal(key, c.batch[len(c.batch)-1].key) {
		s := &comparedSeries{key: bytes.Clone(key), labels: key.Map()}
		c.batch = append(c.batch, s)
		c.selection.add(s.labels)
	}
	s := c.batch[len(c.batch)-1]
	s.samples.Times, s.samples.Values = append(s.samples.Times, samples.Times...), append(s.samples.Values, samples.Values...)
	s.found = append(s.found, make([]holders, samples.Len())...)
	if c.samples += samples.Len(); c.samples < batchSamples && len(c.batch) < batchSeries && c.selection.bytes < batchBytes {
		return nil
	}
	return c.compare(ctx)
}

// compare asks the cluster about the batch, and empties that.
func (c *comparison) compare(ctx context.Context) error {
	if len(c.batch) == 0 {
		return nil
	}
	for _, rival := range c.roles.Rivals() {
		if err := c.compareRival(ctx, rival); err != nil {
			return err
		}
	}
	err := c.compareSamples(ctx)
	if err == nil && c.roles.CountsColumns() && !c.NewSeries {
		err = c.compareColumns(ctx)
	}
	for _, s := range c.batch {
		c.doubled.add(s)
	}
	c.batch, c.samples, c.selection = nil, 0, selection{}
	return err
}

// search returns a query for some series and their kin, with more matchers if any are given, and an index of the series.
func (c *comparison) search(some []*comparedSeries, more ...string) (fetch.Query, *kinIndex) {
	var selected selection
	query := fetch.Query{Written: true, Start: series.MaxTime, End: series.MinTime}
	for _, s := range some {
		selected.add(s.labels)
		s.extend(&query, 0)
	}
	query.Match = selected.selectors(c.strictness, more...)
	return query, newKinIndex(some, selected.shared(c.strictness))
}

// extend makes a query cover the times of s, and so many milliseconds around them.
func (s *comparedSeries) extend(query *fetch.Query, around int64) {
	query.Start = max(min(query.Start, s.samples.Times[0]-around), series.MinTime)
	query.End = min(max(query.End, s.samples.Times[s.samples.Len()-1]+around), series.MaxTime)
}

// isUnreadable reports whether a read has failed at a sample that no retry would get.
func isUnreadable(err error) bool {
	return slices.Contains([]fault.Reason{fault.Contested, fault.ArchiveUnreadable}, fault.ReasonOf(err))
}

// compareSamples reads, for a replacement, only what its kin make necessary. It may well be of samples that cannot be read.
func (c *comparison) compareSamples(ctx context.Context) error {
	unsure := c.batch
	if c.Replace && c.NewSeries {
		return nil
	} else if c.Replace {
		unsure = c.listWithKin(ctx)
	}
	if len(unsure) == 0 {
		return nil
	}
	query, index := c.search(unsure)
	err := c.readSaved(ctx, query, func(key series.Key, saved chunk.Samples) error {
		labels := key.Map()
		for _, s := range index.find(labels) {
			if bytes.Equal(key, s.key) || c.areKin(s.labels, labels) {
				if err := c.match(s, key, saved); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if c.Replace && isUnreadable(err) {
		return &mapping.Question{
			Reason:  fmt.Sprintf("the table may correct series with other labels, and a sample that would show it cannot be read (%v)", err),
			Choices: []mapping.Choice{{Meaning: "into the series with just the table's labels", Flags: asNewSeries().Flags}},
		}
	}
	return err
}

// listWithKin returns the series of the batch that a kin may be in the place of. If the listing fails, it returns all:
// a read goes on around a lost server.
func (c *comparison) listWithKin(ctx context.Context) []*comparedSeries {
	ctx, cancel := context.WithTimeout(ctx, c.Cluster.RetryFor())
	defer cancel()
	query, index := c.search(c.batch)
	hasKin := make(map[*comparedSeries]bool)
	err := c.Cluster.ListSeries(ctx, query, func(labels map[string]string) bool {
		for _, s := range index.find(labels) {
			if maps.Equal(s.labels, labels) {
				s.isSaved = true
			} else if !hasKin[s] && c.areKin(s.labels, labels) {
				hasKin[s] = true
			}
		}
		return true
	})
	if err != nil {
		return c.batch
	}
	// A listing of one instant shows which series have it.
	return slices.DeleteFunc(slices.Clone(c.batch), func(s *comparedSeries) bool { return !hasKin[s] || s.isSaved && query.Start == query.End })
}

// match notes the times that s shares with saved samples of its own series, or of one of its kin.
func (c *comparison) match(s *comparedSeries, key series.Key, saved chunk.Samples) error {
	isOwn := bytes.Equal(key, s.key)
	s.isSaved = s.isSaved || isOwn
	for i, t := range saved.Times {
		switch at, ok := slices.BinarySearch(s.samples.Times, t); {
		case !ok:
		case !isOwn:
			s.noteKin(key, at)
			c.overlaps = true
		case c.Replace || series.Bits(saved.Values[i]) == series.Bits(s.samples.Values[at]):
			s.found[at] |= inOwnSeries
		default:
			return fmt.Errorf("%v has %v at %s, but another value is already saved, %v; check --tz and the other flags. "+
				"Where the cluster has another value, --replace overwrites it", key, s.samples.Values[at], result.FormatTime(t), saved.Values[i])
		}
	}
	return nil
}

func (s *comparedSeries) noteKin(key series.Key, at int) {
	if s.found[at] |= inKin; s.found[at] == inKin {
		s.hasOtherKin = s.hasOtherKin || s.kin != nil && !bytes.Equal(key, s.kin)
		s.kin = append(s.kin[:0], key...)
	}
}

// compareColumns looks for series that got the mapping.ColumnLabel on other days and would now lack it, or the reverse.
func (c *comparison) compareColumns(ctx context.Context) error {
	inverse := mapping.ColumnLabel + `!=""`
	if c.batch[0].labels[mapping.ColumnLabel] != "" {
		inverse = mapping.ColumnLabel + `=""`
	}
	query, index := c.search(c.batch, inverse)
	query.Start, query.End = max(query.Start-mapping.NearbyMillis, series.MinTime), min(query.End+mapping.NearbyMillis, series.MaxTime)
	return c.readSaved(ctx, query, func(key series.Key, _ chunk.Samples) error {
		labels := key.Map()
		for _, s := range index.find(labels) {
			if (s.labels[mapping.ColumnLabel] == "") != (labels[mapping.ColumnLabel] == "") && c.areKin(s.labels, labels) {
				s.noteKin(key, 0)
			}
		}
		return nil
	})
}
