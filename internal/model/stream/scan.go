package stream

import (
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Scan is a Request as a storage node carries it out. The other fields are optional.
type Scan struct {
	Request

	// Wanted is the compiled form of Groups. The scan may leave out the series that it rejects.
	Wanted func(series.Key) bool
	// Borrow sets the memory that the scan has beyond its usual share to at most so many
	// bytes, and returns how many it then has.
	Borrow func(bytes int64) int64
	// Archive holds the chunks of archived days that the node has fetched for this stream.
	// It outlives the scan, so that a parked stream need not fetch them again.
	Archive *remote.Batch
}

// Wants reports whether a series' samples are worth reading.
func (s *Scan) Wants(key series.Key) bool {
	return s.Keeps(key) && (s.Wanted == nil || s.Wanted(key))
}
