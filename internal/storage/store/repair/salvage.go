package repair

import (
	"bytes"
	"cmp"
	"context"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Where no store can read all of a range, a salvage keeps each sample that any of the three knows to be current:
// it can read the sample, and has lost nothing there of a segment that may have replaced it.
//
// A store keeps and supplies no other samples, and no mend drops one of these. So each
// mend finds the same, and the stores end alike in whichever order they mend their files.

// salvagePieces is supplyPieces for the samples that the store knows to be current. It may find none in millions
// of series, so each counts as a record, and a Digest may say how far it has come.
func (s *Repairer) salvagePieces(ctx context.Context, v *version.View, w *Want, bytes int) (records stream.Record, _ error) {
	if v.Backlog > 0 {
		return nil, ErrOutOfStep
	}
	span := w.span(v)
	r, passed := read.OfView(v, span), 0
	r.Salvager = read.NewSalvager(s.versions, r)
	rows, err := s.remainingRows(ctx, v, w, r.Numbers, bytes)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		from := w.startOf(row.Key, span)
		if err := cmp.Or(ctx.Err(), r.Salvager.FindLosses(row, piece.Range{Start: from, End: span.End})); err != nil {
			return records, s.versions.Notice(err)
		}
		r.Focus(row.Key, row.Number, span)
		for from <= span.End {
			p, err := r.Piece(from, span.End, piece.Joined)
			if err != nil {
				return records, s.versions.Notice(err)
			}
			if p.Count == 0 {
				break
			}
			if records = stream.AppendPiece(records, row.Key, p.Summary, p.Encoded); len(records) >= bytes {
				return records, nil
			}
			from = p.MaxTime + 1
		}
		if passed += rowBytes(row); passed >= bytes {
			return appendPassed(records, series.Cursor{Key: row.Key, Time: series.EndOfSeries}), nil
		}
	}
	return records, nil
}

func appendPassed(records []byte, position series.Cursor) []byte {
	return stream.AppendDigest(records, position.Key, chunk.Summary{MinTime: position.Time, MaxTime: position.Time})
}

// An ownStore is the mending store as a source of its own salvage.
type ownStore struct{ *Repairer }

// Supply implements Peer. What the store already holds durably is not ahead of it, and so has no Reach.
// Otherwise each later mend would need a peer that has come as far as this store.
func (s ownStore) Supply(ctx context.Context, w Want, bytes int) (Page, error) {
	page, err := s.Repairer.Supply(ctx, w, bytes)
	if page.Reach <= s.versions.Current().State.Index {
		page.Reach = 0
	}
	return page, err
}

// A salvage is a Peer that unites what some stores know to be current. It fails unless all of them answer.
type salvage []Peer

// Supply implements Peer. The page ends where the first of the stores' pages does.
func (stores salvage) Supply(ctx context.Context, w Want, size int) (united Page, _ error) {
	w.Held, w.SkipLost = nil, true
	var pages [][]byte
	for _, peer := range stores {
		page, err := peer.Supply(ctx, w, size/(2*len(stores))+1)
		if err != nil {
			return Page{}, err
		}
		if united.Reach = max(united.Reach, page.Reach); len(page.Records) > 0 {
			pages = append(pages, page.Records)
		}
	}
	var err error
	united.Records, err = unitePages(pages, w.After)
	return united, err
}

// unitePages returns the samples of all pages after a position, as far as each of them reaches.
func unitePages(pages [][]byte, after series.Cursor) (records []byte, _ error) {
	var (
		codec         piece.Codec
		united, spare chunk.Samples
		heads         = make([]stream.Record, len(pages))
	)
	for ended := len(pages) == 0; !ended; {
		var through series.Cursor // where the first of the heads ends
		for i, page := range pages {
			var err error
			if heads[i], _, err = stream.Cut(page); err != nil {
				return nil, err
			}
			if i == 0 || through.Covers(heads[i].Position()) {
				through = heads[i].Position()
			}
		}
		start := series.MinTime
		if bytes.Equal(after.Key, through.Key) {
			start = after.Time + 1
		}
		united.Reset()
		for i, head := range heads {
			if head.Kind() != stream.Digest && through.Covers(head.First()) {
				samples, err := head.Samples(&codec.Decoder)
				if err != nil {
					return nil, err
				}
				piece.Overlay(&united, &spare, samples.Between(start, through.Time))
			}
			if through.Covers(head.Position()) {
				pages[i] = pages[i][len(head):]
				ended = ended || len(pages[i]) == 0
			}
		}
		for rest := united; rest.Len() > 0; {
			var run chunk.Samples
			run, rest = rest.Cut()
			codec.Buffer = codec.Append(codec.Buffer[:0], run)
			records = stream.AppendPiece(records, through.Key, run.Summarize(), codec.Buffer)
		}
		if after = through; through.Time == series.EndOfSeries {
			records = appendPassed(records, through)
		}
	}
	return records, nil
}
