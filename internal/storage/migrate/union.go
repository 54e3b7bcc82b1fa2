package migrate

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A vote is the value that one of a union's inputs has for a sample.
type vote struct {
	input int
	bits  uint64
}

// A union merges sorted streams of pieces into one. It serves twice: for the layers of one
// store, and for the stores of a shard. Pieces on which the inputs agree pass undecoded.
type union struct {
	inputs []*input
	// choose returns a sample's value, given the votes in the order of the inputs.
	choose func(key series.Key, t int64, votes []vote) uint64

	group   []*input // those that have samples of the earliest series and day
	votes   []vote
	key     series.Key
	samples chunk.Samples
	decoder chunk.Decoder
	encoder chunk.Encoder
	encoded []byte
	record  stream.Record
}

// An input is a source and its current piece.
type input struct {
	stream.Source
	number int
	piece  stream.Record // nil once it is used up
	ended  bool
	// samples is the piece once it had to be decoded, and the first taken of them are used.
	samples chunk.Samples
	taken   int
}

func newUnion(sources []stream.Source, choose func(series.Key, int64, []vote) uint64) *union {
	u := &union{choose: choose}
	for i, source := range sources {
		u.inputs = append(u.inputs, &input{Source: source, number: i})
	}
	return u
}

// newest chooses among the layers of one store.
func newest(_ series.Key, _ int64, votes []vote) uint64 { return votes[len(votes)-1].bits }

// Next implements stream.Source.
func (u *union) Next() (stream.Record, error) {
	if err := u.findGroup(); err != nil {
		return nil, err
	}
	piece := u.group[0].piece
	differs := func(in *input) bool { return in.taken > 0 || !in.piece.Agrees(piece) }
	if piece.Contested() || slices.ContainsFunc(u.group, differs) {
		return u.mergeGroup()
	}
	for _, in := range u.group {
		in.piece = nil
	}
	return piece, nil
}

func (u *union) findGroup() error {
	u.group = u.group[:0]
	for _, in := range u.inputs {
		if err := in.fill(); err != nil {
			return err
		}
		if in.ended {
			continue
		}
		order := -1
		if len(u.group) > 0 {
			order = in.day().Compare(u.group[0].day())
		}
		if order < 0 {
			u.group = u.group[:0]
		}
		if order <= 0 {
			u.group = append(u.group, in)
		}
	}
	if len(u.group) == 0 {
		return io.EOF
	}
	return nil
}

// mergeGroup makes the group's next piece, sample by sample.
func (u *union) mergeGroup() (stream.Record, error) {
	day := u.group[0].day()
	u.key = append(u.key[:0], day.Key...)
	u.samples.Reset()
	for u.samples.Len() < chunk.MaxSamples {
		t := int64(math.MaxInt64)
		u.votes = u.votes[:0]
		for _, in := range u.group {
			if err := in.decode(&u.decoder); err != nil {
				return nil, err
			}
			if next := in.samples.Times[in.taken]; next < t {
				t, u.votes = next, u.votes[:0]
			}
			if in.samples.Times[in.taken] == t {
				u.votes = append(u.votes, vote{in.number, math.Float64bits(in.samples.Values[in.taken])})
			}
		}
		if len(u.votes) == 0 {
			break
		}
		u.samples.Append(t, math.Float64frombits(u.choose(u.key, t, u.votes)))
		for _, v := range u.votes {
			if err := u.advance(u.inputs[v.input], day.Time); err != nil {
				return nil, err
			}
		}
	}
	u.encoded = u.encoder.Append(u.encoded[:0], u.samples)
	u.record = stream.AppendPiece(u.record[:0], u.key, u.samples.Summarize(), u.encoded)
	return u.record, nil
}

// advance moves an input past one sample, and takes it out of the group if that was its last of the day.
func (u *union) advance(in *input, day int64) error {
	in.taken++
	if in.taken < in.samples.Len() {
		return nil
	}
	in.piece = nil
	if err := in.fill(); err != nil {
		return err
	}
	if in.ended || in.day().Time != day || !bytes.Equal(in.piece.Key(), u.key) {
		u.group = slices.DeleteFunc(u.group, func(other *input) bool { return other == in })
	}
	return nil
}

// Close implements stream.Source.
func (u *union) Close() {
	for _, in := range u.inputs {
		in.Close()
	}
}

// fill reads the next piece if the last one is used up.
func (in *input) fill() error {
	if in.piece != nil || in.ended {
		return nil
	}
	piece, err := in.Next()
	if errors.Is(err, io.EOF) {
		in.ended = true
		return nil
	}
	in.piece, in.taken = piece, 0
	in.samples.Reset()
	return err
}

// day returns the piece's series, and the start of its day. No piece crosses a midnight.
func (in *input) day() series.Cursor {
	first := in.piece.First()
	first.Time = chunk.WindowStart(first.Time)
	return first
}

func (in *input) decode(decoder *chunk.Decoder) error {
	if in.samples.Len() > 0 {
		return nil
	}
	samples, err := in.piece.Samples(decoder)
	in.samples.Times = append(in.samples.Times, samples.Times...)
	in.samples.Values = append(in.samples.Values, samples.Values...)
	return err
}
