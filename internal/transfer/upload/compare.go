package upload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// These bound what one query compares. The bytes keep its selectors within a server's limit.
	batchSeries, batchSamples, batchBytes = 1 << 14, 1 << 20, 128 << 10
	// nearbyMillis is how far from a table's times a comparison looks for the series of the table before it.
	nearbyMillis = 35 * cell.DayMillis
)

// A comparison finds what the cluster holds against the spool's samples, for some series at a time:
// another value, or a sample of one of the series' kin.
type comparison struct {
	*importJob
	batch     []*comparedSeries
	samples   int
	selection selection
	// doubled is the first series that has a kin in its place, and isUniform says that all such differ from theirs alike.
	doubled   *comparedSeries
	isUniform bool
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
}

// holders says which saved series have a sample at some time.
type holders uint8

const (
	inOwnSeries holders = 1 << iota
	inKin
)

// checkAgainstCluster fails if the cluster would refuse some of the tables' samples, or count them twice.
func (j *importJob) checkAgainstCluster(ctx context.Context) error {
	if !j.roles.MakesKeys() || j.Replace && j.NewSeries {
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
	case err == nil && c.doubled != nil:
		return c.askAboutKin()
	}
	return err
}

// checkUnseen is for a token that may not read. That will do unless the table may well correct other series.
func (j *importJob) checkUnseen() error {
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
	query := fetch.Query{Match: c.selection.selectors(c.strictness), Written: true, Start: series.MaxTime, End: series.MinTime}
	for _, s := range c.batch {
		query.Start, query.End = min(query.Start, s.samples.Times[0]), max(query.End, s.samples.Times[s.samples.Len()-1])
	}
	index := newKinIndex(c.batch, c.selection.shared(c.strictness))
	err := c.compareSamples(ctx, query, index)
	if err == nil && c.roles.CountsColumns() && !c.NewSeries {
		err = c.compareColumns(ctx, query, index)
	}
	for _, s := range c.batch {
		switch {
		case !slices.Contains(s.found, inKin):
		case c.doubled == nil:
			c.doubled, c.isUniform = s, !s.hasOtherKin
		default:
			isOneToOne := !s.hasOtherKin && bytes.Equal(s.kin, c.doubled.kin) == bytes.Equal(s.key, c.doubled.key)
			c.isUniform = c.isUniform && isOneToOne && slices.Equal(s.flagsToKin(), c.doubled.flagsToKin())
		}
	}
	c.batch, c.samples, c.selection = nil, 0, selection{}
	return err
}

// compareSamples reads none for a replacement whose series have no kin. That may well be of samples which cannot be read.
func (c *comparison) compareSamples(ctx context.Context, query fetch.Query, index *kinIndex) error {
	if c.Replace && !c.mayHaveKin(ctx, query, index) {
		return nil
	}
	return c.readSaved(ctx, query, func(key series.Key, saved chunk.Samples) error {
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
}

// mayHaveKin is true also if the listing fails. Unlike that, a read goes on around a lost server.
func (c *comparison) mayHaveKin(ctx context.Context, query fetch.Query, index *kinIndex) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, c.Cluster.RetryFor())
	defer cancel()
	err := c.Cluster.ListSeries(ctx, query, func(labels map[string]string) bool {
		found = slices.ContainsFunc(index.find(labels), func(s *comparedSeries) bool {
			return !maps.Equal(s.labels, labels) && c.areKin(s.labels, labels)
		})
		return !found
	})
	return found || err != nil
}

// match notes the times that s shares with saved samples of its own series, or of one of its kin.
func (c *comparison) match(s *comparedSeries, key series.Key, saved chunk.Samples) error {
	isOwn := bytes.Equal(key, s.key)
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
func (c *comparison) compareColumns(ctx context.Context, query fetch.Query, index *kinIndex) error {
	inverse := mapping.ColumnLabel + `!=""`
	if c.batch[0].labels[mapping.ColumnLabel] != "" {
		inverse = mapping.ColumnLabel + `=""`
	}
	query.Match = c.selection.selectors(c.strictness, inverse)
	query.Start, query.End = max(query.Start-nearbyMillis, series.MinTime), min(query.End+nearbyMillis, series.MaxTime)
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

// readSaved shows visit those of a query's samples that have not expired.
func (j *importJob) readSaved(ctx context.Context, query fetch.Query, visit files.Visitor) error {
	if query.Start > query.End {
		return nil
	}
	stream := j.Cluster.Open(query, nil, 0)
	defer stream.Close()
	var decoder result.Decoder
	for {
		frame, err := stream.Next(ctx)
		if err == io.EOF { //nolint:errorlint // a broken connection may wrap it
			return nil
		} else if err != nil {
			if cutoff := fault.From(err).EarliestStart; cutoff != nil && *cutoff > query.Start {
				query.Start = *cutoff
				return j.readSaved(ctx, query, visit)
			}
			return fmt.Errorf("comparing with the cluster: %w", err)
		}
		err = decoder.Each(frame.Bytes, visit)
		if stream.Done(frame); err != nil {
			return err
		}
	}
}
