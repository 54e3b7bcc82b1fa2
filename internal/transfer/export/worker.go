package export

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	// driverSilence ends a task whose driver is frozen, or cut off with its connections open.
	driverSilence = 10 * time.Second
	// maxPatience limits task.Task.Patience.
	maxPatience = 10 * time.Minute
)

// A Worker does the tasks of in-cluster exports on a query server.
// It has no credentials, and keeps nothing after a task.
type Worker struct {
	// ExportTo lists the URLs below which it may write.
	ExportTo []string
	// Transport returns the way to the store.
	Transport func() (http.RoundTripper, error)
	Ledger    *flow.Ledger
	// Cores is how many the server may use.
	Cores int

	tasks sync.Map // by id, of *runningTask
}

// A Source is the result of a task's query.
type Source interface {
	result.Frames
	// Context ends when the query is cancelled.
	Context() context.Context
	Close()
}

// An Opener starts a task's query, and reserves the task's own memory with it.
type Opener func(ctx context.Context, taskBytes int64) (Source, error)

// Run does a task. It ends early with ctx, or when nobody polls.
func (w *Worker) Run(ctx context.Context, t task.Task, open Opener) (outcome task.Outcome, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &runningTask{worker: w, changed: make(chan struct{}, 1), unsigned: make(map[s3.Digest]chan string)}
	running.abandoned = time.AfterFunc(driverSilence, func() {
		cancel(fault.New(fault.Unavailable, "the task's driver was silent for %v", driverSilence))
	})
	defer running.abandoned.Stop()
	if _, exists := w.tasks.LoadOrStore(t.ID, running); exists {
		return outcome, fault.New(fault.Unavailable, "the task is running already")
	}
	defer w.tasks.Delete(t.ID)

	size := sizeTask(w.Ledger, w.Cores)
	source, err := open(ctx, size.bytes())
	if err == nil {
		defer source.Close()
		defer context.AfterFunc(source.Context(), func() { cancel(context.Cause(source.Context())) })()
		outcome, err = running.write(ctx, t, size, source)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return outcome, err
}

// Poll hands a task its signatures, and returns its status.
func (w *Worker) Poll(ctx context.Context, poll task.Poll) task.Status {
	found, ok := w.tasks.Load(poll.ID)
	if !ok {
		return task.Status{}
	}
	running := found.(*runningTask)
	running.abandoned.Reset(driverSilence)
	running.accept(poll.Signed)
	for limit := time.After(task.PollWait); ; {
		if status := running.status(); len(status.Unsigned) > 0 {
			return status
		}
		select {
		case <-running.changed:
		case <-limit:
			return running.status()
		case <-ctx.Done():
			return task.Status{}
		}
	}
}

type runningTask struct {
	worker    *Worker
	abandoned *time.Timer
	changed   chan struct{} // a part has begun to wait

	mu       sync.Mutex
	written  task.Written
	unsigned map[s3.Digest]chan string
}

// write makes the task's file.
func (r *runningTask) write(ctx context.Context, t task.Task, size taskSize, source Source) (task.Outcome, error) {
	columns, err := table.NewColumns(t.LabelColumns)
	if err != nil {
		return task.Outcome{}, fault.New(fault.BadRequest, "%v", err)
	}
	transport, err := r.worker.Transport()
	if err != nil {
		return task.Outcome{}, err
	}
	link := s3.Link{Transport: transport, Patience: min(t.Patience, maxPatience)}
	upload := newParquetUpload(s3.NewWriter(ctx, link, r.sign, s3.NewBuffers(size.parts, size.partBytes), 1), columns)
	defer upload.parts.Discard()

	p := &pipeline{format: boundedParquet(columns, t.PlainValues, size.blockSamples), state: t.State}
	p.batcher = result.Batcher{Frames: source, RunBytes: runBytes, HoldsNoFrames: true}
	defer p.batcher.Close()
	p.write = upload.file.Add
	p.written = func(added Progress, _ bool) error {
		p.stopping.Store(upload.file.Size() >= maxFileBytes || upload.file.FooterBytes() >= size.footerBytes)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written = task.Written{
			Series: r.written.Series + added.Series, Samples: upload.file.Rows(), Bytes: upload.file.Size(),
		}
		return nil
	}
	if err := p.run(ctx, size.encoders, func() {}); err != nil {
		return task.Outcome{}, err
	}
	whole := p.end == io.EOF //nolint:errorlint // an error that only wraps it is a failure
	if p.end != nil && !whole {
		return task.Outcome{}, p.end
	}
	outcome := task.Outcome{State: p.state, Columns: p.columns.Load(), Done: whole}
	if upload.file.Rows() > 0 {
		outcome.File, outcome.Parts, err = upload.finish()
	}
	return outcome, err
}

// sign is the task's s3.Signer. It waits until the driver has polled the part, and has come back with its URL.
func (r *runningTask) sign(ctx context.Context, part s3.Digest) (string, error) {
	signed := make(chan string, 1)
	r.mu.Lock()
	r.unsigned[part] = signed
	r.mu.Unlock()
	flow.Signal(r.changed)
	select {
	case url := <-signed:
		return url, r.worker.CheckAddress(url)
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

func (r *runningTask) accept(signed map[int32]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for part, waiting := range r.unsigned {
		if url, ok := signed[part.Number]; ok {
			waiting <- url
			delete(r.unsigned, part)
		}
	}
}

func (r *runningTask) status() task.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return task.Status{Written: r.written, Unsigned: slices.Collect(maps.Keys(r.unsigned))}
}

// CheckAddress reports why w may not write to the URL address.
func (w *Worker) CheckAddress(address string) error {
	if s3.IsBelow(address, w.ExportTo) {
		return nil
	}
	u, err := url.Parse(address)
	if err != nil {
		return fault.New(fault.BadRequest, "the store's address is no URL")
	}
	dir, _ := path.Split(u.Path)
	folder := &url.URL{Scheme: u.Scheme, Host: u.Host, Path: dir} // without the signature
	return fault.New(fault.BadRequest, `the servers may not write to %.300s; add that address, or one above it, `+
		`to the topology's "export_to" (the flag --export-to of up and topology), and restart the query servers`,
		folder)
}
