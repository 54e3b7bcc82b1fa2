package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Want asks a peer for the next page of what a damaged file has lost. Replicas lay their files
// out differently, so it names a range, and the peer supplies all that it holds there.
type Want struct {
	// The range is the series from After to Through, where an empty key is no bound.
	After   series.Cursor `json:"-"`
	Through series.Key
	// A segment wants their pieces from Start to End.
	Start, End int64
	// Held are the first of those pieces that the asker has in other files.
	Held *Held `json:",omitzero"`
	// SkipLost asks for the keys that the peer can read, or the samples that it knows to be current, whatever it has lost.
	SkipLost bool `json:",omitzero"`
	// A table wants those with these numbers, each as a Digest whose Sum is its number. They are 0 for a segment.
	FirstNumber, LastNumber uint64

	// The peer must have applied the entry Durable. Unless AnyEdit is set, it must
	// also be at the same LastEdit for a segment, and in the same Generation for a table.
	Durable, LastEdit, Generation uint64
	AnyEdit                       bool `json:",omitzero"`
}

// IsChecked reports whether any store may answer, since the asker checks the answer against the damaged file's own sums.
func (w *Want) IsChecked() bool { return w.Durable == 0 && w.AnyEdit && !w.SkipLost }

func (w *Want) inTable() bool { return w.LastNumber != 0 }

func (w *Want) numbers() version.NumberRange {
	return version.NumberRange{First: w.FirstNumber, Last: w.LastNumber}
}

// picks reports whether a series of a view has one of some numbers, and does not end before the range.
func (w *Want) picks(v *version.View, numbers version.NumberRange, row table.Row) bool {
	isPassed := w.After.Covers(series.Cursor{Key: row.Key, Time: series.EndOfSeries})
	return !isPassed && numbers.Has(row.Number) && !v.IsDropped(row.Number)
}

// span returns the wanted times. It reaches past the cutoff, back to what has been purged.
func (w *Want) span(v *version.View) piece.Range {
	return piece.Range{Start: max(w.Start, v.Latest.Purged), End: min(w.End, series.MaxTime)}
}

// startOf returns the first time in span that is wanted of a series.
func (w *Want) startOf(key series.Key, span piece.Range) int64 {
	if bytes.Equal(key, w.After.Key) {
		return max(span.Start, w.After.Time+1)
	}
	return span.Start
}

// A Page is the answer to a Want.
type Page struct {
	// Records are empty at the end of the range.
	Records []byte
	// Reach is the last entry whose effects they may show.
	Reach uint64
}

// A Peer is the store of another replica. Its error is an disk.ErrCorrupt only if it has said that it cannot read the samples.
type Peer interface {
	Supply(ctx context.Context, w Want, bytes int) (Page, error)
}

// Supply returns about so many bytes of what a peer wants. It holds as much as a scan. It reads nothing
// ahead and nothing outside the range, so damage in this store stops it only where both have lost the same.
func (s *Repairer) Supply(ctx context.Context, w Want, bytes int) (Page, error) {
	applied := s.host.Applied() // before the view, which then shows as much
	v, err := s.versions.Acquire()
	if err != nil {
		return Page{}, err
	}
	defer v.Release()
	if applied < w.Durable || !s.isAtEdit(&w) {
		return Page{}, ErrOutOfStep
	}
	var records stream.Record
	switch {
	case w.inTable() && w.SkipLost:
		records, err = s.supplyRemainingRows(ctx, v, &w, bytes)
	case w.inTable():
		err = s.visitRows(ctx, v, &w, w.numbers(), func(row table.Row) (bool, error) {
			records = appendRow(records, row)
			return len(records) < bytes, nil
		})
	case w.SkipLost:
		records, err = s.salvagePieces(ctx, v, &w, bytes)
	default:
		records, err = s.supplyPieces(ctx, v, &w, bytes)
	}
	switch {
	case err != nil && len(records) == 0: // otherwise the next request will meet it
		return Page{}, err
	case !s.isAtEdit(&w):
		return Page{}, ErrOutOfStep
	}
	return Page{records, s.reach()}, nil
}

