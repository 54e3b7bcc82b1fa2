package repository

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"runtime"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/daytask"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/upload"
)

const (
	// maxLocalTasks saturate one client's links, and the roots behind them.
	maxLocalTasks = 16
	// Each task keeps so many requests under way. A batch of that size has fewer pieces than a request may have chunks.
	localBatches, localBatchBytes = 4, 192 << 10
)

// Local returns a Runner that does the tasks in this process.
func (r *Repository) Local(t Tasks) Runner { return local{r, t} }

type local struct {
	repository *Repository
	Tasks
}

func (l local) AtOnce() int               { return min(cmp.Or(l.Parallel, runtime.GOMAXPROCS(0)), maxLocalTasks) }
func (local) Close(context.Context) error { return nil }

func (l local) Do(ctx context.Context, o driver.Order) (done driver.Done, err error) {
	job := &daytask.Job{
		Day: o.Day, Files: l.repository.Open(ctx, o.Day.ShardBy, o.Day.Part), Progress: func(int, int) {},
		From: o.Query.Start, To: o.Query.End, Batches: localBatches, BatchBytes: localBatchBytes,
		Scan: func(ctx context.Context, _ stream.Content, keys stream.Bounds) iter.Seq2[stream.Record, error] {
			o.Query.After, o.Query.Through = keys.After, keys.Through
			return l.scan(ctx, o.Query)
		},
		Save: func(ctx context.Context, records []byte) (task.Restored, error) {
			return l.save(ctx, o.Day.Action, records)
		},
	}
	// A restore sends all that was asked for, whatever its scope. So what the cluster refuses is counted, and not missed.
	if job.Selectors, err = selector.Unlimited().Parse(o.Query.Match...); err != nil {
		return done, err
	}
	do := func(out io.Writer) (err error) {
		buffered := bufio.NewWriterSize(out, 1<<20)
		job.Out = buffered
		done.DayOutcome, err = job.Do(ctx)
		return cmp.Or(err, buffered.Flush())
	}
	if o.NewName == nil {
		err = do(io.Discard)
		return done, err
	}
	done.Name = o.NewName()
	if err = l.repository.Folder.Create(ctx, done.Name, do); err == nil && done.File.Bytes == 0 {
		err = l.repository.Folder.Remove(ctx, done.Name)
	}
	return done, err
}

func (l local) scan(ctx context.Context, query fetch.Query) iter.Seq2[stream.Record, error] {
	return func(yield func(stream.Record, error) bool) {
		frames := l.Client.Open(query, nil, query.Shards[0])
		defer frames.Close()
		result.Records(ctx, frames)(yield)
	}
}

func (l local) save(ctx context.Context, action task.Action, records []byte) (task.Restored, error) {
	var (
		request writeproto.Encoder
		decoder chunk.Decoder
	)
	for piece, err := range stream.All(records) {
		if err != nil {
			return task.Restored{}, err
		}
		samples, err := decoder.Decode(piece.Chunk())
		if err != nil {
			return task.Restored{}, err
		}
		request.AddChunk(piece.Key(), samples)
	}
	answer, err := upload.Post(ctx, l.Client, action == task.Replace, writeproto.RelabelNever, &request)
	restored := task.Restored{Saved: answer.Saved, Expired: answer.Expired}
	if refusal, ok := errors.AsType[*fetch.StatusError](err); ok && refusal.Status == http.StatusBadRequest {
		restored.Refused = int64(request.Samples()) - answer.Saved - answer.Expired
		restored.Conflicts, _ = strconv.ParseInt(refusal.Header.Get(writeproto.ConflictsHeader), 10, 64) // or there are none
		named, _ := fetch.RefusalOf(err)
		restored.Refusal = cmp.Or(append(named.Reasons, err.Error())...)
		return restored, nil
	}
	return restored, err
}
