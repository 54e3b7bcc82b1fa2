package worker

import (
	"cmp"
	"context"
	"io"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/daytask"
)

// SavingFactor times a job's BatchBytes is reserved for each call of its Save.
const SavingFactor = 4

// RunDay is Run for a task of a backup or a restore. The job has its ways to the cluster, and gets those to the store.
func (w *Worker) RunDay(ctx context.Context, t task.Task, job *daytask.Job) (task.Outcome, error) {
	size := sizeDay(w.Ledger, job)
	outcome, err := w.supervise(ctx, t, size.partBytes, func(ctx context.Context, running *runningTask) (task.Outcome, error) {
		memory, err := w.Ledger.Reserve(flow.Large, size.bytes(job))
		if err != nil {
			return task.Outcome{}, err
		}
		defer memory.Release()
		return running.doDay(ctx, t, size, job)
	})
	// A large patch may never fit beside its own message and scans, and a busy server cannot tell. Whole slices need less.
	isLarge := size.bytes(job) > w.Ledger.Limit(flow.Large)/2 || fault.ReasonOf(err) == fault.TooSmall
	if job.IsPatch() && isLarge && fault.Is(err, fault.MemoryBudget) {
		return task.Outcome{Day: task.DayOutcome{NeedsWhole: true}}, nil
	}
	return outcome, err
}

// A daySize is how many parts a job fills or sends at once.
type daySize struct{ parts, partBytes, socketBytes int }

func (s daySize) bytes(job *daytask.Job) int64 {
	return job.Bytes() + int64(s.parts*s.partBytes+(s.parts+1)*s.socketBytes+job.Batches*job.BatchBytes*SavingFactor+clientBytes)
}

// sizeDay is sizeTask for a job, whose batches it sets too.
func sizeDay(ledger *flow.Ledger, job *daytask.Job) daySize {
	s := daySize{partBytes: s3.PartBytes, socketBytes: cmp.Or(2*SocketBytes(ledger), tunedSocketBytes)}
	for atOnce := 4; ; atOnce, s.partBytes = atOnce-1, s3.MinPartBytes {
		if job.Action.MakesFile() {
			s.parts, job.CompareBytes = atOnce, 16<<10<<(2*atOnce)
		} else if job.Action.Saves() {
			job.Batches, job.BatchBytes = atOnce, 64<<10<<atOnce
		}
		if atOnce == 1 || s.bytes(job) <= ledger.Free(flow.Large)/2 {
			return s
		}
	}
}

func (r *runningTask) doDay(ctx context.Context, t task.Task, size daySize, job *daytask.Job) (outcome task.Outcome, _ error) {
	link, err := r.worker.link(t)
	if err != nil {
		return outcome, err
	}
	parts := s3.NewWriter(ctx, link, r.sign, s3.NewBuffers(size.parts, size.partBytes), 1)
	defer parts.Discard()
	r.sources.CompareAndSwap(nil, &t.Day.Sources)
	job.Out = storeWriter{parts}
	job.Files = job.Part.Open(job.ShardBy, func(i int) io.ReaderAt { return signedFile{ctx, link, r, i} })
	job.Progress = func(samples, bytes int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written.Samples, r.written.Bytes = r.written.Samples+int64(samples), r.written.Bytes+int64(bytes)
	}
	if outcome.Day, err = job.Do(ctx); err != nil || outcome.Day.File.Bytes == 0 {
		return outcome, catalog.MarkLost(err)
	}
	outcome.Parts, err = parts.Finish()
	return outcome, blameStore(err)
}

// renewSources keeps the old ones if there is no memory for the new. Should those expire, the driver repeats the task.
func (r *runningTask) renewSources(sources []string) {
	const headerBytes = 16
	bytes := cap(sources) * headerBytes
	for _, source := range sources {
		bytes += len(source)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sourcesMemory != nil && r.sourcesMemory.Resize(int64(bytes)) == nil {
		r.sources.Store(&sources)
	}
}

func (r *runningTask) releaseSources() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sourcesMemory.Release()
	r.sourcesMemory = nil
}

// A storeWriter keeps the store's failures apart from those of the scan that feeds it.
type storeWriter struct{ io.Writer }

func (w storeWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	return n, blameStore(err)
}

// A signedFile reads one of a task's sources, by the newest URL that the driver has sent.
type signedFile struct {
	ctx   context.Context
	link  s3.Link
	task  *runningTask
	index int
}

func (f signedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.link.ReadSigned(f.ctx, f.address, p, offset); err != nil {
		return 0, blameStore(err)
	}
	return len(p), nil
}

func (f signedFile) address() (string, error) {
	sources := *f.task.sources.Load()
	if f.index >= len(sources) {
		return "", fault.New(fault.BadRequest, "the task lacks the URL of a file")
	}
	return sources[f.index], f.task.worker.CheckAddress(sources[f.index])
}
