package reconcile

import (
	"context"
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

// A merge walks the replicas' pieces side by side, and stores what Keep says.
type merge struct {
	job    *Job
	inputs [quorum.Size]*input
	// twin is the input that speaks for each replica.
	twin [quorum.Size]int
	out  *output

	added, replaced chunk.Samples
}

// front holds, by replica, the inputs whose pieces take part in one step.
type front [quorum.Size]*input

func (m *merge) run(ctx context.Context, sources [quorum.Size]Source, req wire.ReadRequest) error {
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i, source := range sources {
		if source != nil {
			m.inputs[i] = fetch(ctx, &fetchers, source, req, func(bytes int) {
				if i != m.job.Self {
					m.job.Progress.Fetched.Add(int64(bytes))
				}
			})
		}
	}
	m.out, ctx = newOutput(ctx, m.job)
	return m.out.finish(m.walk(ctx))
}

func (m *merge) walk(ctx context.Context) error {
	for spent := front(m.inputs); ; {
		for _, in := range spent {
			if in != nil && in.samples.Len() == 0 {
				if err := in.advance(ctx); err != nil {
					return err
				}
			}
		}
		f, lead := m.next()
		if lead == nil {
			return nil
		}
		switch own := f[m.job.Self]; {
		case !f.identical(lead) || lead.piece.Contested():
			if err := m.bySample(f, lead); err != nil {
				return err
			}
		case own == nil:
			m.out.copy(lead.piece)
		}
		spent = f
	}
}

// next returns the input that comes first, and all that overlap its piece.
func (m *merge) next() (f front, lead *input) {
	for _, in := range m.inputs {
		if in != nil && in.piece != nil && (lead == nil || in.first().Compare(lead.first()) < 0) {
			lead = in
		}
	}
	for i, in := range m.inputs {
		if in != nil && in.piece != nil && (in == lead || lead.piece.Position().Covers(in.first())) {
			f[i] = in
		}
	}
	return f, lead
}

// identical reports whether all pieces are the same as lead's, and untouched.
func (f front) identical(lead *input) bool {
	return !slices.ContainsFunc(f[:], func(in *input) bool {
		return in != nil && (in.samples.Len() > 0 || !in.piece.Agrees(lead.piece))
	})
}

// bySample merges the front up to the end of its shortest piece. Beyond that, the
// piece after it may hold a vote.
func (m *merge) bySample(f front, lead *input) error {
	end := int64(math.MaxInt64)
	for _, in := range f {
		if in != nil {
			if err := in.decode(); err != nil {
				return err
			}
			end = min(end, in.piece.Position().Time)
		}
	}
	m.added.Reset()
	m.replaced.Reset()
	for t := lead.first().Time; t <= end; {
		var votes quorum.Votes
		at := t
		t = math.MaxInt64
		for i, in := range f {
			if in == nil {
				continue
			}
			if s := in.samples; s.Len() > 0 && s.Times[0] == at {
				votes[i], in.samples = quorum.For(math.Float64bits(s.Values[0])), s.Slice(1, s.Len())
			}
			if in.samples.Len() > 0 {
				t = min(t, in.samples.Times[0])
			}
		}
		m.judge(at, quorum.Votes{votes[m.twin[0]], votes[m.twin[1]], votes[m.twin[2]]})
	}
	m.out.add(lead.piece.Key(), m.added)
	m.out.replace(lead.piece.Key(), m.replaced)
	return nil
}

func (m *merge) judge(t int64, votes quorum.Votes) {
	own := votes[m.job.Self]
	contradicted := func(by quorum.Vote) bool {
		return slices.ContainsFunc(votes[:], func(v quorum.Vote) bool { return v.Held && v != by })
	}
	if !contradicted(own) {
		return
	}
	keep := m.job.Keep(votes)
	switch {
	case keep == own:
	case own.Held:
		m.replaced.Append(t, math.Float64frombits(keep.Bits))
	default:
		m.added.Append(t, math.Float64frombits(keep.Bits))
	}
	if votes[m.job.Self] = keep; contradicted(keep) {
		m.job.disputed.Add(1)
	}
}
