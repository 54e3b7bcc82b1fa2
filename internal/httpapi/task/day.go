package task

import (
	"context"
	"fmt"
	"iter"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/transfer/daytask"
	"kestrelgrid.example/sluice/internal/transfer/worker"
	"kestrelgrid.example/sluice/internal/write"
)

// doDay does a task of a backup or a restore. req is what its parameters ask for.
func (s *server) doDay(ctx context.Context, t task.Task, req stream.Query, who query.Client) (task.Outcome, error) {
	if !t.Day.Part.IsValid() || who.Plan != nil || req.AllowPartial {
		return task.Outcome{}, fault.New(fault.BadRequest, "the task of a day needs a valid residue, and all raw samples")
	}
	job := &daytask.Job{Day: *t.Day, Selectors: req.Selectors, From: req.Start, To: req.End}
	job.Scan = func(ctx context.Context, content stream.Content, keys stream.Bounds) iter.Seq2[stream.Record, error] {
		req.Content, req.After, req.Through = content, keys.After, keys.Through
		return s.scan(ctx, req, who)
	}
	if t.Day.Action.Saves() {
		return s.restore(ctx, t, job)
	}
	return s.worker.RunDay(ctx, t, job)
}

func (s *server) scan(ctx context.Context, req stream.Query, who query.Client) iter.Seq2[stream.Record, error] {
	return func(yield func(stream.Record, error) bool) {
		source, err := s.Open(ctx, req, who)
		if err != nil {
			yield(nil, err)
			return
		}
		defer source.Close()
		backend.Records(ctx, source)(yield)
	}
}

// restore runs a job whose writes all belong to one attempt. Its driver withdraws that if it gets no answer.
// A driver that is killed or cut off cannot, so each call of a replacement first makes sure that the driver still waits.
func (s *server) restore(ctx context.Context, t task.Task, job *daytask.Job) (task.Outcome, error) {
	attempt, err := withdrawal.Parse(job.Attempt)
	if err != nil {
		return task.Outcome{}, err
	}
	kind := wire.Samples
	if job.Action == task.Replace {
		kind = wire.Replace
		s.Log.Warn("an operator replaces samples from a backup", "id", fmt.Sprintf("%.64s", t.Job), "start", job.From, "end", job.To)
	}
	if job.Echoes {
		ctx = write.WithClientCheck(ctx, func(ctx context.Context) error { return s.worker.AwaitDriver(ctx, t.ID) })
	}
	job.Save = func(ctx context.Context, records []byte) (task.Restored, error) {
		result, err := s.Coordinator.SavePieces(write.WithAttempt(ctx, attempt), kind, records, int64(worker.SavingFactor*job.BatchBytes))
		if fault.Is(err, fault.ShardUnavailable) { // the driver waits only for what is merely unavailable
			err = fault.New(fault.Unavailable, "%v", err).Because(fault.ReasonOf(err))
		}
		restored := task.Restored{
			Saved: int64(result.Saved), Expired: int64(result.Expired),
			Refused: int64(result.Refused - result.Expired), Conflicts: int64(result.Conflicts),
		}
		if restored.Refused > 0 && len(result.Refusals) > 0 {
			restored.Refusal = fmt.Sprintf("%.1000v", result.Refusals[0])
		}
		return restored, err
	}
	outcome, err := s.worker.RunDay(ctx, t, job)
	if err != nil && s.Coordinator.CheckEpoch(attempt) != nil {
		return task.Outcome{Day: task.DayOutcome{Epoch: s.Coordinator.Epoch()}}, nil
	}
	return outcome, err
}