// supplyPieces leaves out the pieces that are held. If it ends with such a one, a Digest says how far it has come.
func (s *Repairer) supplyPieces(ctx context.Context, v *version.View, w *Want, bytes int) (records stream.Record, _ error) {
	var passed stream.Record
	err := s.visitPieces(ctx, v, w, piece.Joined, func(key series.Key, p piece.Piece) bool {
		if passed = passed[:0]; len(p.Encoded) == 0 {
			passed = stream.AppendDigest(passed, key, p.Summary)
		} else {
			records = stream.AppendPiece(records, key, p.Summary, p.Encoded)
		}
		return len(records) < bytes && !w.Held.endsBy(series.Cursor{Key: key, Time: p.MaxTime})
	})
	return append(records, passed...), err
}

func (s *Repairer) isAtEdit(w *Want) bool {
	v := s.versions.Current()
	switch {
	case w.AnyEdit:
		return true
	case w.inTable():
		return v.Latest.Generation == w.Generation
	default:
		return v.Active.Extent().Edit == w.LastEdit && s.host.Applied() >= v.Mended
	}
}

// reach returns the last entry whose effects the store may show.
func (s *Repairer) reach() uint64 {
	return max(s.host.Begun(), s.host.Applied(), s.versions.Current().Mended)
}

// visitRows calls visit for the series in w's range of keys that have one of some numbers, until that returns false.
func (s *Repairer) visitRows(
	ctx context.Context, v *version.View, w *Want, numbers version.NumberRange, visit func(table.Row) (more bool, _ error),
) error {
	return s.visitRowsOf(ctx, v, v.Tables, w, numbers, visit)
}

// visitRowsOf is visitRows for the view's memtables and some of its tables.
func (s *Repairer) visitRowsOf(
	ctx context.Context, v *version.View, tables []*version.TableFile, w *Want, numbers version.NumberRange, visit func(table.Row) (more bool, _ error),
) error {
	var fresh []*table.Fresh
	for m := range v.Memtables {
		fresh = append(fresh, m.Series)
	}
	var rows table.Merged
	err := rows.Seek(read.TableCursors(tables, fresh, numbers, nil), w.After.Key, nil)
	for ; err == nil; err = cmp.Or(ctx.Err(), s.versions.Stopped(), rows.Next()) {
		row, order := rows.Row(), -1
		if len(w.Through) > 0 {
			order = bytes.Compare(row.Key, w.Through)
		}
		if row.Key == nil || order > 0 {
			return nil
		}
		more := true
		if row.Selected && w.picks(v, numbers, row) {
			more, err = visit(row)
		}
		if err != nil || !more || order == 0 {
			break
		}
	}
	return s.versions.Notice(err)
}

// visitPieces calls visit for the pieces in w's range, until that returns false.
// A piece that is held comes without its chunk.
func (s *Repairer) visitPieces(
	ctx context.Context, v *version.View, w *Want, form piece.Form, visit func(series.Key, piece.Piece) (more bool),
) error {
	if v.Backlog > 0 {
		return ErrOutOfStep
	}
	span := w.span(v)
	r := read.OfView(v, span)
	return s.visitRows(ctx, v, w, r.Numbers, func(row table.Row) (bool, error) {
		r.Focus(row.Key, row.Number, span)
		for from := w.startOf(row.Key, span); from <= span.End; {
			p, err := w.Held.readPiece(r, row.Key, piece.Range{Start: from, End: span.End}, form)
			if errors.Is(s.versions.Notice(err), disk.ErrCorrupt) {
				p, err = r.PieceBesideDamage(from, span.End, form)
			}
			if err != nil || p.Count == 0 {
				return true, err
			}
			if more := visit(row.Key, p); !more || p.Last {
				return more, nil
			}
			from = p.MaxTime + 1
		}
		return true, nil
	})
}

// A supply reads one range from the peers. Where one fails, perhaps on damage of its own, the next goes on.
type supply struct {
	mender *mender
	peers  []Peer // one that fails goes to the end
	pinned bool   // they are not the mender's
	want   Want
	others *others // if set, the peers are told what they need not send
	listed bool    // want.Held has been set
	// salvaging says that giveUp has been called.
	salvaging bool

	record stream.Record // peeked, and not yet popped
	unread []byte
	reach  uint64 // of the page that those are from
	ended  bool
}

func (m *mender) supply(want Want) *supply { return &supply{mender: m, peers: m.peers, want: want} }

