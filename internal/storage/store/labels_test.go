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

func TestAListWithinADayReadsChunksOnlyWhereAGapMayCoverItsRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const hour = 60 * minute
		metered := &meteredDisk{FS: vfs.NewMem(), suffix: segmentSuffix}
		s, m := newStore(t, Options{FS: metered}), model{}
		for i := range 300 {
			samples := evenly(epoch, minute, 1440, 1)
			samples.Times[1] += int64(i % 2) // so the times are not even
			if i < 3 {                       // nothing between 10:00 and 11:00, 12:00 or 15:00
				resumed := []int{11, 12, 15}[i] * 60
				samples.Times, samples.Values = slices.Delete(samples.Times, 601, resumed), slices.Delete(samples.Values, 601, resumed)
			}
			save(t, s, numbered(i), samples)
			m.add(numbered(i), samples)
		}
		flush(t, s)
		for _, start := range []int64{10 * hour, 10*hour + 1} {
			for _, end := range []int64{11*hour - 1, 11 * hour, 12*hour - 1, 12 * hour, 15*hour - 1, 15 * hour} {
				metered.pages.Store(0)
				req := stream.Request{Start: epoch + start, End: epoch + end, Content: stream.LabelValues, Label: "id"}
				check(t, compare(must(drain(s.Scan(req, everything))), m.records(req, everything)))
				if reads := metered.pages.Load(); reads > 10 {
					t.Errorf("listing 300 series from %d to %d took %d reads", start, end, reads)
				}
			}
		}
	})
}
