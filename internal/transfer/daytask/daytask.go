// Package daytask does the tasks of backups and restores, each of which is about one shard's day.
// A worker runs it for a bucket, and the client for a folder.
//
// A [Job] holds no more memory than it says beforehand, so a worker can reserve that first:
//
//	bytes := job.Bytes()
//	outcome, err := job.Do(ctx)
package daytask

import (
	"context"
	"io"
	"iter"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Job is a task with its ways to the cluster and to the files. An action leaves alone what it does not need.
type Job struct {
	task.Day
	// Files are the part's.
	Files []dayfile.File
	// Progress is told of more samples that have been worked through, and of more bytes written.
	Progress func(samples, bytes int)

	// Scan yields the confirmed records of some of the shard's series, each valid until the next. For stream.Digests
	// it may give pieces, and gives a Name for a series on which the replicas differ.
	Scan func(context.Context, stream.Content, stream.Bounds) iter.Seq2[stream.Record, error]
	Out  io.Writer
	// CompareBytes, if set, is how much of the earlier files a patch reads at a time.
	CompareBytes int

	// These select the samples to restore.
	Selectors []selector.Selector
	From, To  int64
	// Save writes Piece records to the cluster. Up to Batches calls run at once, with about BatchBytes each.
	Save                func(ctx context.Context, records []byte) (task.Restored, error)
	Batches, BatchBytes int
}

// Bytes returns the most that Do holds.
func (j *Job) Bytes() int64 {
	bytes := dayfile.IndexBytes + j.Part.ReaderBytes()
	if j.IsPatch() { // earlierSamples has a second index
		bytes = 2*bytes + dayfile.PiecesBytes(j.CompareBytes)
	}
	if j.Action.MakesFile() {
		return bytes + dayfile.WriterBytes + maxStretchBytes + changedBytes
	}
	return bytes + dayfile.PiecesBytes(dayfile.DefaultBatchBytes) + selector.Cost(j.Selectors) + int64((j.Batches+1)*(j.BatchBytes+stream.MaxRecordBytes))
}

// Do carries out the job's action.
func (j *Job) Do(ctx context.Context) (outcome task.DayOutcome, _ error) {
	switch j.Action {
	case task.Write, task.Rewrite:
		return j.write(ctx)
	case task.Check:
		return j.check()
	case task.Count, task.Restore, task.Replace:
		return j.restore(ctx)
	}
	return outcome, fault.New(fault.Unavailable, "this server does not know the action %.32q", j.Action)
}

func (j *Job) check() (task.DayOutcome, error) {
	lost := newLosses(j.Day)
	for i, f := range j.Files {
		if j.Part.Files[i].ReadBack {
			continue
		}
		f.Keeps = nil
		err := dayfile.NewIndex(j.Start, []dayfile.File{f}, nil).EachPiece(func(row *dayfile.Row, _ []byte) error {
			j.Progress(row.Count, 0)
			return nil
		})
		if err != nil && !lost.passOver(i, err) {
			return task.DayOutcome{}, err
		}
	}
	if len(lost.byFile) > 0 {
		return task.DayOutcome{PassedOver: lost.list()}, nil
	}
	return task.DayOutcome{}, j.checkTally()
}

func (j *Job) checkTally() error {
	var found stream.Tally
	for index := dayfile.NewIndex(j.Start, j.Files, nil); ; {
		switch row, err := index.Next(); {
		case row != nil:
			found.Add(row.Key, row.Summary)
		case err == nil && found != j.Part.Tally:
			return catalog.Lost("the files of %s for the shard %v do not hold what the catalog says", catalog.Date(j.Start), j.Part.Residue)
		default:
			return err
		}
	}
}
