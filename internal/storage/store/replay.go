package store

import (
	"context"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A replica that starts, or catches up, has a backlog of commands to apply. Nearly all their samples only extend the tail
// of a series in the memtable, which touches nothing that another series uses. So workers take a run of commands in two steps.
// First each reads a part of the commands, and deals their samples out by series. Then each pushes the samples of
// a share of the series, with a head.Pusher. The few other samples are added afterwards.
// Their order does not matter, since a leader has accepted no two for the same series and time.

const (
	// A store has a worker for each bytesPerWorker of its budget.
	bytesPerWorker, maxReplayWorkers = 192 << 20, 12
	// With more shares than workers, one that starts late takes fewer.
	sharesPerWorker = 3
	// A run of commands is worth the workers from minRunBytes on. A long one spares them waits for one another,
	// but takes six times its size from a memtable that may be full. So only a large store has runs beyond one command's limit.
	minRunBytes, runBytesPerWorker = 32 << 10, 256 << 10
)

func replayWorkers(b budget.Budget) int {
	return max(min(int(b/bytesPerWorker), runtime.GOMAXPROCS(0), maxReplayWorkers), 1)
}

// ApplyBacklog is Apply for the first few of some consecutive entries, of which the first has the given index. It is
// quicker, but takes more CPU. It returns how many it has applied, all with an empty Result. If that
// is none, the first needs Apply, which also reports any failure.
func (s *Store) ApplyBacklog(ctx context.Context, first uint64, commands [][]byte) (applied int) {
	return s.applyBacklog(ctx, first, commands, replayWorkers(s.versions.Budget))
}

func (s *Store) applyBacklog(ctx context.Context, first uint64, commands [][]byte, workers int) (applied int) {
	if workers < 2 || s.enter(ctx) != nil {
		return 0
	}
	defer s.applying.Unlock()
	v, state := s.versions.Current(), &s.machine.state
	run, bytes := acceptedRun(commands, v.Generation(), max(workers*runBytesPerWorker, MaxCommandBytes))
	if bytes < minRunBytes || first <= state.Index || state.Marked.Bitmap != nil || v.Backlog > 0 || s.makeRoom(ctx) != nil {
		return 0
	}
	w, err := s.newWriter()
	if err != nil {
		return 0
	}
	defer w.close()
	w.index = first + uint64(len(run)) - 1
	s.machine.begun.Store(w.index)
	w.active.ReplayCost += int64(len(run) + bytes/bytesPerCost)
	if w.addInParallel(run, bytes, workers) != nil {
		return 0 // a command is malformed, which Apply reports
	}
	s.advance(w.index)
	return len(run)
}

// acceptedRun returns the first commands that only add accepted samples and new series, and their size.
func acceptedRun(commands [][]byte, generation uint64, maxBytes int) (run [][]byte, bytes int) {
	var r command.Reader
	for i, cmd := range commands {
		if command.KindOf(cmd) != command.Accepted || bytes+len(cmd) > maxBytes || r.Reset(cmd) != nil || r.Generation != generation {
			return commands[:i], bytes
		}
		bytes += len(cmd)
	}
	return commands, bytes
}

// A runCommand is a command, and the number that its first key gets. Those of an accepted command are all new.
type runCommand struct {
	command     []byte
	firstNumber uint64
}

// A replay is the scratch memory for one run of commands.
type replay struct {
	commands []runCommand
	parts    []replayPart
	rests    [][]head.Sample // what the pusher of each share has refused
}

var idleReplays = sync.Pool{New: func() any { return new(replay) }}

func (w *writer) addInParallel(run [][]byte, bytes, workers int) error {
	r := idleReplays.Get().(*replay)
	defer r.recycle()
	next := w.store.machine.state.NextNumber
	for _, cmd := range run {
		_ = w.commands.Reset(cmd) // acceptedRun has read it
		r.commands, next = append(r.commands, runCommand{cmd, next}), next+uint64(len(w.commands.Keys))
	}
	samples := w.active.Samples
	day := chunk.WindowStart(max(samples.Times.End, series.MinTime))
	r.divide(bytes, workers, day)
	inParallel(workers, len(r.parts), func(i int) { r.parts[i].err = r.parts[i].read() })
	count, times := 0, version.NoTimes
	for i := range r.parts {
		if err := r.parts[i].err; err != nil {
			return err
		}
		count, times = count+r.parts[i].count, times.Hull(r.parts[i].times)
	}

	w.active.Mu.Lock()
	defer w.active.Mu.Unlock()
	// Nothing may fail once the new series have their numbers, since Apply would number them again.
	for _, cmd := range run {
		if err := errors.Join(w.commands.Reset(cmd), w.numberKeys(true)); err != nil {
			return err
		}
	}
	pushers := samples.Pushers(len(r.rests), count)
	inParallel(workers, len(pushers), func(share int) {
		rest := r.rests[share][:0]
		for i := range r.parts {
			rest = pushers[share].Push(r.parts[i].shares[share], rest)
		}
		r.rests[share] = rest
	})
	if samples.Collect(); count > 0 {
		w.active.ReplayCost += int64(count)
		w.count(times, count)
	}
	return w.addRests(r)
}

// addRests adds what the workers have left.
func (w *writer) addRests(r *replay) (err error) {
	for _, rest := range r.rests {
		for some := range slices.Chunk(rest, head.WarmSeries) {
			w.active.Samples.WarmSamples(some)
			for i := 0; i < len(some) && err == nil; i++ {
				err = w.active.Samples.AddSample(some[i], &w.head)
			}
		}
	}
	for i := range r.parts {
		for items := range slices.Chunk(r.parts[i].others, head.WarmSeries) {
			for w.warm(items); len(items) > 0 && err == nil; {
				items, err = w.addFirst(items)
			}
		}
	}
	return err
}

// divide gives each worker a part with about the same number of the commands' bytes.
func (r *replay) divide(bytes, workers int, day int64) {
	r.parts = slices.Grow(r.parts[:0], workers)[:workers]
	r.rests = slices.Grow(r.rests[:0], sharesPerWorker*workers)[:sharesPerWorker*workers]
	commands, taken := r.commands, 0
	for i := range r.parts {
		n := 0
		for ; n < len(commands) && taken*workers < bytes*(i+1); n++ {
			taken += len(commands[n].command)
		}
		p := &r.parts[i]
		p.commands, p.day, p.shares, commands = commands[:n], day, slices.Grow(p.shares[:0], len(r.rests))[:len(r.rests)], commands[n:]
	}
}

func (r *replay) recycle() {
	clear(r.commands)
	r.commands = r.commands[:0]
	for i := range r.parts {
		p := &r.parts[i]
		clear(p.others)
		*p = replayPart{shares: p.shares, others: p.others[:0]}
	}
	idleReplays.Put(r)
}

// inParallel calls do for each number below count. Whichever of the workers is free takes the next, since some start late.
func inParallel(workers, count int, do func(int)) {
	var (
		next    atomic.Int64
		running sync.WaitGroup
	)
	work := func() {
		for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
			do(i - 1)
		}
	}
	for range workers - 1 {
		running.Go(work)
	}
	work()
	running.Wait()
}

