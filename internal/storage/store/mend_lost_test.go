package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// zeroChunks overwrites the chunks of some series in the store's last segment, and no page.
func zeroChunks(t *testing.T, s *Store, isLost func(key series.Key, start int64) bool) {
	v := s.versions.Current()
	f := v.Segments[len(v.Segments)-1]
	file := must(s.versions.FS.OpenReadWrite(f.Disk.Path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	c, offset := f.Open().Cursor(0), int64(0)
	check(t, read.RowsOf(s.versions, read.TableCursors(v.Tables, nil, version.AllNumbers, nil))(func(row table.Row) error {
		c.Focus(row.Key, row.Number)
		for fragment := must(c.At(series.MinTime)); fragment.Count > 0; fragment = must(c.At(fragment.MaxTime + 1)) {
			size := len(must(c.AppendEncoded(nil, nil)))
			if isLost(row.Key, fragment.MinTime) {
				must(file.WriteAt(make([]byte, size), offset))
			}
			offset += int64(size)
		}
		return nil
	}))
	scrubAll(t, s)
}

// giveUp mends the first store with an override, and returns how many calls that took.
func giveUp(t *testing.T, stores [3]*Store) (calls int) {
	opts := repair.MendOptions{PageBytes: 1 << 20, AcceptLoss: true}
	for _, peer := range stores[1:] {
		opts.Peers = append(opts.Peers, peerFunc(func(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
			calls++
			return peer.Repair.Supply(ctx, w, bytes)
		}))
	}
	check(t, stores[0].Repair.Mend(t.Context(), opts))
	return calls
}

// The peers' pieces begin and end inside the first store's fragments, since it has the samples between in another segment.
func TestARunOfLostChunksKeepsWhatAPeerCanRead(t *testing.T) {
	t.Parallel()
	const count, first = 5 * chunk.MaxSamples, 100
	var stores [3]*Store
	all, m := noisy(epoch, 1000, count, 0), model{}
	for r := range stores {
		s := newStore(t, Options{})
		s.jobs.Hold(true)
		for i := range 3 {
			save(t, s, numbered(i), all.Slice(0, first))
		}
		if r == 0 {
			flush(t, s)
		}
		for i := range 3 {
			save(t, s, numbered(i), all.Slice(first, count))
		}
		flush(t, s)
		zeroChunks(t, s, func(_ series.Key, start int64) bool {
			return r == 0 || start == epoch || start == all.Times[3*chunk.MaxSamples]
		})
		stores[r] = s
	}
	for i := range 3 {
		m.add(numbered(i), all.Slice(0, first))
		m.add(numbered(i), all.Slice(chunk.MaxSamples, 3*chunk.MaxSamples))
		m.add(numbered(i), all.Slice(4*chunk.MaxSamples, count))
	}
	giveUp(t, stores)
	holds(t, stores[0], m)
}

func TestLostReplacementsAreGivenUpTogether(t *testing.T) {
	t.Parallel()
	const count, lost = 300, 200
	var stores [3]*Store
	m := model{}
	for r := range stores {
		s := newStore(t, Options{})
		s.jobs.Hold(true)
		for _, replace := range []bool{false, true} {
			var items []write
			for i := range count {
				items = append(items, write{numbered(i), evenly(epoch, minute, 10, float64(s.Applied()))})
				if replace && i >= lost {
					m.add(numbered(i), items[i].samples)
				}
			}
			must(apply(s, must(prepare(s, items, replace))))
			flush(t, s)
		}
		zeroChunks(t, s, func(key series.Key, _ int64) bool { return m[string(key)] == nil })
		stores[r] = s
	}
	if calls := giveUp(t, stores); calls > lost/5 {
		t.Errorf("it takes %d calls to give up %d series", calls, lost)
	}
	holds(t, stores[0], m)
}
