package stub

import (
	"cmp"
	"context"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An Archiving is what makes a merge write a stub. It walks through the day's index beside the merge.
type Archiving struct {
	Ctx context.Context
	ArchivedDay
	Files DayCursor
	// Present are the rows of the day's stubs, whatever their source.
	Present output.KeptRows
}

// Find returns the archive's fragments of the series that r is at, if those have just r's samples.
func (a *Archiving) Find(row table.Row, r *read.Reader, span piece.Range) ([]piece.Remote, error) {
	found, err := a.Files.Seek(row.Key)
	if err = cmp.Or(context.Cause(a.Ctx), err); err != nil || found == nil {
		return nil, err
	}
	archived := found.Total()
	if archived.MinTime < span.Start {
		return nil, nil
	}
	// totalOfLayers fetches no chunk, but counts a time twice if two layers have it. So an excess is counted again, exactly.
	own, err := totalOfLayers(r.Layers, a.Start)
	if err == nil && own.Count > archived.Count {
		own, err = TotalOfPieces(r, a.Times())
	}
	if err != nil || own != archived {
		return nil, err
	}
	return found.Fragments, a.check(row, found.Fragments)
}

// check reads the chunks to which no stub points yet. The backup has read them back, but that may be weeks ago.
func (a *Archiving) check(row table.Row, fragments []piece.Remote) error {
	a.Present.Focus(row)
	for _, f := range fragments {
		isPresent, err := a.Present.Has(f)
		if err == nil && !isPresent {
			_, err = a.Files.Chunks.Read(f.Block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// totalOfLayers adds up their fragments from start on.
func totalOfLayers(layers []piece.Layer, start int64) (total chunk.Summary, _ error) {
	times := version.NoTimes
	for _, layer := range layers {
		fragment, err := layer.At(start)
		for ; err == nil && fragment.Count > 0; fragment, err = layer.At(fragment.MaxTime + 1) {
			total.Join(fragment)
			times = times.Hull(piece.Range{Start: fragment.MinTime, End: fragment.MaxTime})
		}
		if err != nil {
			return chunk.Summary{}, err
		}
	}
	total.MinTime, total.MaxTime = times.Start, times.End
	return total, nil
}

// TotalOfPieces describes the samples of the series that r is at.
func TotalOfPieces(r *read.Reader, span piece.Range) (total chunk.Summary, _ error) {
	for from := span.Start; from <= span.End; from = total.MaxTime + 1 {
		p, err := r.Piece(from, span.End, piece.Summarized)
		if err != nil || p.Count == 0 {
			return total, err
		}
		total.Join(p.Summary)
	}
	return total, nil
}
