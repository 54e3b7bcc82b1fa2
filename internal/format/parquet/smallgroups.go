package parquet

import (
	"bytes"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// SmallGroups makes blocks of many small row groups, so that a reader of a few series can skip nearly all.
// Such a reader's cost is then the footer, so only the labels keep their bounds.
//
// It is off by default, since it slows the export and full scans. Turn it on for files whose readers mostly want
// a few series. journal/one-feeder-from-the-lake.md has the figures.
type SmallGroups struct {
	encoder                 *Encoder
	groupRows, blockSamples int

	last  series.Key
	block []byte
	rows  int
}

// NewSmallGroups takes over a new Encoder. Together they hold at most EncoderBytes(blockSamples).
func NewSmallGroups(e *Encoder, groupRows, blockSamples int) *SmallGroups {
	e.Limit(blockSamples / 2)
	e.blockSamples, e.labelBoundsOnly = min(e.blockSamples, 2*groupRows), true
	return &SmallGroups{encoder: e, groupRows: groupRows, blockSamples: blockSamples}
}

// Add is the Encoder's. A row group ends between two series, unless one is long enough to double it.
func (g *SmallGroups) Add(key series.Key, s chunk.Scaled, values []float64) {
	if g.encoder.Full() || g.encoder.runs.Rows() >= g.groupRows && !bytes.Equal(key, g.last) {
		g.block = append(g.block, g.encoder.Flush()...)
	}
	g.encoder.Add(key, s, values)
	g.last, g.rows = append(g.last[:0], key...), g.rows+s.Len()
}

// Full reports whether the block must be flushed before more is added.
func (g *SmallGroups) Full() bool {
	return g.rows >= g.blockSamples || len(g.block) >= 6*g.blockSamples
}

// Flush returns the block, which is valid until the next Add, and begins the next.
func (g *SmallGroups) Flush() []byte {
	g.block = append(g.block, g.encoder.Flush()...)
	block := g.block
	g.block, g.rows = block[:0], 0
	return block
}

// keepLabelBounds drops the bounds of a row group's other columns, and cuts the labels'
// shortly after the first byte in which they differ.
func keepLabelBounds(columns []format.ColumnChunk) {
	for i := range columns[1:] {
		statistics := &columns[1+i].MetaData.Statistics
		*statistics = format.Statistics{NullCount: statistics.NullCount}
	}
	const margin = 8 // bytes, which tell a bound from its neighbour in the next row group
	labels := &columns[0].MetaData.Statistics
	low, high := labels.MinValue, labels.MaxValue
	cut := 0
	for cut < min(len(low), len(high)) && low[cut] == high[cut] {
		cut++
	}
	// Bounds must stay UTF-8, and the upper one is rounded up.
	for cut += margin; cut < min(len(low), len(high)); cut++ {
		if low[cut-1] < utf8.RuneSelf && high[cut-1] < utf8.RuneSelf-1 {
			high[cut-1]++
			labels.MinValue, labels.MaxValue = low[:cut], high[:cut]
			return
		}
	}
}
