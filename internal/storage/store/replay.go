package store

import (
	"context"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A replica that starts, or catches up, has a backlog of commands to apply. Nearly all their samples only extend the last
// line of a series in the memtable, which touches nothing that another series uses. So several workers read the same
// commands, and each pushes the samples of its own share of the series. The few other samples are added afterwards.
// Their order does not matter, since a leader has accepted no two for the same series and time.

const (
	// A store has a worker for each bytesPerWorker of its budget. Every worker reads every command, so few are of use.
	bytesPerWorker, maxReplayWorkers = 384 << 20, 8
	// A run of commands is worth the workers from minRunBytes on. maxRunBytes bounds what they leave for afterwards.
	minRunBytes, maxRunBytes = 32 << 10, MaxCommandBytes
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
	run, bytes := acceptedRun(commands, v.Generation())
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
	if w.addInParallel(run, workers) != nil {
		return 0 // a command is malformed, which Apply reports; adding the same samples again changes nothing
	}
	s.advance(w.index)
	return len(run)
}

// acceptedRun returns the first commands that only add accepted samples and new series, and their size.
func acceptedRun(commands [][]byte, generation uint64) (run [][]byte, bytes int) {
	var r command.Reader
	for i, cmd := range commands {
		if command.KindOf(cmd) != command.Accepted || bytes+len(cmd) > maxRunBytes || r.Reset(cmd) != nil || r.Generation != generation {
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

func (w *writer) addInParallel(run [][]byte, workers int) error {
	samples := w.active.Samples
	day := chunk.WindowStart(max(samples.Times.End, series.MinTime))
	pushers := make([]*pusher, workers)
	commands, next := make([]runCommand, len(run)), w.store.machine.state.NextNumber
	for i, cmd := range run {
		_ = w.commands.Reset(cmd) // acceptedRun has read it
		commands[i], next = runCommand{cmd, next}, next+uint64(len(w.commands.Keys))
	}
	var all errgroup.Group
	w.active.Mu.Lock()
	defer w.active.Mu.Unlock()
	for i := range pushers {
		p := idlePushers.Get().(*pusher)
		defer p.recycle()
		p.samples, p.day, p.share, p.shares, p.newest, pushers[i] = samples, day, uint64(i), uint64(workers), day, p
		p.oldest = day + chunk.Window - 1
		all.Go(func() error { return p.pushAll(commands) })
	}
	err := all.Wait() // a new series has no line, so the workers have left all its samples
	for i := 0; i < len(run) && err == nil; i++ {
		if err = w.commands.Reset(run[i]); err == nil {
			err = w.numberKeys(true)
		}
	}
	for _, p := range pushers {
		if p.pushed > 0 {
			samples.Times.End = max(samples.Times.End, p.newest)
			w.active.ReplayCost += int64(p.pushed)
			w.count(piece.Range{Start: p.oldest, End: p.newest}, p.pushed)
		}
		for items := range slices.Chunk(p.rest, head.WarmSeries) {
			for w.warm(items); len(items) > 0 && err == nil; {
				items, err = w.addFirst(items)
			}
		}
	}
	return err
}

// A pusher is one worker. It takes the single samples of one day, in one of some shares of the series.
type pusher struct {
	samples       *head.Head
	day           int64
	share, shares uint64

	pushed         int
	oldest, newest int64          // bound the times of the pushed samples
	rest           []command.Item // the other items of its share

	commands   command.Reader
	items, own [head.WarmSeries]command.Item
	numbers    [head.WarmSeries]uint64
	runs       batch.Decoder
	owned      int
}

var idlePushers = sync.Pool{New: func() any { return new(pusher) }}

func (p *pusher) recycle() {
	clear(p.rest)
	*p = pusher{rest: p.rest[:0]}
	idlePushers.Put(p)
}

func (p *pusher) pushAll(run []runCommand) error {
	defer p.pushOwn()
	for _, cmd := range run {
		if err := p.commands.Reset(cmd.command); err != nil {
			return err
		}
		for i := range p.commands.Keys {
			p.commands.Numbers = append(p.commands.Numbers, cmd.firstNumber+uint64(i))
		}
		for {
			items, err := p.commands.Read(p.items[:])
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

func (p *pusher) take(items []command.Item) error {
	for i := range items {
		item := &items[i]
		if share, _ := bits.Mul64(item.Number*0x9e3779b97f4a7c15, p.shares); share != p.share { // Fibonacci hashing
			continue
		}
		if item.Value == nil {
			// Nothing may fail once the new series have their numbers, since Apply would number them again.
			if _, err := p.runs.Decode(item.Run); err != nil {
				return err
			}
		}
		if item.Value == nil || uint64(item.Time-p.day) >= uint64(chunk.Window) {
			p.rest = append(p.rest, *item)
			continue
		}
		p.own[p.owned], p.numbers[p.owned], p.newest = *item, item.Number, max(p.newest, item.Time)
		p.oldest = min(p.oldest, item.Time)
		if p.owned++; p.owned == len(p.own) {
			p.pushOwn()
		}
	}
	return nil
}

func (p *pusher) pushOwn() {
	left := len(p.rest)
	p.samples.Warm(p.numbers[:p.owned], false)
	p.rest = p.samples.Push(p.own[:p.owned], p.rest)
	p.pushed, p.owned = p.pushed+p.owned-(len(p.rest)-left), 0
}
