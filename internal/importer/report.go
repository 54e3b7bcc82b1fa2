package importer

import "kestrelgrid.example/sluice/internal/transfer/upload"

// A Report says what an import did, whether or not it failed.
type Report struct {
	upload.Answer
	// Superseded counts those of a backup for which a later one decides.
	Superseded int64
	Skipped
	// Partial says that some export lacks shards or parts, or that every sample had expired.
	Partial bool
}

// Skipped counts what the input has that is no sample.
type Skipped struct {
	// Absent counts empty cells, Untimed rows without a time, and Duplicates the
	// values after the first for one series and time.
	Absent, Untimed, Duplicates int64
}
