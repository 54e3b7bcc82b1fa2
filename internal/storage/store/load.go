package store

import (
	"bytes"
	"context"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Load adds the Piece records of src, contested samples too, to a store at index 0, and makes them durable.
// Equal samples give equal stores, however they are cut into pieces. If it is interrupted, Wipe and start again.
func (s *Store) Load(ctx context.Context, src stream.Source) error {
	if err := s.enter(ctx); err != nil {
		return err
	}
	err := s.load(ctx, src)
	s.applying.Unlock()
	if err != nil {
		return err
	}
	return s.Flush(ctx)
}

func (s *Store) load(ctx context.Context, src stream.Source) error {
	if state := &s.machine.state; state.Index != 0 || state.NextNumber != 1 {
		return errors.New("only an empty store can be loaded")
	}
	var (
		last    series.Cursor
		number  uint64
		decoder chunk.Decoder
	)
	for ctx.Err() == nil {
		record, err := src.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case record.Kind() == stream.Progress:
			continue
		case record.Kind() != stream.Piece || last.Covers(record.First()):
			return errors.New("a record is out of order, or no piece")
		case !bytes.Equal(record.Key(), last.Key):
			number = 0
		}
		last.Set(record.Position())
		number, err = s.loadPiece(ctx, number, record, &decoder)
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// loadPiece adds a piece of the series with the given number, or of a new one if that is 0. It returns the number.
func (s *Store) loadPiece(ctx context.Context, number uint64, record stream.Record, d *chunk.Decoder) (uint64, error) {
	samples, err := record.Samples(d)
	if err != nil {
		return 0, err
	}
	if first, _ := samples.Cut(); first.Len() < samples.Len() {
		return 0, errors.New("a piece crosses midnight")
	}
	if err := s.makeRoom(ctx); err != nil {
		return 0, err
	}
	w, err := s.newWriter()
	if err != nil {
		return 0, err
	}
	defer w.close()
	if number == 0 {
		number = w.addSeries(s.versions.Hasher.ID(record.Key()), record.Key())
	}
	w.active.Mu.Lock()
	defer w.active.Mu.Unlock()
	return number, w.addRun(number, samples, record.Chunk())
}
