package store

import (
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// An item is settled whole or not at all, but its samples may lie in more archived chunks than a batch can hold.
// So a Reading keeps what each fetched chunk has at the times of one item, and fetches the rest in further rounds.
// That takes memory by the item's samples, and not by the chunks'.
type extracts map[remote.Block]extract

type extract struct {
	asked []int64
	saved chunk.Samples // at those times
}

func extractOf(all chunk.Samples, asked []int64) extract {
	e := extract{asked: slices.Clone(asked)}
	for _, t := range asked {
		if i, found := slices.BinarySearch(all.Times, t); found {
			e.saved.Append(t, all.Values[i])
		}
	}
	return e
}

// compareStub has the batch note every chunk that the case lacks, and not only the first.
func (r *Reading) compareStub(open *verdict.Case, cursor *segment.Cursor, deleted []piece.Range) error {
	source := &stubSource{cursor: cursor, times: open.Times()}
	if len(r.Unfetched) == 0 && open.Index() == r.awaited {
		source.extracts = r.extracts
	}
	if err := open.Compare(source, deleted); err != nil {
		return err
	}
	return source.missed
}

// A stubSource is a verdict.Source that passes over the chunks which have not been fetched.
type stubSource struct {
	cursor   *segment.Cursor
	times    []int64  // of the case
	extracts extracts // nil unless it keeps any
	picked   chunk.Summary
	missed   error
}

// At implements verdict.Source.
func (s *stubSource) At(t int64) (_ chunk.Summary, err error) {
	s.picked, err = s.cursor.At(t)
	return s.picked, err
}

// Samples implements verdict.Source.
func (s *stubSource) Samples(codec *piece.Codec) (chunk.Samples, error) {
	block, isRemote, err := s.cursor.Remote()
	if err != nil {
		return chunk.Samples{}, err
	}
	first, _ := slices.BinarySearch(s.times, s.picked.MinTime)
	end, _ := slices.BinarySearch(s.times, s.picked.MaxTime+1)
	asked := s.times[first:end]
	if e, found := s.extracts[block]; found && slices.Equal(e.asked, asked) {
		return e.saved, nil
	}
	all, err := s.cursor.Samples(codec)
	if errors.Is(err, remote.ErrNotYet) {
		s.missed = err
		return chunk.Samples{}, nil
	}
	if err == nil && isRemote && s.extracts != nil {
		s.extracts[block] = extractOf(all, asked)
	}
	return all, err
}
