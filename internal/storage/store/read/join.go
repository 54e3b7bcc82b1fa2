package read

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

const (
	// maxJoinedSegments is the most that a Joiner reads. A reader of more has long series, so what it pays for each does not count.
	maxJoinedSegments = 16
	// maxFragments is room for a series with a few in each of those.
	maxFragments = 48
	// maxPause is the most series that a Joiner leaves to its reader after one that it could not join.
	maxPause = 256
)

// A Joiner makes all the records of a plain series in one step, at a fraction of what Reader.Piece takes for them.
//
// A series is plain if no tombstone matches it, its fragments follow one another in time, their chunks are local, and each
// day's fit one piece. Nearly all series of an export are. Their pieces are then just the chunks of each day, end to end:
//
//	yesterday's segment   today's segments             memtable
//	[00:00 .. 23:59]      [00:00 .. 09:04] [09:05 .. 22:44]  [22:45 .. 23:14]
//	       23:00 |--piece--|--------------piece--------------| 22:59
//
// So it asks each segment once for all of the series' rows, trims the two fragments that the span cuts, and copies each chunk
// straight to its place in the caller's frame. It gives up on any other series, and on any failure, and leaves the reader as if
// it had not tried. So Reader.Piece alone has the rules for overlaps, deletions and damage, and both give the same pieces.
type Joiner struct {
	reader *Reader
	kind   stream.Kind
	form   piece.Form

	fragments []segment.Fragment
	// cursors has each fragment's. It is nil for one of a memtable, whose Chunk is then a place in fresh.
	cursors []*segment.Cursor
	fresh   []byte
	// lastBytes is what mostBytes has said of the last series.
	lastBytes int

	// Giving up costs more than joining gains, so after each series that is not plain it skips the next pause ones.
	pause, skipped int
}

var idleJoiners reuse.Pool[Joiner]

// Joiner returns the reader's, which makes Piece or Digest records, or nil if it has too many segments.
func (r *Reader) Joiner(kind stream.Kind) *Joiner {
	if r.joiner != nil || len(r.Segments) > maxJoinedSegments {
		return r.joiner
	}
	j := idleJoiners.Take()
	*j = Joiner{
		reader: r, kind: kind, form: piece.Joined,
		fragments: slices.Grow(j.fragments[:0], maxFragments), cursors: j.cursors, fresh: j.fresh,
	}
	if kind == stream.Digest {
		j.form = piece.Summarized
	}
	r.joiner = j
	return j
}

func (j *Joiner) close() {
	clear(j.cursors[:cap(j.cursors)])
	j.reader = nil
	idleJoiners.Put(j)
}

// Append adds a series' records in the reader's span to a batch, and reports whether it could.
// They must fit the capacity of the batch's Bytes. If it could not, the caller reads the series with Reader.Piece.
func (j *Joiner) Append(batch *stream.Batch, row table.Row) bool {
	r := j.reader
	if j.skipped < j.pause {
		j.skipped++
		return false
	}
	room := cap(batch.Bytes) - len(batch.Bytes)
	if room < j.lastBytes+j.lastBytes/4 { // neighbours are alike, and finding out would cost a rewind
		j.lastBytes -= j.lastBytes / 8 // so that one large series does not end all joining
		return false
	}
	if r.matched = r.Tombstones.AppendMatches(r.matched[:0], row.Key); len(r.matched) > 0 {
		return false
	}
	isPlain := j.gather(row)
	if j.lastBytes = j.mostBytes(row.Key); isPlain && j.lastBytes > room {
		r.Rewind()
		return false
	}
	if !isPlain || !j.join(batch, row.Key) {
		r.Rewind()
		j.pause, j.skipped = min(2*j.pause+1, maxPause), 0
		return false
	}
	j.pause /= 2
	j.skipped = j.pause
	return true
}

// gather lists the series' fragments, and reports whether they follow one another and are all at hand.
func (j *Joiner) gather(row table.Row) bool {
	r := j.reader
	j.fragments, j.cursors, j.fresh = j.fragments[:0], j.cursors[:0], j.fresh[:0]
	for _, f := range r.Segments {
		if !f.mayHold(row.Number) {
			continue
		}
		var err error
		if j.fragments, err = f.cursor().AppendFragments(j.fragments, row.Key, row.Number, r.span); err != nil {
			return false
		}
		for len(j.cursors) < len(j.fragments) {
			j.cursors = append(j.cursors, f.Cursor)
		}
	}
	for _, m := range r.Memtables {
		for _, layer := range m.load(row.Number, r.span) {
			if !j.gatherFresh(layer) {
				return false
			}
		}
	}
	j.sort()
	for i := range j.fragments {
		f := &j.fragments[i]
		needsChunk := j.cursors[i] != nil && (j.form != piece.Summarized || r.span.Cuts(&f.Summary))
		if i > 0 && f.MinTime <= j.fragments[i-1].MaxTime || needsChunk && f.Chunk.Size == 0 {
			return false
		}
	}
	return len(j.fragments) < cap(j.fragments) // or some may be missing
}

