package storage

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// archiveReport is how often a stream that waits for the archive says that it works. A spare would only fetch the same again.
const archiveReport = 20 * time.Millisecond

// waitsForArchive reports whether the scan that has returned a record holds no memory until its batch has a chunk.
// Its reservation must then go to others, or a dead bucket would stop the reads of local days too.
func waitsForArchive(batch *remote.Batch, record stream.Record) bool {
	return batch != nil && record.Kind() == stream.Progress && len(record.Key()) == 0 && batch.IsWaiting()
}

// awaitArchive waits for that chunk, unless working fails.
func awaitArchive(batch *remote.Batch, working func() error) error {
	for ; batch.IsWaiting(); batch.Wait(archiveReport) {
		if err := working(); err != nil {
			return err
		}
	}
	return nil
}
