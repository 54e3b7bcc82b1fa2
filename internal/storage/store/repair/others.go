package repair

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// others are the files beside a segment that is being mended.
//
// A lost page leaves only a range of keys and the segment's times. For a few late samples, that range is most of the
// store. So the peers are told which pieces the others have, and what the others have of the rest is left out.
// Where the others are damaged too, they count as having nothing.
type others struct {
	*mender
	reader *read.Reader
	// anyValue also leaves out a sample if the others have another value for its time.
	anyValue bool
	// unanimous keeps a sample if any of them has another value, even a hidden one. The sample
	// that hides that may be a copy which a mend has made, and no purge goes by those.
	unanimous bool

	single   piece.Union // of one layer
	needless []bool
	kept     chunk.Samples
}

// shownByOthers is what a scan would find without the segment, even after a crash. So
// leaving it out changes no answer. A sample with another value stays only if the segment shadows another. Otherwise
// a later entry brings it. If an override gave that up, each merge would choose anew between the two values.
func (m *segmentMend) shownByOthers() *others {
	if m.contents.Backlog > 0 { // then nothing tells what they show
		return nil
	}
	tombstones := m.removals.Tombstones.Pick(func(t *version.Tombstone) bool { return t.Times.Overlaps(m.file.Times) })
	r, shadows := read.New(m.neighbours(m.contents), tombstones, 0), m.oldestShadowed() != nil
	return &others{mender: m.mender, reader: r, anyValue: !shadows, unanimous: shadows}
}

// storedByOthers is all that v has beside the segment, deleted or not, and so what the segment is unlikely to have held.
func (m *segmentMend) storedByOthers(v *version.View) *others {
	r := read.New(m.neighbours(&v.Contents), nil, 0)
	for memtable := range v.Memtables {
		r.AddMemtable(memtable, false)
	}
	return &others{mender: m.mender, reader: r, anyValue: true}
}

func (m *segmentMend) neighbours(c *version.Contents) []*version.SegmentFile {
	return version.Where(c.Segments, func(f *version.SegmentFile) bool { return f.Handle != m.file.Handle && f.Times.Overlaps(m.file.Times) })
}

// leaveOut returns those of a series' samples that the others lack.
func (o *others) leaveOut(row table.Row, samples chunk.Samples) (chunk.Samples, error) {
	span := piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]}
	o.reader.Rewind()
	o.reader.Focus(row.Key, row.Number, span)
	o.needless = append(o.needless[:0], make([]bool, samples.Len())...)
	err := visitShared(o.reader.Samples, samples, func(i int, same bool) { o.needless[i] = same || o.anyValue })
	for layers := o.reader.Layers; o.unanimous && err == nil && len(layers) > 0; layers = layers[1:] {
		o.single.Focus(layers[:1])
		err = visitShared(o.single.Samples, samples, func(i int, same bool) { o.needless[i] = o.needless[i] && same })
	}
	if errors.Is(o.repairer.versions.Notice(err), disk.ErrCorrupt) {
		return samples, nil
	}
	o.kept.Reset()
	for i, needless := range o.needless {
		if !needless {
			o.kept.Append(samples.Times[i], samples.Values[i])
		}
	}
	return o.kept, err
}

// visitShared calls visit for each of a day's samples whose time read has too, and says whether the values are the same.
func visitShared(read func(start, end int64) (chunk.Samples, error), samples chunk.Samples, visit func(i int, same bool)) error {
	for from, end := samples.Times[0], samples.Times[samples.Len()-1]; ; {
		held, err := read(from, end)
		for j, t := range held.Times {
			if i, found := slices.BinarySearch(samples.Times, t); found {
				visit(i, math.Float64bits(held.Values[j]) == math.Float64bits(samples.Values[i]))
			}
			from = t + 1
		}
		if err != nil || held.Len() < chunk.MaxSamples || from > end {
			return err
		}
	}
}

var errListed = errors.New("the list is full")

// list returns up to limit pieces that the others have in w's range, from its start. It reads their pages, and few chunks.
func (o *others) list(w *Want, limit int) (*Held, error) {
	var (
		held Held
		r    = o.reader
		span = piece.Range{Start: max(w.Start, o.contents.State.Purged), End: w.End}
	)
	r.Rewind()
	tables := read.TableCursors(o.contents.Tables, nil, r.Numbers, nil)
	err := read.RowsBetween(o.repairer.versions, tables, w.After.Key, w.Through)(func(row table.Row) error {
		r.Focus(row.Key, row.Number, span)
		for from := w.startOf(row.Key, span); from <= span.End; {
			recodes := r.Union.Recodes
			p, err := r.Piece(from, span.End, piece.Summarized)
			if errors.Is(o.repairer.versions.Notice(err), disk.ErrCorrupt) {
				break // nothing tells where the damage ends, and span may be decades
			}
			if err != nil || p.Count == 0 {
				return cmp.Or(err, o.stopped())
			}
			if from = p.MaxTime + 1; o.unanimous && r.Union.Recodes > recodes {
				continue // its layers may overlap
			}
			if held.Hashes = append(held.Hashes, hashOf(row.Key, p.Summary)); len(held.Hashes) == limit {
				held.LastKey, held.LastTime = bytes.Clone(row.Key), p.MaxTime
				return errListed
			}
		}
		return o.stopped()
	})
	if errors.Is(err, errListed) {
		err = nil
	}
	if err != nil || len(held.Hashes) == 0 {
		return nil, err
	}
	slices.Sort(held.Hashes)
	return &held, nil
}

// Held are pieces that a peer need not send. A nil Held has none.
type Held struct {
	Hashes []uint64 // in rising order
	// The list ends with this position. Without a key, it reaches to the end of the range.
	LastKey  []byte
	LastTime int64
}

const (
	// maxHeld bounds a request, and the time that a peer spends on it.
	maxHeld = 4096
	// heldBytes is what a hash takes as JSON and once it is decoded.
	heldBytes = 32
)

func hashOf(key series.Key, s chunk.Summary) uint64 {
	return series.Mix(xxhash.Sum64(key)+uint64(s.Count)) + s.Sum + s.NaNSum
}

// endsBy reports whether the list says nothing of what follows a position.
func (h *Held) endsBy(position series.Cursor) bool {
	return h != nil && len(h.LastKey) > 0 && position.Covers(series.Cursor{Key: h.LastKey, Time: h.LastTime})
}

// readPiece returns the first piece in span of the series that r is at. If it is held, its chunk is not read.
func (h *Held) readPiece(r *read.Reader, key series.Key, span piece.Range, form piece.Form) (piece.Piece, error) {
	if h != nil {
		p, err := r.Piece(span.Start, span.End, piece.Summarized)
		if _, held := slices.BinarySearch(h.Hashes, hashOf(key, p.Summary)); held || err != nil || p.Count == 0 {
			return piece.Piece{Summary: p.Summary, Last: p.Last}, err
		}
	}
	return r.Piece(span.Start, span.End, form)
}
