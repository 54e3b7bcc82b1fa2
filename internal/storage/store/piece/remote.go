package piece

import (
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Remote is a fragment whose chunk lies in the archive.
type Remote struct {
	chunk.Summary
	remote.Block
}

// A RemoteSeries is all that the archive has of one series in one day, in the order of time.
type RemoteSeries struct {
	Key       series.Key
	Fragments []Remote
}

// Total describes all its samples.
func (s *RemoteSeries) Total() (total chunk.Summary) {
	for _, f := range s.Fragments {
		total.Join(f.Summary)
	}
	return total
}
