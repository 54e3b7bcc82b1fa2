package driver

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A Job is an export for the servers to write.
type Job struct {
	// ID is the name by which operators see and cancel the job.
	ID      string
	Client  *fetch.Client
	Query   fetch.Query
	Workers []task.Worker
	// Tasks is how many run at once. Zero means what the workers have cores for.
	Tasks int

	LabelColumns []string
	PlainValues  bool
	Layout       table.Layout
	// List asks the workers for each File's List.
	List bool

	Notify func(message string)
	// Progress is told what the finished files and the leading attempts hold together.
	Progress func(series, samples int64)
}

func (j Job) tasksAtOnce() int { return cmp.Or(j.Tasks, tasksFor(j.Workers, task.Cores)) }

// A Range is a job's keys up to Through. Its first Files files are written, and State sums them up.
type Range struct {
	Through series.Key
	State   result.State
	Files   int
	Done    bool
}

// A File is the work of an attempt that has won. If it has no rows, its upload is of no use.
type File struct {
	task.Outcome
	Upload s3.Upload
	// WholeFrom is the start that the task was given, which retention may have moved past the query's.
	WholeFrom int64
	// List has the file's series as blocks of a series file, if its worker has made those.
	List []byte
}

// An Output is where a job's files go.
//
// Each attempt has an upload of its own, and only those of the winners are added.
// So a worker that finishes late, or never stops, writes only to an upload that nobody will complete.
type Output interface {
	// Begin starts an upload for that file of that range. Only its calls, and the next's, overlap with others.
	Begin(index, file int) (s3.Upload, s3.Signer, error)
	// ChecksTrailers is s3.Bucket's.
	ChecksTrailers(s3.Upload) bool
	// Add appends a file to a range.
	Add(index int, file File)
	// Snapshot returns a function that records the files added so far, or nil if none is new. One runs at a time.
	Snapshot() (save func() error)
	// WindDown is called when the job fails. Calls that are under way must then end soon.
	WindDown()
}