// peek returns the next record, or nil at the end.
func (in *supply) peek() (_ stream.Record, err error) {
	if in.record == nil && len(in.unread) == 0 && !in.ended {
		err = in.fetch()
	}
	if err != nil || in.record != nil || in.ended {
		return in.record, err
	}
	record, unread, err := stream.Cut(in.unread)
	if err != nil {
		return nil, err
	}
	if in.want.After.Covers(record.First()) {
		return nil, errors.New("a peer supplied a series out of order")
	}
	in.record, in.unread = record, unread
	in.want.After.Set(record.Position())
	return record, nil
}

func (in *supply) pop() { in.record = nil }

// skipTo has the next page begin after a position, unless it does anyway, or the last has records left.
func (in *supply) skipTo(position series.Cursor) {
	if in.record == nil && len(in.unread) == 0 && !in.want.After.Covers(position) {
		in.want.After.Set(position)
	}
}

func (in *supply) fetch() error {
	m := in.mender
	if in.others != nil && (!in.listed || in.want.Held.endsBy(in.want.After)) {
		held, err := in.others.list(&in.want, min(maxHeld, 1+m.pageBytes/heldBytes))
		if err != nil {
			return err
		}
		in.want.Held, in.listed = held, true
	}
	lacking := &LossError{After: in.want.After.Clone(), Through: bytes.Clone(in.want.Through)}
	for range in.peers {
		page, err := in.peers[0].Supply(m.ctx, in.want, m.pageBytes)
		if err == nil {
			in.unread, in.reach, in.ended = page.Records, page.Reach, len(page.Records) == 0
			m.reach = max(m.reach, page.Reach)
			return nil
		}
		if err := m.stopped(); err != nil {
			return err
		}
		lacking.Answers = append(lacking.Answers, err)
		if in.peers = rotate(in.peers); in.want.Durable > 0 && !in.pinned {
			m.peers = in.peers // any peer that has come so far will do, so a hung one need not hold up each chunk
		}
	}
	if !in.want.inTable() {
		lacking.Times = &piece.Range{Start: in.want.Start, End: in.want.End}
	}
	return lacking
}

// giveUp follows a LossError. The rest of the range has only the samples that some store knows to be current.
func (in *supply) giveUp() {
	m := in.mender
	in.peers, in.others = []Peer{append(salvage{ownStore{m.repairer}}, m.peers...)}, nil
	in.pinned, in.salvaging = true, true
}

func rotate(peers []Peer) []Peer { return slices.Concat(peers[1:], peers[:1]) }

// A LossError says what no peer could supply. It does not wrap their
// answers, or a peer's damage might be taken for this store's.
type LossError struct {
	After   series.Cursor
	Through series.Key
	Times   *piece.Range // nil for a table
	Answers []error
}

func (e *LossError) Error() string {
	what := "the keys of"
	if e.Times != nil {
		what = fmt.Sprintf("the samples from %s to %s of", FormatTime(e.Times.Start), FormatTime(e.Times.End))
	}
	var answers []string
	for _, err := range e.Answers {
		answers = append(answers, err.Error())
	}
	slices.Sort(answers)
	return fmt.Sprintf("no peer can supply %s some series (%s)", what, strings.Join(answers, "; "))
}

// Series names the series, for an operator. Error does not, since its text reaches clients who may not see them.
func (e *LossError) Series() string { return formatSeries(e.After.Key, e.Through) }

// Is makes e an ErrLostEverywhere, unless some peer was away or behind, and so may yet supply the samples.
// Lost keys are none, since only MendOptions.GiveUpKeys gives them up.
func (e *LossError) Is(target error) bool {
	mayHave := func(answer error) bool { return !errors.Is(answer, disk.ErrCorrupt) }
	return target == ErrLostEverywhere && e.Times != nil && !slices.ContainsFunc(e.Answers, mayHave)
}

// OutOfStep reports whether some peer has refused only because of its place in the log.
func (e *LossError) OutOfStep() bool {
	return slices.ContainsFunc(e.Answers, func(err error) bool { return errors.Is(err, ErrOutOfStep) })
}

// FormatTime returns a time as errors and logs show it.
func FormatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }

func formatSeries(first, last series.Key) string {
	if len(last) > 0 && bytes.Equal(first, last) {
		return formatKey(last, "")
	}
	return fmt.Sprintf("the series from %s to %s", formatKey(first, "the first"), formatKey(last, "the last"))
}

func formatKey(key series.Key, ifEmpty string) string {
	if len(key) == 0 {
		return ifEmpty
	}
	return fmt.Sprintf("%.200v", key)
}