// sort puts the fragments in order of time. They nearly always are, unless the series has late samples.
func (j *Joiner) sort() {
	for i := 1; i < len(j.fragments); i++ {
		for k := i; k > 0 && j.fragments[k].MinTime < j.fragments[k-1].MinTime; k-- {
			j.fragments[k], j.fragments[k-1] = j.fragments[k-1], j.fragments[k]
			j.cursors[k], j.cursors[k-1] = j.cursors[k-1], j.cursors[k]
		}
	}
}

// gatherFresh adds the fragments of a memtable's layer. It trims and encodes them at once, since the layer has only one at hand.
func (j *Joiner) gatherFresh(layer piece.Layer) bool {
	span, codec := j.reader.span, j.reader.Union.Codec()
	for from := span.Start; from <= span.End; {
		whole, err := layer.At(from)
		if err != nil || whole.Count == 0 || whole.MinTime > span.End {
			return err == nil
		}
		var f segment.Fragment
		start := len(j.fresh)
		if j.fresh, f.Summary, err = codec.AppendPart(j.fresh, layer, whole, span, j.form); err != nil {
			return false
		}
		if len(j.fragments) == cap(j.fragments) || len(j.fresh) > piece.MaxJoinedBytes {
			return false
		}
		if f.Chunk.Offset, f.Chunk.Size = int64(start), uint32(len(j.fresh)-start); f.Count > 0 {
			j.fragments, j.cursors = append(j.fragments, f), append(j.cursors, nil)
		}
		from = whole.MaxTime + 1
	}
	return true
}

// mostBytes returns about the most that the series' records take, so that no chunk is read for one that does not fit.
func (j *Joiner) mostBytes(key series.Key) (bytes int) {
	if len(j.fragments) == 0 {
		return 0
	}
	days := (j.fragments[len(j.fragments)-1].MaxTime-j.fragments[0].MinTime)/chunk.Window + 2
	bytes = int(min(days, int64(len(j.fragments)))) * (stream.HeaderBytes + len(key))
	if j.form != piece.Summarized {
		for i := range j.fragments {
			bytes += int(j.fragments[i].Chunk.Size)
		}
	}
	return bytes
}

// join adds a record for each day's fragments. It leaves the batch as it is if it fails.
func (j *Joiner) join(batch *stream.Batch, key series.Key) bool {
	joined := *batch
	for i := 0; i < len(j.fragments); {
		var (
			sum      chunk.Summary
			first    = i
			midnight = chunk.WindowStart(j.fragments[i].MinTime) + chunk.Window
			dst      = stream.BeginRecord(joined.Bytes, key)
			body     = len(dst)
			err      error
		)
		for ; i < len(j.fragments) && j.fragments[i].MinTime < midnight; i++ {
			if dst, err = j.appendFragment(dst, i, &sum); err != nil {
				return false
			}
		}
		if sum.Count > chunk.MaxSamples || i-first > piece.MaxJoinedParts || len(dst)-body > piece.MaxJoinedBytes || cap(dst) != cap(batch.Bytes) {
			return false
		}
		if sum.Count > 0 {
			joined = stream.Batch{Bytes: dst, Last: dst[len(joined.Bytes):], Samples: joined.Samples + sum.Count}
			joined.Last.Finish(j.kind, key, sum)
		}
	}
	*batch = joined
	return true
}

// appendFragment appends the chunk of a fragment's samples in the span, if chunks are wanted, and adds them to sum.
func (j *Joiner) appendFragment(dst []byte, i int, sum *chunk.Summary) (_ []byte, err error) {
	f, cursor, span := &j.fragments[i], j.cursors[i], j.reader.span
	switch {
	case cursor == nil:
		dst = append(dst, j.fresh[f.Chunk.Offset:][:f.Chunk.Size]...)
	case span.Cuts(&f.Summary):
		codec := j.reader.Union.Codec()
		if codec.Buffer, err = cursor.AppendChunk(codec.Buffer[:0], f.Chunk); err == nil {
			dst, f.Summary, err = codec.AppendTrimmed(dst, codec.Buffer, span, j.form)
		}
	case j.form != piece.Summarized:
		dst, err = cursor.AppendChunk(dst, f.Chunk)
	}
	if f.Count > 0 {
		sum.Join(f.Summary)
	}
	return dst, err
}
