package reconcile

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

const (
	// maxRuns bounds the passes over one day's series. Each may decode every chunk.
	maxRuns = 3
	// sparse is how many times more must be the same than differs for a search by
	// buckets to pay for its extra pass.
	sparse = 8
	// A day of at most thinDay samples takes less time to copy than to ask for, so
	// up to maxDays of them make one run. The number is odd, for the peers to take turns.
	thinDay, maxDays = 16 << 10, 31
)

// A run is a stretch of days, or of one day's minutes, that is reconciled in one pass over its series.
type run []Cell

// runs returns a few runs that hold every wanted minute.
func runs(minutes []Cell, wanted func(Cell) bool) []run {
	var all []run
	first, from := -1, -1
	last := -2
	for i, minute := range minutes {
		if !wanted(minute) {
			continue
		}
		if first < 0 {
			first = i
		}
		if i > last+1 {
			all, from = append(all, nil), i
		}
		all[len(all)-1], last = minutes[from:i+1], i
	}
	if len(all) > maxRuns {
		return []run{minutes[first : last+1]}
	}
	return all
}

// joinDays returns runs of exactly the given days.
func joinDays(days []Cell) (all []run) {
	thin := func(day Cell) bool { return run{day}.most() <= thinDay }
	for len(days) > 0 {
		n := 1
		for n < min(len(days), maxDays) && thin(days[0]) && thin(days[n]) && days[n].Start == days[n-1].Start+digest.Day {
			n++
		}
		all, days = append(all, days[:n]), days[n:]
	}
	return all
}

func (r run) span() wire.Span {
	last := r[len(r)-1]
	return wire.Span{Start: r[0].Start, End: last.Start + last.Width - 1}
}

// count returns how many samples a replica holds.
func (r run) count(replica int) (n int64) {
	for _, c := range r {
		n += c.Digests[replica].Count
	}
	return n
}

// most returns how many samples the fullest replica holds.
func (r run) most() int64 { return max(r.count(0), r.count(1), r.count(2)) }

func (r run) same(i, j int) bool {
	return !slices.ContainsFunc(r, func(c Cell) bool { return c.Digests[i] != c.Digests[j] })
}

func (j *Job) reconcileRun(ctx context.Context, r run) error {
	m := merge{job: j, twin: [quorum.Size]int{0, 1, 2}}
	sources := j.Sources
	for i := range sources {
		if r.count(i) == 0 {
			sources[i] = nil
		}
	}
	if peers := quorum.Peers(j.Self); j.Alike && r.same(peers[0], peers[1]) {
		turn := r[0].Start / digest.Day & 1 // the peers share the work
		sources[peers[1-turn]], m.twin[peers[1-turn]] = nil, peers[turn]
	}
	req := wire.ReadRequest{Span: r.span(), Bytes: j.PageBytes}
	// A sample takes a byte or more, so below this one page holds about everything.
	if own, most := r.count(j.Self), r.most(); own > int64(j.PageBytes/128) && (most-own)*sparse < most {
		var err error
		if req.Buckets, err = j.differingBuckets(ctx, sources, req.Span); err != nil {
			return err
		}
	}
	return m.run(ctx, sources, req)
}

// differingBuckets returns a bit for each bucket of series, set if a peer differs
// from the store there. It returns nil if so many differ that reading all is quicker.
func (j *Job) differingBuckets(ctx context.Context, sources [quorum.Size]Source, span wire.Span) ([]byte, error) {
	count := max(64, 1<<bits.Len(uint(j.PageBytes/64)))
	sums, err := askAll(ctx, sources, func(ctx context.Context, s Source) ([]uint64, error) {
		return sumsOf(ctx, s, span, count)
	})
	if err != nil {
		return nil, err
	}
	set, differing := make([]byte, count/8), 0
	for b := range count {
		if slices.ContainsFunc(sums[:], func(peer []uint64) bool { return peer != nil && peer[b] != sums[j.Self][b] }) {
			set[b/8] |= 1 << (b % 8)
			differing++
		}
	}
	if differing*sparse > count {
		return nil, nil
	}
	return set, nil
}

// sumsOf adds up a replica's digests of span by bucket.
func sumsOf(ctx context.Context, source Source, span wire.Span, buckets int) ([]uint64, error) {
	sums := make([]uint64, buckets)
	for req := (wire.ReadRequest{Span: span, Bytes: 8 * buckets, Sums: true}); ; {
		page, err := source.Read(ctx, req)
		if err != nil {
			return nil, err
		}
		if len(page.Records) != req.Bytes {
			return nil, fmt.Errorf("a replica sent %d bytes for %d buckets", len(page.Records), buckets)
		}
		for b := range sums {
			sums[b] += binary.LittleEndian.Uint64(page.Records[8*b:])
		}
		if page.Next.IsZero() {
			return sums, nil
		}
		req = req.After(page)
	}
}
