package digest

import "kestrelgrid.example/sluice/internal/model/chunk"

const (
	pageMinutes = 32 // divides a day
	pageWidth   = pageMinutes * Minute
	dayPages    = Day / pageWidth
	pageBytes   = pageMinutes * 16
	dayBytes    = dayPages*8 + 96 // with its share of the map
)

type page [pageMinutes]Digest

type day struct {
	pages [dayPages]*page
	// total is their sum, if summed. Every greeting of a peer asks for that of each day.
	total  Digest
	summed bool
}

// A Timeline is a Source in memory. The zero value is empty.
type Timeline struct {
	days  map[int64]*day
	bytes int64

	last      *page // nearly every sample falls on the same page as the one before
	lastStart int64
}

// Bytes returns the memory that l holds.
func (l *Timeline) Bytes() int64 { return l.bytes }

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
		midnight := Floor(t, Day)
		l.last = l.page(l.changeDay(midnight), (t-midnight)/pageWidth)
	}
	return l.last, l.lastStart
}

// Reset empties l, and keeps its pages if they are few.
func (l *Timeline) Reset() {
	if l.last = nil; l.bytes > 2*(dayBytes+dayPages*pageBytes) {
		*l = Timeline{}
	}
	for _, d := range l.days {
		for _, p := range &d.pages {
			if p != nil {
				*p = page{}
			}
		}
		d.summed = false
	}
}

// Merge adds all of other.
func (l *Timeline) Merge(other *Timeline) {
	for midnight, d := range other.days {
		for i, from := range &d.pages {
			if from == nil || *from == (page{}) {
				continue
			}
			to := l.page(l.changeDay(midnight), int64(i))
			for minute := range from {
				to[minute].Add(from[minute])
			}
		}
	}
}

// changeDay returns a day whose pages are about to change.
func (l *Timeline) changeDay(midnight int64) *day {
	d := l.days[midnight]
	if d == nil {
		if l.days == nil {
			l.days = make(map[int64]*day)
		}
		d = new(day)
		l.days[midnight], l.bytes = d, l.bytes+dayBytes
	}
	d.summed = false
	return d
}

func (l *Timeline) page(d *day, i int64) *page {
	if d.pages[i] == nil {
		d.pages[i], l.bytes = new(page), l.bytes+pageBytes
	}
	return d.pages[i]
}

// AppendCells implements Source. Like the other methods, it changes l.
func (l *Timeline) AppendCells(dst []Cell, width, start, end int64) ([]Cell, error) {
	l.last = nil // so that the next change goes through changeDay
	if midnight := Floor(start, Day); end < midnight+Day {
		return l.days[midnight].appendCells(dst, midnight, width, start, end), nil
	}
	for midnight, d := range l.days {
		if midnight+Day > start && midnight <= end {
			dst = d.appendCells(dst, midnight, width, start, end)
		}
	}
	return dst, nil
}

// appendCells accepts a nil day.
func (d *day) appendCells(dst []Cell, midnight, width, start, end int64) []Cell {
	if d == nil {
		return dst
	}
	add := func(t int64, digest Digest) {
		if digest != (Digest{}) && start <= t && t <= end {
			dst = append(dst, Cell{t, digest})
		}
	}
	if width == Minute {
		for offset, digest := range d.minutes {
			add(midnight+offset, digest)
		}
		return dst
	}
	if !d.summed {
		d.total, d.summed = Digest{}, true
		for _, digest := range d.minutes {
			d.total.Add(digest)
		}
	}
	add(midnight, d.total)
	return dst
}

// minutes yields the minutes that have a page, by their time since midnight.
func (d *day) minutes(yield func(int64, Digest) bool) {
	for i, p := range &d.pages {
		for minute := 0; p != nil && minute < pageMinutes; minute++ {
			if !yield(int64(i)*pageWidth+int64(minute)*Minute, p[minute]) {
				return
			}
		}
	}
}
