// Package worker does the tasks of in-cluster exports on a query server: it turns a range of keys
// into one Parquet file, and uploads that with the URLs that the driver signs. It also does those of backups and restores.
//
// A [Worker] has no credentials, writes only below the topology's export_to, and keeps nothing after a task. For
// example, [Worker.Run] encodes a part, and waits until a [Worker.Poll] brings its signature. If the polls stop, the
// task ends.
package worker

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/encode"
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
// The query may call ending once it has received nearly all of its result.
type Opener func(ctx context.Context, taskBytes int64, ending func()) (Source, error)

// Run does a task. It ends early with ctx, or when nobody polls.
// resampling is set if the source has stored samples, and the task computes its rows from them.
func (w *Worker) Run(ctx context.Context, t task.Task, resampling *promql.Resampling, open Opener) (task.Outcome, error) {
	columns, err := table.NewColumns(t.LabelColumns)
	if err := cmp.Or(err, t.Layout.Check()); err != nil {
		return task.Outcome{}, fault.New(fault.BadRequest, "%v", err)
	}
	size := sizeTask(w.Ledger, w.Cores, columns, t.Layout, resampling)
	size.lists = t.List && size.isRoomy()
	return w.supervise(ctx, t, size.partBytes, func(ctx context.Context, running *runningTask) (task.Outcome, error) {
		source, err := open(ctx, size.bytes(), running.noteEnding)
		if err != nil {
			return task.Outcome{}, err
		}
		defer source.Close()
		defer context.AfterFunc(source.Context(), func() { running.cancel(context.Cause(source.Context())) })()
		return running.write(ctx, t, size, source)
	})
}

// supervise lets polls find a task while it does its work.
func (w *Worker) supervise(
	ctx context.Context, t task.Task, partBytes int, work func(context.Context, *runningTask) (task.Outcome, error),
) (outcome task.Outcome, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &runningTask{worker: w, cancel: cancel, signatures: newSignatures(partBytes), list: newBacklog(), news: make(chan struct{}, 1)}
	running.driver = watchDriver(t, cancel)
	defer running.driver.stop()
	running.sourcesMemory = w.Ledger.Empty(flow.Overdraft)
	defer running.releaseSources()
	if _, exists := w.tasks.LoadOrStore(t.ID, running); exists {
		return outcome, fault.New(fault.Unavailable, "the task is running already")
	}
	defer w.tasks.Delete(t.ID)

	if outcome, err = work(ctx, running); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return outcome, w.explain(err)
}

func (w *Worker) link(t task.Task) (s3.Link, error) {
	transport, err := w.Transport()
	return s3.Link{Transport: transport, Patience: t.Patience, Trailers: t.Trailers}, err
}

// explain marks this server's refusal of memory if no query or write is in the way. A task may fit
// its pool's limit and still never get in, since its own message takes some of the common bytes.
func (w *Worker) explain(err error) error {
	if !fault.Is(err, fault.MemoryBudget) {
		return err
	}
	refusal := *fault.From(err)
	if refusal.Node != "" || refusal.NeverFits() || w.Ledger.Borrowed(flow.Large, flow.Small, flow.Saving, flow.Background) > 0 {
		return err
	}
	refusal.Reason = fault.TooSmall
	refusal.Message = "the server has too little memory for the task, even with no other work; " +
		"raise the server's memory, shorten the query, or leave out --in-cluster"
	return &refusal
}

// IsWatched reports whether a running task may still be ended for its root's silence.
func (w *Worker) IsWatched(id string) bool {
	found, ok := w.tasks.Load(id)
	return !ok || found.(*runningTask).driver.isWatched()
}

// Poll hands a task its signatures, and returns its status.
func (w *Worker) Poll(ctx context.Context, poll task.Poll) task.Status {
	found, ok := w.tasks.Load(poll.ID)
	if !ok {
		return task.Status{}
	}
	running := found.(*runningTask)
	defer running.driver.notePoll(poll.Unwatch)()
	running.signatures.accept(poll)
	running.challenges.accept(poll.Echo)
	if poll.Sources != nil {
		running.renewSources(poll.Sources)
	}
	for limit := time.After(task.PollWait); ; {
		if status, urgent := running.status(poll); urgent {
			return status
		}
		select {
		case <-running.signatures.needed:
		case <-running.list.grown:
		case <-running.news:
			status, _ := running.status(poll)
			return status
		case <-limit:
			status, _ := running.status(poll)
			return status
		case <-ctx.Done():
			return task.Status{}
		}
	}
}

type runningTask struct {
	worker     *Worker
	cancel     context.CancelCauseFunc
	driver     *driverWatch
	sources    atomic.Pointer[[]string]
	signatures *signatures
	challenges challenges
	list       *backlog
	// news is signalled when the driver should have a status at once.
	news chan struct{}

	mu      sync.Mutex
	written task.Written
	ending  bool
	// sourcesMemory holds the sources that a poll has brought, which outlive it. It is nil once the task has ended.
	sourcesMemory *flow.Reservation
}

