package bench

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// The values of the label "source". A constant label does not change the order of series.
const (
	generatedSource = "synthetic"
	storedSource    = "written"
)

// hugeDevice is the name of the joined devices. It sorts before all others, as they do.
const hugeDevice = "ied"

const (
	minute     = int64(time.Minute / time.Millisecond)
	dayMinutes = 24 * 60
)

// A dataset is the series of a benchmark, numbered in key order. Stored series
// have the generator's labels and values too, but for their source.
type dataset struct {
	config     topology.Synthetic
	fleet      *synthetic.Fleet
	size       int64
	source     string
	start, end int64 // the measured day, both inclusive
	// churn is the share of the series that begin, and the share that end, between churnStart and churnEnd.
	churn                float64
	churnStart, churnEnd int64
	// joined is the number of devices, from the first on, that report as one. The label device_part tells them apart.
	joined int64
}

func newDataset(cfg topology.Synthetic, source string, day time.Time, minutes int64) *dataset {
	start := day.UnixMilli()
	return &dataset{config: cfg, fleet: synthetic.NewFleet(cfg), size: cfg.Series, source: source, start: start, end: start + minutes*minute - 1}
}

// withChurn returns d with series that come and go, at the given share a day.
// They go on doing so for an eighth of the measured time beyond its end.
func (d dataset) withChurn(daily float64) *dataset {
	d.churnStart, d.churnEnd = d.start, d.end+(d.end-d.start)/8
	d.churn = daily * float64(d.churnEnd-d.churnStart) / float64(dayMinutes*minute)
	return &d
}

// during returns d for some minutes, counted from its start.
func (d dataset) during(from, to int64) *dataset {
	d.start, d.end = d.start+from*minute, d.start+to*minute-1
	return &d
}

// lifetime returns when a series exists, both ends inclusive.
func (d *dataset) lifetime(number int64) (start, end int64) {
	dice := series.Mix(uint64(number) + 1)
	place := float64(dice>>11) / (1 << 53)
	if place >= 2*d.churn {
		return series.MinTime, series.MaxTime
	}
	at := d.churnStart + int64(series.Mix(dice)%uint64(d.churnEnd-d.churnStart))
	if place < d.churn {
		return at, series.MaxTime
	}
	return series.MinTime, at
}

// A cursor computes series of a dataset. What it returns is valid until its next call of the same kind.
type cursor struct {
	*dataset
	day           synthetic.Day
	keyBuffer     series.Key
	samplesBuffer chunk.Samples
}

func (d *dataset) cursor() *cursor { return &cursor{dataset: d} }

func (c *cursor) key(number int64) series.Key {
	s, key := c.fleet.Series(number), c.keyBuffer[:0]
	for label := range synthetic.Labels {
		key = series.AppendField(key, label.String())
		switch {
		case label.String() == "source":
			key = series.AppendField(key, c.source)
		case label.String() == "device" && s.Device() < c.joined:
			key = series.AppendField(series.AppendField(key, hugeDevice), "device_part")
			fallthrough
		default:
			key = append(c.fleet.AppendValue(key, s, label), 0)
		}
	}
	c.keyBuffer = key
	return key
}

// appendLabels is protofield.AppendLabels of the series' key, without making that key. It does not join devices.
func (c *cursor) appendLabels(dst []byte, number int64) []byte {
	s := c.fleet.Series(number)
	for label := range synthetic.Labels {
		name, start := label.String(), len(dst)
		dst = append(append(dst, byte(protofield.SeriesLabel), 0, byte(protofield.LabelName), byte(len(name))), name...)
		dst = append(dst, byte(protofield.LabelValue), 0)
		value := len(dst)
		if name == "source" {
			dst = append(dst, c.source...)
		} else {
			dst = c.fleet.AppendValue(dst, s, label)
		}
		dst[start+1], dst[value-1] = byte(len(dst)-start-2), byte(len(dst)-value) // each is below 128
	}
	return dst
}

func (c *cursor) samples(number, start, end int64) chunk.Samples {
	c.samplesBuffer.Reset()
	born, gone := c.lifetime(number)
	start, end = max(start, born), min(end, gone)
	c.samplesBuffer = c.fleet.AppendSamples(c.samplesBuffer, &c.day, c.fleet.Series(number), start, end)
	return c.samplesBuffer
}

// add counts the measured day of a series.
func (c *cursor) add(totals *series.Totals, number int64) {
	if s := c.samples(number, c.start, c.end); s.Len() > 0 {
		totals.Add(c.key(number).Hash(), int64(s.Len()), s.Summarize().Sum)
	}
}

// totals returns what an export of the measured day must give.
func (d *dataset) totals(ctx context.Context, match []string) (series.Totals, error) {
	if d.joined > 0 { // the reference does not know these labels
		return d.addUp(match)
	}
	written := reference.Copy{Source: d.source, Lifetime: d.lifetime}
	return reference.CopyTotals(ctx, d.config, written, match, d.start, d.end)
}

func (d *dataset) addUp(match []string) (totals series.Totals, err error) {
	filter, err := compile(match)
	for c, n := d.cursor(), int64(0); n < d.size && err == nil; n++ {
		if filter.Matches(c.key(n)) {
			c.add(&totals, n)
		}
	}
	return totals, err
}

// all returns the selector of every series.
func (d *dataset) all() []string { return []string{fmt.Sprintf("{source=%q}", d.source)} }

// prefixes are the starts of an export.
type prefixes struct {
	cursor  *cursor
	numbers []int64         // of its first series
	before  []series.Totals // of the series before each
}

// prefixes covers up to count series.
func (d *dataset) prefixes(filter selector.Filter, count int64) prefixes {
	var running series.Totals
	p := prefixes{cursor: d.cursor()}
	for n := int64(0); n < d.size && running.Series < count; n++ {
		if !filter.Matches(p.cursor.key(n)) {
			continue
		}
		before := running
		if p.cursor.add(&running, n); running != before {
			p.numbers, p.before = append(p.numbers, n), append(p.before, before)
		}
	}
	return p
}

// of returns the totals of the first count series, with only so many samples of the last.
// A series on which replicas differ comes in several pieces, and a client can leave between them.
func (p prefixes) of(count, lastSamples int64) series.Totals {
	last := min(int(count), len(p.numbers)) - 1
	if last < 0 {
		return series.Totals{}
	}
	c, totals := p.cursor, p.before[last]
	samples := c.samples(p.numbers[last], c.start, c.end)
	samples = samples.Slice(0, min(samples.Len(), int(lastSamples)))
	totals.Add(c.key(p.numbers[last]).Hash(), int64(samples.Len()), samples.Summarize().Sum)
	return totals
}

// tenSeries returns a selector for one signal of ten devices, from the given
// series on, and its totals. At the end of a metric it finds fewer.
func (c *cursor) tenSeries(from int64) (match string, totals series.Totals) {
	name, phase := bytes.Clone(c.key(from).Get("__name__")), bytes.Clone(c.key(from).Get("phase"))
	var devices []string
	for n := from; n < c.size && len(devices) < 10 && bytes.Equal(c.key(n).Get("__name__"), name); n++ {
		if key := c.key(n); bytes.Equal(key.Get("phase"), phase) {
			devices = append(devices, string(key.Get("device")))
			c.add(&totals, n)
		}
	}
	return fmt.Sprintf("%s{source=%q,phase=%q,device=~%q}", name, c.source, phase, strings.Join(devices, "|")), totals
}

func compile(match []string) (selector.Filter, error) {
	selectors, err := selector.Unlimited().Parse(match...)
	if err != nil {
		return nil, err
	}
	return selector.Compile(selectors)
}
