package mapping

import "slices"

// rowGroups sorts the first rows into groups that have the same time and the same labels so far.
type rowGroups struct {
	group, series []int // of each row; a series ignores the time
	groups, times int
}

func newRowGroups(times []*column) *rowGroups {
	rows := len(times[0].cells)
	g := &rowGroups{group: make([]int, rows), series: make([]int, rows)}
	for _, c := range times {
		g.group, g.groups = refine(g.group, c)
	}
	g.times = g.groups
	return g
}

// countGroups returns how many sets of cells the first rows have in some columns.
func countGroups(columns ...*column) int { return newRowGroups(columns).groups }

func (g *rowGroups) split(label *column) {
	g.group, g.groups = refine(g.group, label)
	g.series, _ = refine(g.series, label)
}

// splitBy reports whether c tells apart more rows than a repeated hour or a few corrections explain.
func (g *rowGroups) splitBy(c *column) bool { return g.splitInShare(c, manyRows) }

// splitInShare reports whether c tells apart at least one in so many rows.
func (g *rowGroups) splitInShare(c *column, rows int) bool {
	if g.groups == len(g.group) {
		return false
	}
	_, groups := refine(g.group, c)
	return rows*(groups-g.groups) >= len(g.group)
}

// cutUpBy reports whether c changes within a series but tells no rows of one time apart, as a weekday does.
func (g *rowGroups) cutUpBy(c *column) bool {
	return len(g.series) >= manyRows && !g.splitBy(c) && g.changes(c)
}

// changes reports whether c has more than one cell in some series.
func (g *rowGroups) changes(c *column) bool {
	_, parts := refine(g.series, c)
	return len(g.series) > 0 && parts > slices.Max(g.series)+1
}

// takeTurnsIn reports whether, within a series and in the order of time, c's cells come round at even intervals.
// Readings either stay, or come back by chance. An empty cell is nobody's turn.
func (g *rowGroups) takeTurnsIn(c *column, times []*column) bool {
	order := make([]int, len(c.cells))
	for row := range order {
		order[row] = row
	}
	for _, t := range slices.Backward(times) {
		slices.SortStableFunc(order, t.rowOrder())
	}
	slices.SortStableFunc(order, func(a, b int) int { return g.series[a] - g.series[b] })
	type turn struct{ seen, at, gap, even int }
	parts, n := refine(g.series, c)
	turns := make([]turn, n)
	var last *turn
	for at, row := range order {
		if c.cells[row] == "" {
			continue
		}
		t := &turns[parts[row]]
		gap := at - t.at
		if t.seen > 1 && t != last && 4*max(gap-t.gap, t.gap-gap) <= gap {
			t.even++
		}
		t.seen, t.at, t.gap = t.seen+1, at, gap
		last = t
	}
	// A device that reports more often than the others fills the rows between theirs, so the commonest cell is not judged.
	slices.SortStableFunc(turns, func(a, b turn) int { return b.seen - a.seen })
	var others turn
	for _, t := range turns[1:] {
		others.seen, others.even = others.seen+t.seen, others.even+t.even
	}
	return others.even >= manyRows/4 && 2*others.even >= others.seen
}

// refine parts the rows of each group by their cells in c, and numbers the new groups from 0.
func refine(group []int, c *column) (refined []int, groups int) {
	type part struct {
		group int
		cell  string
	}
	numbers := make(map[part]int)
	for row, text := range c.cells {
		n, ok := numbers[part{group[row], text}]
		if !ok {
			n = len(numbers)
			numbers[part{group[row], text}] = n
		}
		refined = append(refined, n)
	}
	return refined, len(numbers)
}
