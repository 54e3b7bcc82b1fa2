package parquet

import (
	"bytes"

	"github.com/parquet-go/bitpack/unsafecast"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// A page of timestamps ends at either size.
	timePageRows, timePageBytes = 64 << 10, 64 << 10
	// longRun is the number of timestamps that can be worth a page of their own.
	longRun = 256
	// safeWidth is the most bits of a difference that fastparquet reads right. Beyond them it errs in silence,
	// so such a page is plain.
	safeWidth = 28
	// stepBackBytes is the size of a block in which time steps back by a day.
	stepBackBytes = blockDeltas * 27 / 8
)

// A timeColumn holds differences between timestamps. Runs should share pages, each of which costs a reader as much as
// hundreds of rows. But the step back in time to the next series widens a whole block of differences. So they share one
// only where Snappy takes that out again: if they are short, or even, or have the same times, as a device's series do.
type timeColumn struct {
	snappyColumn
	page   deltaPage
	bounds bounds[int64]

	// These describe the last run. Its times are kept if repeating them would save more than stepping back costs.
	short, even bool
	costly      []int64
}

// add cuts a run at a few gaps that are too wide for a page, as five minutes are in microseconds.
func (c *timeColumn) add(s *chunk.Scaled) {
	rest := *s
	for _, rows := range findCuts(s.Times) {
		head := rest
		head.Keep(0, rows)
		c.addRun(&head)
		c.endPage()
		rest.Keep(rows, rest.Len())
	}
	c.addRun(&rest)
}

// findCuts returns the rows before each such gap, since the last. It returns none if a plain page would serve readers better.
func findCuts(times []int64) (cuts []int) {
	if len(times) < longRun || uint64(times[len(times)-1]-times[0])>>safeWidth == 0 {
		return nil
	}
	least, most := vector.DeltaRange(times[1:], times[0], 0)
	if uint64(most-least)>>safeWidth == 0 {
		return nil
	}
	for i, last := 1, 0; i < len(times); i++ {
		if uint64(times[i]-times[i-1]-least)>>safeWidth == 0 {
			continue
		}
		if cuts, last = append(cuts, i-last), i; len(cuts) > len(times)/blockDeltas {
			return nil
		}
	}
	return cuts
}

func (c *timeColumn) addRun(s *chunk.Scaled) {
	first, last := s.Time(0), s.Time(s.Len()-1)
	c.bounds.add(first)
	c.bounds.add(last)
	short, even := s.Len() < longRun, s.Times == nil
	repeats := !even && bytes.Equal(unsafecast.Slice[byte](c.costly), unsafecast.Slice[byte](s.Times))
	near := uint64(max(last, c.page.last)-min(first, c.page.last)) < 1<<(safeWidth-1)
	if shares := short && c.short || near && (repeats || even && c.even); !shares || c.full() {
		c.endPage()
	}
	before := c.page.size()
	c.page.add(s)
	c.short, c.even = short, even
	if !repeats {
		c.costly = c.costly[:0]
		if c.page.size()-before > 2*stepBackBytes {
			c.costly = append(c.costly, s.Times...)
		}
	}
}

func (c *timeColumn) full() bool {
	return c.page.rows >= timePageRows || c.page.size() >= timePageBytes
}

func (c *timeColumn) endPage() {
	rows := c.page.rows
	if rows == 0 {
		return
	}
	var width uint
	c.scratch, width = c.page.finish(c.scratch[:0])
	switch {
	case width > safeWidth:
		times, err := new(delta.BinaryPackedEncoding).DecodeInt64(nil, c.scratch)
		must(err)
		c.compressPage(format.Plain, rows, unsafecast.Slice[byte](times))
	case rows == len(c.costly) && width <= 8: // one run's jitter, in which Snappy would find nothing
		c.wrapPage(format.DeltaBinaryPacked, rows, c.scratch)
	default:
		c.compressPage(format.DeltaBinaryPacked, rows, c.scratch)
	}
}

func (c *timeColumn) end() {
	c.endPage()
	c.statistics, c.bounds, c.costly = c.bounds.statistics(plainInt), bounds[int64]{}, c.costly[:0]
}
