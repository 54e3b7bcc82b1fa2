package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/model/token"
)

// tokenRows begins with the token that has lately begun the most series, and leaves out the idle ones.
func (c *Cluster) tokenRows() (rows [][]string) {
	byRecentSeries := func(a, b token.Usage) int { return cmp.Compare(b.RecentSeries, a.RecentSeries) }
	for _, u := range slices.SortedStableFunc(slices.Values(c.Tokens), byRecentSeries) {
		if u == (token.Usage{Name: u.Name}) {
			continue
		}
		limits := "-"
		if u.IsAtLimit || u.RefusedSeries+u.RefusedExports > 0 {
			limits = fmt.Sprintf("refused %s new series and %s queries", humanize.Comma(u.RefusedSeries), humanize.Comma(u.RefusedExports))
		}
		if u.IsAtLimit {
			limits = "at its limit; " + limits
		}
		rows = append(rows, []string{
			u.Name, humanize.Comma(u.Exports), humanize.Comma(u.Edits), humanize.Comma(u.NewSeries), humanize.Comma(u.RecentSeries), limits,
		})
	}
	return rows
}