func (r *runningTask) noteEnding() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ending = true
	flow.Signal(r.news)
}

// write makes the task's file.
func (r *runningTask) write(ctx context.Context, t task.Task, size taskSize, source Source) (task.Outcome, error) {
	link, err := r.worker.link(t)
	if err != nil {
		return task.Outcome{}, err
	}
	parts := s3.NewWriter(ctx, link, r.sign, s3.NewBuffers(size.parts, size.partBytes), 1)
	upload := encode.NewParquetUpload(parts, size.columns, t.Layout)
	defer upload.Discard()
	upload.File.Computed = result.Computed(t.Parameters.Get("query"), t.Parameters.Get("agg"), t.Parameters.Get("step") != "")
	if size.lists {
		upload.File.Lister = parquet.NewLister(size.columns, t.State.Position.Key, func(block []byte) error { return r.list.add(ctx, block) })
	}

	p := &encode.Pipeline{State: t.State}
	p.Encoding = encode.BoundedParquet{
		Columns: size.columns, PlainValues: t.PlainValues, Layout: t.Layout, Resampling: size.resampling,
		BlockSamples: size.blockSamples, BatchBytes: size.batchBytes(),
		HasTime: func() bool { return size.isRoomy() && parts.IsHeldUp() },
	}.Encoding()
	p.Batcher = result.Batcher{Frames: source, RunBytes: runBytes, HoldsNoFrames: true}
	defer p.Batcher.Close()
	p.Write = upload.File.Add
	footer, groups := growth{limit: size.footerBytes}, growth{limit: parquet.MaxOrdinals * 7 / 8}
	p.Written = func(series, _ int64, _ bool) error {
		// The batches that are under way will be written too.
		if file := upload.File; footer.reaches(file.FooterBytes(), size.encoders) || groups.reaches(file.Groups(), size.encoders) || file.Size() >= maxFileBytes {
			p.Stop()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written = task.Written{
			Series: r.written.Series + series, Samples: upload.File.Rows(), Bytes: upload.File.Size(),
		}
		return nil
	}
	if err := p.Run(ctx, size.encoders, func() {}); err != nil {
		return task.Outcome{}, blameStore(err)
	}
	whole := p.End() == io.EOF //nolint:errorlint // an error that only wraps it is a failure
	if p.End() != nil && !whole {
		return task.Outcome{}, p.End()
	}
	outcome := task.Outcome{State: p.State, BetweenSeries: p.BetweenSeries, Columns: p.Columns.Load(), Done: whole}
	if upload.File.Rows() > 0 {
		err = r.finish(ctx, upload, &outcome)
	}
	return outcome, blameStore(err)
}

// finish returns once the store has the file, and the driver its list of series.
func (r *runningTask) finish(ctx context.Context, upload *encode.ParquetUpload, outcome *task.Outcome) (err error) {
	if lister := upload.File.Lister; lister != nil {
		if err := lister.Flush(); err != nil {
			return err
		}
	}
	if outcome.File, outcome.Parts, err = upload.Finish(); err == nil {
		err = r.list.await(ctx, 0)
	}
	return err
}

// A growth follows a figure of a file, batch by batch.
type growth struct{ last, limit int }

// reaches reports whether so many more batches like the last would take the figure to its limit.
func (g *growth) reaches(figure, batches int) bool {
	step := figure - g.last
	g.last = figure
	return figure+batches*step >= g.limit
}

// blameStore tells the driver that an upload's failure is no sign of a lost worker.
func blameStore(err error) error {
	if !fault.Is(err, fault.Unavailable) && !s3.IsRefusal(err) {
		return err
	}
	return &fault.Error{Code: fault.From(err).Code, Message: err.Error(), Reason: fault.ReasonOf(err), Store: true}
}

// sign is the task's s3.Signer.
func (r *runningTask) sign(ctx context.Context, part s3.Digest) (s3.Signature, error) {
	signature, err := r.signatures.await(ctx, part)
	if err != nil {
		return signature, err
	}
	return signature, r.worker.CheckAddress(signature.URL)
}

// status is urgent if a part waits for its signature, a challenge for its echo, or some of the list for the driver.
func (r *runningTask) status(poll task.Poll) (status task.Status, urgent bool) {
	status.Unsigned, urgent = r.signatures.unsigned()
	status.List, status.Challenge = r.list.after(poll.ListBytes), r.challenges.newest()
	r.mu.Lock()
	defer r.mu.Unlock()
	status.Written, status.Ending = r.written, r.ending
	return status, urgent || len(status.List) > 0 || status.Challenge != ""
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
