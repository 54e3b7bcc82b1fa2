package segment

import (
	"cmp"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// Gaps has the longest time without samples of each series in a segment of one day. A meter that has been cut off sends
// its backlog for just that time, often after its live samples have resumed. Such late samples then need no read at all.
//
// It is made from all pages and chunks, does not change, and is safe for concurrent use.
type Gaps struct {
	firstNumber uint64
	midnight    int64
	bySeries    []gap // from firstNumber on
}

// A gap is some whole units of a day. It counts those before and after it, so the zero value is the whole day.
type gap struct{ before, after uint16 }

const (
	unitMillis = 2000
	dayUnits   = chunk.Window / unitMillis
	// gapsReadAhead lets the kernel read the chunks in order.
	gapsReadAhead = 256 << 10
)

// GapsBytes returns what a Gaps holds.
func (i *Info) GapsBytes() int64 {
	return int64(i.LastNumber-i.FirstNumber+1) * int64(unsafe.Sizeof(gap{}))
}

// Gaps reads the whole segment, which must be local and lie in one day. It calls onProgress after each batch of pages.
func (f *File) Gaps(onProgress func()) (*Gaps, error) {
	g := &Gaps{f.FirstNumber, chunk.WindowStart(f.Times.Start), make([]gap, f.LastNumber-f.FirstNumber+1)}
	finder := gapFinder{gaps: g, file: f, chunks: tree.NewReader(f.Disk, f.Bulk, gapsReadAhead)}
	for pages, more := f.Pages(), true; more; onProgress() {
		var err error
		more, err = pages.nextRows(finder.addRow)
		if err := cmp.Or(err, finder.err); err != nil {
			return nil, err
		}
	}
	finder.endSeries()
	return g, nil
}

// Cover reports whether the series surely has no sample in span, which must lie within the segment's day.
func (g *Gaps) Cover(number uint64, span piece.Range) bool {
	its := g.bySeries[number-g.firstNumber]
	return (span.Start-g.midnight)/unitMillis >= int64(its.before) && (span.End-g.midnight)/unitMillis < dayUnits-int64(its.after)
}

// A gapFinder takes the rows of a segment in order. Those of one series follow one another.
type gapFinder struct {
	gaps    *Gaps
	file    *File
	chunks  tree.Reader
	buffer  []byte
	decoder chunk.Decoder
	err     error

	// These are of the current series. The times around its longest gap are those of samples, or lie just outside the segment's.
	number        uint64
	last          int64
	before, after int64
}

func (r *gapFinder) addRow(p *page, at place) {
	if r.err != nil {
		return
	}
	if number := p.number(at); number != r.number {
		r.endSeries()
		r.number, r.last, r.before, r.after = number, r.file.Times.Start-1, 0, 0
	}
	if r.buffer, r.err = r.chunks.Read(p.chunk(at), r.buffer); r.err != nil {
		return
	}
	samples, err := r.decoder.Decode(r.buffer)
	if err != nil || r.number-r.file.FirstNumber >= uint64(len(r.gaps.bySeries)) {
		r.err = disk.Corrupt(r.file.Disk.Path, "malformed chunk or page")
		return
	}
	for _, t := range samples.Times {
		r.addTime(t)
	}
}

func (r *gapFinder) addTime(t int64) {
	if t-r.last > r.after-r.before {
		r.before, r.after = r.last, t
	}
	r.last = t
}

// endSeries rounds the gap inwards. Where it reaches an end of the segment, it goes on to midnight.
func (r *gapFinder) endSeries() {
	if r.number == 0 {
		return
	}
	times, its := r.file.Times, &r.gaps.bySeries[r.number-r.file.FirstNumber]
	r.addTime(times.End + 1)
	if r.before >= times.Start {
		its.before = uint16((r.before-r.gaps.midnight)/unitMillis + 1)
	}
	if r.after <= times.End {
		its.after = uint16(dayUnits - (r.after-r.gaps.midnight)/unitMillis)
	}
}
