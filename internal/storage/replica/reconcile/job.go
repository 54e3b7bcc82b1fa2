// Package reconcile brings a store up to date from its peers, in bounded memory
// and at the cost of what differs. Catch-up, fencing and repair all use it, each
// with its own rule for the value to keep.
//
// It narrows the search by digests: to days, then to minutes, and then, if few
// samples differ among many, to buckets of series. It merges what is left piece
// by piece, and decodes only pieces that are not the same everywhere.
package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A Cell is a day or a minute, with each replica's digest of it.
type Cell struct {
	Start, Width int64
	Digests      [quorum.Size]digest.Digest
}

// Progress counts what jobs have done. It may be read while one runs.
type Progress struct {
	// Added and Replaced count the samples that were stored.
	Added, Replaced atomic.Int64
	// Fetched counts the bytes of pieces that came from peers.
	Fetched atomic.Int64
}

// A Job is one pass over all that the sources hold.
type Job struct {
	Self  int
	Store *store.Store
	// Sources holds the peers to read, and nil for Self and for any other.
	Sources [quorum.Size]Source
	// Horizon is the earliest time that all of them still keep.
	Horizon int64

	// Keep returns what the store should hold, given every source's vote. It must
	// keep a value that no source contradicts.
	Keep func(quorum.Votes) quorum.Vote
	// Overwrite replaces values that Keep has rejected.
	Overwrite func(ctx context.Context, batch []byte) error
	// Wanted, if set, may pass over a minute in which the replicas differ.
	Wanted func(minute Cell) bool
	// Alike lets one peer speak for both where their digests are equal. What it
	// says later may then not be true of the other.
	Alike bool

	Size
	Progress *Progress

	disputed atomic.Int64
}

// A Size says how much a job does at once.
type Size struct {
	PageBytes int
	// Merges is how many runs are merged together. Each asks for one page at a time,
	// so a second keeps the network busy while a peer reads its disk.
	Merges int
	// Flushes is how many batches of each merge the store works on while it goes on.
	Flushes int
}

// SizeFor returns a Size that leaves room, in the given memory, to serve a peer and a long scan.
func SizeFor(memory int64) Size {
	return Size{
		PageBytes: int(min(memory/128, MaxPageBytes)),
		Merges:    int(min(2, 1+memory/(28<<20))),
		Flushes:   int(min(8, 2+memory/(56<<20))),
	}
}

// Bytes returns the most memory that a job holds. Each merge has two pages from
// each replica, and batches on their way to the store.
func (s Size) Bytes() int64 {
	return int64(s.Merges) * (ServeBytes(s.PageBytes) + int64((2*quorum.Size+s.Flushes+3)*(s.PageBytes+pageSlack)))
}

// Run does the job. It returns the number of samples for which a peer is left
// with another value than the store. What it stored may not be on disk yet.
func (j *Job) Run(ctx context.Context) (disputed int64, _ error) {
	j.Sources[j.Self] = Local{j.Store}
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(j.Merges)
	err := j.search(ctx, func(r run) {
		merges.Go(func() error { return j.reconcileRun(ctx, r) })
	})
	err = cmp.Or(merges.Wait(), err)
	return j.disputed.Load(), err
}

// search finds the runs of minutes in which the store may lack something.
func (j *Job) search(ctx context.Context, found func(run)) error {
	wanted := func(c Cell) bool { return j.differs(c) && (j.Wanted == nil || j.Wanted(c)) }
	for rest := (wire.Span{Start: j.Horizon, End: series.MaxTime}); rest.Start <= rest.End; {
		days, end, err := j.cells(ctx, rest, digest.Day)
		if err != nil {
			return err
		}
		var missing []Cell
		for _, day := range days {
			if !j.differs(day) {
				continue
			}
			// Where nearly all of a day is missing, its minutes could save little.
			if whole := (run{day}); j.Wanted == nil && whole.count(j.Self)*sparse < whole.most() {
				missing = append(missing, day)
				continue
			}
			minutes, _, err := j.cells(ctx, run{day}.span(), digest.Minute)
			if err != nil {
				return err
			}
			for _, r := range runs(minutes, wanted) {
				found(r)
			}
		}
		for _, r := range joinDays(missing) {
			found(r)
		}
		rest.Start = end + 1
	}
	return nil
}

// cells returns the cells of span that are not empty everywhere, up to the time end.
func (j *Job) cells(ctx context.Context, span wire.Span, width int64) (_ []Cell, end int64, _ error) {
	lists, err := askAll(ctx, j.Sources, func(ctx context.Context, s Source) ([]digest.Cell, error) {
		return s.Cells(ctx, wire.DigestsRequest{Span: span, Width: width})
	})
	if err != nil {
		return nil, 0, err
	}
	end = span.End
	byStart := map[int64]Cell{}
	for i, list := range lists {
		if len(list) == wire.MaxCells {
			end = min(end, list[len(list)-1].Start+width-1)
		}
		for _, c := range list {
			cell := byStart[c.Start]
			cell.Start, cell.Width, cell.Digests[i] = c.Start, width, c.Digest
			byStart[c.Start] = cell
		}
	}
	var cells []Cell
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		if start <= end {
			cells = append(cells, byStart[start])
		}
	}
	return cells, end, nil
}

// differs reports whether some peer holds anything in c that the store may not.
func (j *Job) differs(c Cell) bool {
	return slices.ContainsFunc(c.Digests[:], func(d digest.Digest) bool { return d.Count > 0 && d != c.Digests[j.Self] })
}

// askAll asks the sources that are not nil, all at once.
func askAll[T any](ctx context.Context, sources [quorum.Size]Source, ask func(context.Context, Source) (T, error)) (answers [quorum.Size]T, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		if source != nil {
			group.Go(func() (err error) {
				answers[i], err = ask(ctx, source)
				return err
			})
		}
	}
	err := group.Wait()
	return answers, err
}
