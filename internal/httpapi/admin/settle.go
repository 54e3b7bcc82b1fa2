package admin

import (
	"context"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

// A SettleRequest names a sample. With a value, given as IEEE 754 bits so that
// every NaN can be named, it settles the sample; without, it only looks.
type SettleRequest struct {
	Series series.Key `json:"series"`
	Time   *int64     `json:"time"`
	Bits   *uint64    `json:"bits,omitempty,string"`
}

// A Holding is what one replica holds for a sample.
type Holding struct {
	Node  string  `json:"node"`
	Bits  *uint64 `json:"bits,omitempty,string"`
	Error string  `json:"error,omitempty"`

	lastEdit *uint64
}

func (cfg Config) settle(ctx context.Context, req SettleRequest) ([]Holding, error) {
	if len(req.Series) == 0 || req.Time == nil {
		return nil, fault.New(fault.BadRequest, `"series" and "time" are needed`)
	}
	heard := cfg.Coordinator.LastEdit(req.Series)
	holdings := cfg.peek(ctx, req)
	if req.Bits == nil {
		return holdings, nil
	}
	contested, err := isContested(holdings)
	if err != nil {
		return nil, err
	}
	sample := write.Series{
		Key: req.Series, Samples: chunk.Samples{Times: []int64{*req.Time}, Values: []float64{math.Float64frombits(*req.Bits)}},
	}
	var result write.Result
	if contested { // only an edit can change that, and the leader refuses this one if there has been any
		if result, err = cfg.Coordinator.ReplaceUnlessEdited(ctx, sample, lastEditShown(holdings, heard)); err != nil {
			return nil, fault.New(fault.From(err).Code, "%v; run this again", err)
		}
	} else {
		result, err = cfg.Coordinator.Write(ctx, []write.Series{sample}) // which refuses to change a saved value
	}
	if err != nil {
		return nil, err
	}
	if result.Refused > 0 {
		return nil, fault.New(fault.BadRequest, "%v", result.Refusals[0])
	}
	cfg.Log.Warn("an operator has settled a sample",
		"series", req.Series.String(), "sample_time", *req.Time, "value", series.DescribeBits(*req.Bits))
	return cfg.peek(ctx, req), nil
}

func (cfg Config) peek(ctx context.Context, req SettleRequest) []Holding {
	t := cfg.Topology.Snapshot()
	nodes := t.Replicas(t.Placement().Shard(req.Series))
	request := wire.PeekRequest{Key: req.Series, Time: *req.Time}
	replies, errs := askEach[wire.PeekReply](ctx, cfg.Network, nodes[:], wire.Peek, same(request))
	holdings := make([]Holding, len(nodes))
	for i, reply := range replies {
		holdings[i].Node, holdings[i].lastEdit = nodes[i].Name, reply.LastEdit
		if errs[i] != nil {
			holdings[i].Error = fault.From(errs[i]).Message
		} else if reply.Held {
			holdings[i].Bits = &reply.Bits
		}
	}
	return holdings
}

// lastEditShown returns the last edit that a look has shown. Replicas of an earlier release
// do not say, so it is then the one that this server had heard of before the look.
func lastEditShown(holdings []Holding, heard uint64) uint64 {
	var named []uint64
	for _, h := range holdings {
		if h.lastEdit != nil {
			named = append(named, *h.lastEdit)
		}
	}
	if len(named) == 0 {
		return heard
	}
	return slices.MaxFunc(named, wire.CompareEdits)
}

// isContested needs the word of two replicas, since one may have missed an earlier settlement.
func isContested(holdings []Holding) (bool, error) {
	var failures []string
	marked := 0
	for _, h := range holdings {
		switch {
		case h.Error != "":
			failures = append(failures, h.Node+": "+h.Error)
		case h.Bits != nil && *h.Bits == series.ContestedNaN:
			marked++
		}
	}
	if len(holdings)-len(failures) < 2 {
		return false, fault.New(fault.Unavailable, "settling takes two replicas; %s", strings.Join(failures, "; "))
	}
	return marked+len(failures) == len(holdings), nil
}
