package digest

import "kestrelgrid.example/sluice/internal/chunk"

const (
	pageMinutes = 32 // divides a day
	pageWidth   = pageMinutes * Minute
	pageBytes   = pageMinutes*16 + 96 // with its share of both maps
)

type page [pageMinutes]Digest

// A Timeline is a Source in memory. The zero value is empty.
type Timeline struct {
	pages map[int64]*page
	days  map[int64]struct{} // those with a page

	last      *page // nearly every sample falls on the same page as the one before
	lastStart int64
}

// Bytes returns the memory that l holds.
func (l *Timeline) Bytes() int64 { return int64(len(l.pages)) * pageBytes }

// Add adds samples of one series.
func (l *Timeline) Add(w Weight, s chunk.Samples) { l.add(uint64(w), 1, s) }

// Remove takes samples of one series away. They may have been added to another
// Source, so that only the sum of the two makes sense.
func (l *Timeline) Remove(w Weight, s chunk.Samples) { l.add(-uint64(w), -1, s) }

func (l *Timeline) add(factor uint64, count int64, s chunk.Samples) {
	values := s.Values[:len(s.Times)]
	for i := 0; i < len(values); {
		p, start := l.pageAt(s.Times[i])
		for ; i < len(values) && s.Times[i]-start < pageWidth; i++ {
			cell := p.cell(s.Times[i] - start)
			cell.Count += count
			cell.Sum += factor * term(s.Times[i], values[i])
		}
	}
}

// AddSample adds one sample.
func (l *Timeline) AddSample(w Weight, t int64, v float64) {
	p, start := l.pageAt(t)
	p.cell(t - start).Add(Digest{1, uint64(w) * term(t, v)})
}

func (p *page) cell(offset int64) *Digest { return &p[uint32(offset)/uint32(Minute)%pageMinutes] }

func (l *Timeline) pageAt(t int64) (p *page, start int64) {
	if l.last == nil || t < l.lastStart || t-l.lastStart >= pageWidth {
		l.lastStart = Floor(t, pageWidth)
		l.last = l.page(l.lastStart)
	}
	return l.last, l.lastStart
}

// Reset empties l, and keeps its pages if they are few.
func (l *Timeline) Reset() {
	if len(l.pages) > 2*int(Day/pageWidth) {
		*l = Timeline{}
	}
	for _, p := range l.pages {
		*p = page{}
	}
}

// Merge adds all of other.
func (l *Timeline) Merge(other *Timeline) {
	for start, from := range other.pages {
		if *from == (page{}) {
			continue
		}
		to := l.page(start)
		for i := range from {
			to[i].Add(from[i])
		}
	}
}

func (l *Timeline) page(start int64) *page {
	p := l.pages[start]
	if p == nil {
		if l.pages == nil {
			l.pages, l.days = make(map[int64]*page), make(map[int64]struct{})
		}
		p = new(page)
		l.pages[start], l.days[Floor(start, Day)] = p, struct{}{}
	}
	return p
}

// AppendCells implements Source.
func (l *Timeline) AppendCells(dst []Cell, width, start, end int64) ([]Cell, error) {
	if day := Floor(start, Day); end < day+Day {
		return l.appendDay(dst, day, width, start, end), nil
	}
	for day := range l.days {
		if day+Day > start && day <= end {
			dst = l.appendDay(dst, day, width, start, end)
		}
	}
	return dst, nil
}

func (l *Timeline) appendDay(dst []Cell, day, width, start, end int64) []Cell {
	whole := Cell{Start: day}
	for at := day; at < day+Day; at += pageWidth {
		p := l.pages[at]
		if p == nil {
			continue
		}
		for i, d := range p {
			whole.Add(d)
			if t := at + int64(i)*Minute; width == Minute && d != (Digest{}) && start <= t && t <= end {
				dst = append(dst, Cell{t, d})
			}
		}
	}
	if width == Day && whole.Digest != (Digest{}) && start <= day && day <= end {
		dst = append(dst, whole)
	}
	return dst
}