// A replayPart is some consecutive commands of a run, and their items.
type replayPart struct {
	commands []runCommand
	day      int64

	shares [][]head.Sample // the single samples of that day, by the share of their series
	count  int             // of those
	times  piece.Range     // of those
	others []command.Item
	err    error

	reader command.Reader
	items  [head.WarmSeries]command.Item
	runs   batch.Decoder
}

func (p *replayPart) read() error {
	p.times = version.NoTimes
	for i := range p.shares {
		p.shares[i] = p.shares[i][:0]
	}
	for _, cmd := range p.commands {
		if err := p.reader.Reset(cmd.command); err != nil {
			return err
		}
		for i := range p.reader.Keys {
			p.reader.Numbers = append(p.reader.Numbers, cmd.firstNumber+uint64(i))
		}
		for {
			items, err := p.reader.Read(p.items[:])
			if err != nil {
				return err
			}
			if len(items) == 0 {
				break
			}
			if err := p.take(items); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *replayPart) take(items []command.Item) error {
	for i := range items {
		item := &items[i]
		if item.Value != nil && uint64(item.Time-p.day) < uint64(chunk.Window) {
			// Fibonacci hashing of groups of neighbours, whose places in the index share cache lines.
			share, _ := bits.Mul64(item.Number/64*0x9e3779b97f4a7c15, uint64(len(p.shares)))
			p.shares[share] = append(p.shares[share], head.Sample{Number: item.Number, Time: item.Time, Value: value.ReadScaled(item.Value)})
			p.count, p.times = p.count+1, p.times.Hull(piece.Range{Start: item.Time, End: item.Time})
			continue
		}
		if item.Value == nil {
			if _, err := p.runs.Decode(item.Run); err != nil { // while the run of commands may still fail
				return err
			}
		}
		p.others = append(p.others, *item)
	}
	return nil
}
