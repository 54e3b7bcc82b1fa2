package reconcile

import (
	"context"
	"fmt"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An input is one replica's pieces in order, fetched a page ahead.
type input struct {
	pages <-chan fetched
	rest  []byte

	// piece is the current piece, or nil at the end. Once it is decoded, samples
	// holds those that have not been merged.
	piece   stream.Record
	samples chunk.Samples
	decoder chunk.Decoder
}

type fetched struct {
	records []byte
	err     error
}

// fetch reads source in a goroutine of group, until the end, an error or ctx's end.
func fetch(ctx context.Context, group *sync.WaitGroup, source Source, req wire.ReadRequest, count func(bytes int)) *input {
	pages := make(chan fetched)
	group.Go(func() {
		for {
			page, err := source.Read(ctx, req)
			count(len(page.Records))
			select {
			case pages <- fetched{page.Records, err}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
			if page.Next.IsZero() {
				close(pages) // which alone means that nothing is missing
				return
			}
			req = req.After(page)
		}
	})
	return &input{pages: pages}
}

// advance moves to the next piece. Earlier pieces stay valid.
func (in *input) advance(ctx context.Context) (err error) {
	previous := in.piece
	in.piece, in.samples = nil, chunk.Samples{}
	for len(in.rest) == 0 {
		select {
		case page, more := <-in.pages:
			if !more || page.err != nil {
				return page.err
			}
			in.rest = page.records
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if in.piece, in.rest, err = stream.Cut(in.rest); err != nil {
		return err
	}
	if in.piece.Kind() != stream.Piece || previous != nil && previous.Position().Covers(in.piece.First()) {
		return fmt.Errorf("a replica sent %.300s out of order", in.piece.Key().String())
	}
	return nil
}

// first returns the position of the next sample.
func (in *input) first() series.Cursor {
	if in.samples.Len() > 0 {
		return series.Cursor{Key: in.piece.Key(), Time: in.samples.Times[0]}
	}
	return in.piece.First()
}

func (in *input) decode() (err error) {
	if in.samples.Len() > 0 {
		return nil
	}
	in.samples, err = in.piece.Samples(&in.decoder)
	return err
}
