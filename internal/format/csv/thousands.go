package csv

import (
	"fmt"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// cutNumbers finds a number like 1,025.5 that lacks its quotes. Its row has a cell too many, which
// is no fault in itself if that is empty: some programs end every row with a comma.
type cutNumbers struct {
	// line and text are of the first such number.
	line int64
	text string
	// isSuspect says that another row of numbers has no cell too many, or that a second part begins with a zero.
	isSuspect bool
}

func (n *cutNumbers) add(h header, cells []string, line int64) {
	if len(cells) <= len(h.names) || h.delimiter != ',' || !blank(cells[len(h.names):]) {
		n.isSuspect = n.isSuspect || len(cells) == len(h.names) && slices.ContainsFunc(cells, cell.IsNumber)
		return
	}
	for i := 1; i < len(h.names); i++ {
		if first, err := strconv.Atoi(cells[i-1]); err != nil || first == 0 || max(first, -first) > 999 || !cell.MayFollowThousands(cells[i]) {
			continue
		}
		n.isSuspect = n.isSuspect || cells[i][0] == '0' && len(cells[i]) > len("025")
		if n.line == 0 {
			n.line, n.text = line, cells[i-1]+","+cells[i]
		}
	}
}

func (n *cutNumbers) err() error {
	if n.line == 0 || !n.isSuspect {
		return nil
	}
	return fmt.Errorf("line %d: the row has more cells than the header, so %.40s may be one number; if so, put it in quotes", n.line, n.text)
}
