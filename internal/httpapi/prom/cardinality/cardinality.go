// Package cardinality computes Prometheus's statistics of a set of series, in bounded memory.
//
// One pass counts the series of every label value. When the tables are full, the largest loses its rarer half, and
// its other counts are lowered by as much, as in the algorithm of Misra and Gries. A label that has been pruned has its
// values counted from their sorted list, and its remaining counts put right in a second pass, if they could matter.
// So every figure is exact. What may be missing is a value that was pruned, and Stats.Unsure bounds its series.
//
//	stats, err := cardinality.Count(source, 10, 64<<20)
package cardinality

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	nameLabel = "__name__"
	// What a value and a label take beside their text: in a table, and in the lists that are made from it.
	valueBytes, labelBytes = 128, 512
)

// A Source reads the series. Each key is valid until visit returns.
type Source interface {
	Series(visit func(series.Key) error) error
	// Values visits each of a label's values once.
	Values(label string, visit func(series.Key) error) error
}

// A Stat is a line of a list.
type Stat struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

// Stats are the data of /api/v1/status/tsdb.
type Stats struct {
	Head struct {
		Series     int64 `json:"numSeries"`
		LabelPairs int64 `json:"numLabelPairs"`
	} `json:"headStats"`
	SeriesByMetric []Stat `json:"seriesCountByMetricName"`
	ValuesByLabel  []Stat `json:"labelValueCountByLabelName"`
	BytesByLabel   []Stat `json:"memoryInBytesByLabelName"`
	SeriesByPair   []Stat `json:"seriesCountByLabelValuePair"`
	// Unsure, if not 0, is the most series of a metric or pair that may be missing from its list.
	Unsure int64 `json:"-"`
}

// A label is what is known of one label name.
type label struct {
	// series holds a lower bound for each value. No value has over slack series more, whether it is there or not.
	series map[string]*int64
	slack  int64
	// tableBytes is the memory of series, and textBytes the length of the label in all series together.
	tableBytes, textBytes int64
}

type counter struct {
	labels       map[string]*label
	series, free int64
}

// Count returns lists of up to limit lines, and holds about so many bytes meanwhile.
func Count(source Source, limit int, bytes int64) (stats Stats, _ error) {
	c := &counter{labels: map[string]*label{}, free: bytes}
	if err := source.Series(c.add); err != nil {
		return stats, err
	}
	if c.rank(&stats, limit); c.mayRankHigher(stats, limit, (*label).most) > 0 {
		if err := c.recount(source); err != nil {
			return stats, err
		}
		c.rank(&stats, limit)
		stats.Unsure = c.mayRankHigher(stats, limit, func(l *label) int64 { return l.slack })
	}
	stats.Head.Series = c.series
	for name, l := range c.labels {
		values, err := l.countValues(source, name)
		if err != nil {
			return stats, err
		}
		stats.Head.LabelPairs += values
		stats.ValuesByLabel = append(stats.ValuesByLabel, Stat{name, values})
		stats.BytesByLabel = append(stats.BytesByLabel, Stat{name, l.textBytes})
	}
	stats.ValuesByLabel, stats.BytesByLabel = top(stats.ValuesByLabel, limit), top(stats.BytesByLabel, limit)
	return stats, nil
}

func (c *counter) add(key series.Key) error {
	c.series++
	for name, value := range key.All() {
		l := c.labels[string(name)]
		if l == nil {
			l = &label{series: map[string]*int64{}}
			c.labels[string(name)] = l
			c.free -= labelBytes + int64(len(name))
		}
		l.textBytes += int64(len(name) + len(value))
		if count := l.series[string(value)]; count != nil {
			*count++
			continue
		}
		bytes := entryBytes(len(name), len(value))
		l.series[string(value)], l.tableBytes, c.free = new(int64(1)), l.tableBytes+bytes, c.free-bytes
	}
	for c.free < 0 {
		if err := c.prune(); err != nil {
			return err
		}
	}
	return nil
}

// entryBytes includes the text of the pair, which rank makes.
func entryBytes(name, value int) int64 { return int64(valueBytes + name + 2*value) }

// prune drops the values of the largest table that have at most its median count.
func (c *counter) prune() error {
	name := slices.MaxFunc(slices.Collect(maps.Keys(c.labels)), func(a, b string) int {
		return cmp.Or(cmp.Compare(c.labels[a].tableBytes, c.labels[b].tableBytes), strings.Compare(a, b))
	})
	l := c.labels[name]
	if len(l.series) == 0 {
		return fault.New(fault.BadRequest, "the series have over %d label names, too many for this server's memory; "+
			"select fewer with match[], or list the names at /api/v1/labels", len(c.labels)-1)
	}
	median := slices.Sorted(l.counts())[len(l.series)/2]
	kept := map[string]*int64{} // a map never shrinks
	for value, count := range l.series {
		if *count -= median; *count > 0 {
			kept[value] = count
		} else {
			bytes := entryBytes(len(name), len(value))
			l.tableBytes, c.free = l.tableBytes-bytes, c.free+bytes
		}
	}
	l.series, l.slack = kept, l.slack+median
	return nil
}

// recount makes the counts of the pruned tables exact.
func (c *counter) recount(source Source) error {
	pruned := maps.Clone(c.labels)
	maps.DeleteFunc(pruned, func(_ string, l *label) bool { return l.slack == 0 })
	for _, l := range pruned {
		for _, count := range l.series {
			*count = 0
		}
	}
	return source.Series(func(key series.Key) error {
		for name, value := range key.All() {
			if l := pruned[string(name)]; l != nil && l.series[string(value)] != nil {
				*l.series[string(value)]++
			}
		}
		return nil
	})
}

// rank sets the two lists of series.
func (c *counter) rank(stats *Stats, limit int) {
	var metrics, pairs []Stat
	for name, l := range c.labels {
		for value, count := range l.series {
			if pairs = append(pairs, Stat{name + "=" + value, *count}); name == nameLabel {
				metrics = append(metrics, Stat{value, *count})
			}
		}
	}
	stats.SeriesByMetric, stats.SeriesByPair = top(metrics, limit), top(pairs, limit)
}

// mayRankHigher returns the greatest bound of a pruned label that would earn a place in a list, or 0.
func (c *counter) mayRankHigher(stats Stats, limit int, bound func(*label) int64) (greatest int64) {
	for name, l := range c.labels {
		list := stats.SeriesByPair
		if name == nameLabel { // whose own list ends no higher
			list = stats.SeriesByMetric
		}
		if l.slack > 0 && (len(list) < limit || bound(l) > list[limit-1].Value) {
			greatest = max(greatest, bound(l))
		}
	}
	return greatest
}

func (l *label) counts() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, count := range l.series {
			if !yield(*count) {
				return
			}
		}
	}
}

// most bounds the series of any of the label's values.
func (l *label) most() int64 { return l.slack + slices.Max(slices.AppendSeq([]int64{0}, l.counts())) }

func (l *label) countValues(source Source, name string) (values int64, err error) {
	if l.slack == 0 {
		return int64(len(l.series)), nil
	}
	err = source.Values(name, func(series.Key) error { values++; return nil })
	return values, err
}

// top never returns nil, which JSON would spell as null.
func top(all []Stat, limit int) []Stat {
	slices.SortFunc(all, func(a, b Stat) int { return cmp.Or(cmp.Compare(b.Value, a.Value), strings.Compare(a.Name, b.Name)) })
	return append([]Stat{}, all[:min(limit, len(all))]...)
}
