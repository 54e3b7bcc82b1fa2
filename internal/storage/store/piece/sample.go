package piece

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Layers mark the series of one thinned listing as if they had a label, so that
// a survey need not visit the others.
const (
	// SampleThin is the stream.Request.Thin of that listing.
	SampleThin = 64
	// SampleLabel is cut like a label, but no name is encoded so: it ends in an escape.
	SampleLabel = "\x01\x00\x00"
)

// InSample reports whether a series has the SampleLabel.
func InSample(key series.Key) bool { return (&stream.Request{Thin: SampleThin}).Keeps(key) }

// WithinSample reports whether req lists only series that have the SampleLabel.
func WithinSample(req *stream.Request) bool {
	return req.Thin > 0 && req.Thin%SampleThin == 0
}
