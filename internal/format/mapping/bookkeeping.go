package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

// isBookkeeping recognises the numbers of rows, and what InfluxDB says of its query.
func (p *plan) isBookkeeping(c *column, rows *rowGroups) bool {
	switch {
	case p.times.main != nil && p.times.main.name == "_time" && c.named("result table start stop"):
		return true
	case c.content != integer:
		return false
	case c.isIndex():
		return c.numbersRows(p.labels, rows)
	}
	long := len(c.cells) >= manyRows
	namesRows := c.name == "#" || c.named("index idx row") || c.named("id no") && long
	// If all rows have one time, the numbers may be those of meters.
	return namesRows && c.countsRows() && (!rows.splitBy(c) || long && rows.times > 1)
}

// isIndex recognises whole numbers where pandas writes an index that has no name.
func (c *column) isIndex() bool {
	return c.content == integer && (c.unnamed && c.index == 0 || c.named("unnamed_0 unnamed_0_1 index_level_0"))
}

// numbersRows tells an index of rows, which may have been filtered, shuffled or joined to others, from one of meters.
func (c *column) numbersRows(labels []*column, rows *rowGroups) bool {
	const mostRows, smallTable = 1e9, 1e4
	least, greatest := c.bounds()
	distinct := c.distinct()
	if greatest >= mostRows || c.hasLeadingZero() {
		return false
	}
	// So many meters would have some rows of one time.
	isNeedless := distinct >= manyRows && !rows.splitBy(c)
	if countGroups(append(slices.Clip(labels), c)...) == len(c.cells) {
		return c.countsRows() || least < smallTable || least < greatest/2 || isNeedless && (len(labels) > 0 || c.rises())
	}
	// Only joined tables repeat their numbers within a series, and each counts from 0.
	next := 0
	skips := func(text string) bool {
		n, _ := strconv.Atoi(text)
		skipped := n != next && n != 0
		next = n + 1
		return skipped
	}
	return least == 0 && (distinct >= manyRows || !slices.ContainsFunc(c.cells, skips)) ||
		least < manyRows && isNeedless && slices.ContainsFunc(labels, namesMeters)
}

// namesMeters reports whether a label names what has the readings, and not a site or the like that has several.
func namesMeters(c *column) bool { return c.says("meter device sensor serial") }

// rises reports whether a column of whole numbers without leading zeros is in their order.
func (c *column) rises() bool {
	return slices.IsSortedFunc(c.cells, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
}

// holdsHashes recognises an export's series_id, which has 64 bits.
func (c *column) holdsHashes() bool {
	isLong := func(text string) bool { return len(text) > floatDigits }
	return strings.EqualFold(c.name, table.SeriesID) && c.content == integer && slices.ContainsFunc(c.sample, isLong)
}

// assignHashes leaves out a series_id that only repeats what the labels say. Otherwise it is a label itself.
func (p *plan) assignHashes(c *column, rows *rowGroups) {
	labels := slices.Clone(p.labels)
	switch {
	case p.allLabels != nil:
		return // it is an export's, and was made from that column
	case p.LabelColumns != nil:
	case len(labels) == 0 || rows.changes(c):
		p.labels = append(p.labels, c)
		return
	default:
		seriesOf := func(text func(*column) string) (joined string) {
			for _, label := range labels {
				joined += text(label) + "\x00"
			}
			return joined
		}
		ids := make(map[string]string)
		for row, id := range c.cells {
			ids[seriesOf(func(label *column) string { return label.cells[row] })] = id
		}
		p.guards = append(p.guards, func(m *mapper, row int) error {
			id, ok := ids[seriesOf(func(label *column) string { return m.text(label, row) })]
			if ok && id != m.text(c, row) {
				return fmt.Errorf("the column %s changes while the labels do not, unlike in the first rows; "+
					"leave it out with %s, or make it a label with %s",
					list(c), flags("--drop-label", c), flags("--label-column", union(labels, []*column{c})...))
			}
			return nil
		})
	}
	p.unread = append(p.unread, c)
}
