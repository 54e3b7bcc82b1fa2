package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// handleVotes registers the calls that query servers make.
func (r *Replica) handleVotes() {
	r.cfg.Network.Handle(wire.Write, r.write)
	r.cfg.Network.Handle(wire.Correct, r.correct)
	r.cfg.Network.Handle(wire.Settle, r.settle)
	wire.HandleJSON(r.cfg.Network, wire.Peek, r.peek)
	wire.HandleJSON(r.cfg.Network, wire.Override, r.takeOverride)
}

func (r *Replica) write(ctx context.Context, _ *topology.Node, request []byte) ([]byte, error) {
	room, samples, err := wire.CutWriteHeader(request)
	if err != nil {
		return nil, err
	}
	before := r.standing.Load()
	if !before.voting() {
		return nil, r.notReady()
	}
	result, err := before.disk.Write(ctx, samples)
	if r.report.noteWrite(err); err != nil {
		return nil, before.disk.check(err)
	}
	// The view must be read after the samples are stored: see quorum.Voter.
	after := r.standing.Load()
	if !after.voting() || after.View[r.self] != before.View[r.self] {
		return nil, r.notReady()
	}
	ack := wire.Ack{Voter: after.voter(), Cutoff: before.disk.Horizon()}
	if ack.Conflicts, err = locate(result.Conflicts[:min(room, len(result.Conflicts))], samples); err != nil {
		return nil, err
	}
	ack.Omitted = result.Conflicting - len(ack.Conflicts)
	return ack.Append(nil), nil
}

// locate names each conflict's series by its place in the batch, not by its key.
func locate(conflicts []store.Conflict, samples []byte) ([]wire.Conflict, error) {
	if len(conflicts) == 0 {
		return nil, nil
	}
	places := map[string]int{}
	var previous series.Key
	for place := 0; len(samples) > 0; {
		key, _, rest, err := batch.Cut(samples)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(key, previous) {
			places[string(key)], previous = place, key
			place++
		}
		samples = rest
	}
	located := make([]wire.Conflict, len(conflicts))
	for i, c := range conflicts {
		located[i] = wire.Conflict{Series: places[string(c.Key)], Time: c.Time, Held: c.Held}
	}
	return located, nil
}

func (r *Replica) correct(ctx context.Context, _ *topology.Node, request []byte) ([]byte, error) {
	view, samples, err := wire.CutView(request)
	if err != nil {
		return nil, err
	}
	return nil, r.overwrite(ctx, view, samples)
}

func (r *Replica) settle(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
	var req wire.SettleRequest
	if err := json.Unmarshal(request, &req); err != nil {
		return nil, fault.New(fault.BadRequest, "%s: %v", wire.Settle, err)
	}
	return []byte("{}"), r.under(req.View, func(d *disk) error {
		if own, err := r.peek(from, req.PeekRequest); err != nil || own != quorum.Contested() {
			return err
		}
		sample := chunk.Samples{Times: []int64{req.Time}, Values: []float64{math.Float64frombits(req.Bits)}}
		_, err := d.Overwrite(ctx, new(batch.Encoder).Append(nil, req.Key, sample))
		return err
	})
}

func (r *Replica) overwrite(ctx context.Context, view quorum.View, samples []byte) error {
	return r.under(view, func(d *disk) error {
		_, err := d.Overwrite(ctx, samples)
		return err
	})
}

// under replaces votes, one caller at a time, by a decision that was taken under view.
// If a replica has started since, it may have copied the old votes, and the decision is void.
func (r *Replica) under(view quorum.View, replace func(*disk) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.standing.Load()
	if !s.voting() {
		return r.notReady()
	}
	if !view.Includes(s.View) {
		return fault.New(fault.Unavailable, "a replica has restarted since the correction was decided")
	}
	return s.disk.check(replace(s.disk))
}

func (r *Replica) peek(_ *topology.Node, req wire.PeekRequest) (quorum.Vote, error) {
	if len(req.Key) == 0 || req.Time < series.MinTime || req.Time > series.MaxTime {
		return quorum.Vote{}, fault.New(fault.BadRequest, "a sample needs a series and a time in the years 1 to 9999")
	}
	after := series.Cursor{Key: req.Key, Time: req.Time - 1}
	source, err := r.Scan(stream.Request{Start: req.Time, End: req.Time, After: after, Through: req.Key}, selector.Filter{{}})
	if err != nil {
		return quorum.Vote{}, err
	}
	defer source.Close()
	for {
		switch record, err := source.Next(); {
		case errors.Is(err, io.EOF):
			return quorum.Vote{}, nil
		case err != nil:
			return quorum.Vote{}, err
		case record.Kind() == stream.Piece:
			samples, err := new(chunk.Decoder).Decode(record.Chunk())
			if err != nil {
				return quorum.Vote{}, err
			}
			return quorum.For(math.Float64bits(samples.Values[0])), nil
		}
	}
}
