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
	// A seal cuts each series at another time, so most are silent for a while at both ends of a segment.
	// Samples that are missing in between are more likely to come late, unless the silence is longer by raggedMillis.
	raggedMillis = 5 * 60_000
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

	// These are of the current series.
	number      uint64
	first, last int64
	longest     piece.Range // from one sample to the next
	shortest    int64       // such time
}

func (r *gapFinder) addRow(p *page, at rowPosition) {
	if r.err != nil {
		return
	}
	row := p.summary(at)
	if number := p.number(at); number != r.number {
		r.endSeries()
		r.number, r.first, r.last, r.longest, r.shortest = number, row.MinTime, row.MinTime, piece.Range{}, chunk.Window
	}
	if r.buffer, r.err = r.chunks.Read(p.chunk(at), r.buffer); r.err != nil {
		return
	}
	times, err := r.decoder.Times(r.buffer, row.Count)
	if err != nil || r.number-r.file.FirstNumber >= uint64(len(r.gaps.bySeries)) {
		r.err = disk.Corrupt(r.file.Disk.Path, "malformed chunk or page")
		return
	}
	for _, t := range times {
		r.addTime(t)
	}
}

func (r *gapFinder) addTime(t int64) {
	if t > r.last {
		r.longest, r.shortest = longer(r.longest, piece.Range{Start: r.last, End: t}), min(r.shortest, t-r.last)
	}
	r.last = t
}

func longer(a, b piece.Range) piece.Range {
	if b.End-b.Start > a.End-a.Start {
		return b
	}
	return a
}

// choose returns the times around the current series' gap. They are those of samples, or lie just outside the segment's.
func (r *gapFinder) choose() piece.Range {
	times := r.file.Times
	edge := longer(piece.Range{Start: times.Start - 1, End: r.first}, piece.Range{Start: r.last, End: times.End + 1})
	inner := r.longest.End - r.longest.Start
	if lacksASample := inner > r.shortest*3/2; lacksASample && edge.End-edge.Start < inner+raggedMillis {
		return r.longest
	}
	return longer(r.longest, edge)
}

// endSeries rounds the gap inwards. Where it reaches an end of the segment, it goes on to midnight.
func (r *gapFinder) endSeries() {
	if r.number == 0 {
		return
	}
	times, around, its := r.file.Times, r.choose(), &r.gaps.bySeries[r.number-r.file.FirstNumber]
	if around.Start >= times.Start {
		its.before = uint16((around.Start-r.gaps.midnight)/unitMillis + 1)
	}
	if around.End <= times.End {
		its.after = uint16(dayUnits - (around.End-r.gaps.midnight)/unitMillis)
	}
}
