package store

import (
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// listInFrames closes the scan after every so many records, and opens it again at its cursor, as a pump does for a slow reader.
func listInFrames(t *testing.T, s *Store, req stream.Request, frameRecords int) (records []stream.Record) {
	for source := must(s.Scan(req, everything)); ; {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			source.Close()
			return records
		}
		if check(t, err); record.Kind() == stream.Progress {
			continue
		}
		if records = append(records, slices.Clone(record)); len(records)%frameRecords == 0 {
			req.After.Set(record.Position())
			source.Close()
			source = must(s.Scan(req, everything))
		}
	}
}

func TestAListThatIsParkedAfterEachFrameDoesLittleAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 30_000
		metered := &meteredDisk{FS: vfs.NewMem(), suffix: segmentSuffix}
		s, m := newStore(t, Options{FS: metered}), model{}
		saveMinute(t, s, m, 0, count, epoch)
		flush(t, s)
		req := stream.Request{Start: epoch, End: epoch + day, Content: stream.LabelValues, Label: "id"}
		check(t, compare(listInFrames(t, s, req, count+1), m.records(req, everything)))
		whole := metered.pages.Swap(0)
		check(t, compare(listInFrames(t, s, req, 400), m.records(req, everything)))
		if parked := metered.pages.Load(); parked > 5*whole {
			t.Errorf("the list took %d pages in frames, and %d in one go", parked, whole)
		}
	})
}
