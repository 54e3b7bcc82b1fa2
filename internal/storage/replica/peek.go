package replica

import (
	"context"
	"errors"
	"io"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// peek returns what the replica holds for one sample.
func (r *Replica) peek(_ *topology.Node, req wire.PeekRequest) (wire.PeekReply, error) {
	if len(req.Key) == 0 || req.Time < series.MinTime || req.Time > series.MaxTime {
		return wire.PeekReply{}, fault.New(fault.BadRequest,
			"a sample needs a series and a time in the years 1 to 9999")
	}
	after := series.Cursor{Key: req.Key, Time: req.Time - 1}
	one := stream.Request{Start: req.Time, End: req.Time, After: after, Through: req.Key}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	v := r.session.Load().view.Load()
	source, err := r.Scan(ctx, one, selector.Filter{{}})
	if err != nil {
		return wire.PeekReply{}, err
	}
	defer source.Close()
	reply := wire.PeekReply{LastEdit: new(v.editName(0))}
	for {
		switch record, err := source.Next(); {
		case errors.Is(err, io.EOF):
			return reply, nil
		case err != nil:
			return wire.PeekReply{}, err
		case record.Kind() == stream.Edit:
			*reply.LastEdit = v.editName(record.EditIndex())
		case record.Kind() == stream.Piece:
			samples, err := new(chunk.Decoder).Decode(record.Chunk())
			if err != nil {
				return wire.PeekReply{}, err
			}
			reply.Held, reply.Bits = true, math.Float64bits(samples.Values[0])
			return reply, nil
		}
	}
}
