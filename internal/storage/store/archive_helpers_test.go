package store

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A testArchive is a bucket in memory, with a client.
type testArchive struct {
	*remote.Client
	checks    *remote.Client
	ledger    *flow.Ledger
	objects   sync.Map
	published int
	delay     time.Duration
	isDown    atomic.Bool
	// checkedBytes counts the chunks that were read from any DayFiles.
	checkedBytes atomic.Int64
}

func newTestArchive(ledgerBytes int64) *testArchive {
	a := &testArchive{ledger: flow.NewStorageLedger(ledgerBytes)}
	a.Client = remote.NewClient(a.read, a.ledger, 512)
	a.checks = remote.NewClient(a.read, a.ledger, 1)
	return a
}

func (a *testArchive) read(ctx context.Context, name string, p []byte, offset int64) error {
	object, found := a.objects.Load(name)
	switch {
	case a.delay > 0 && !timing.Sleep(ctx, a.delay):
		return ctx.Err()
	case a.isDown.Load():
		return fault.New(fault.Unavailable, "the bucket is down")
	case !found:
		return fs.ErrNotExist
	}
	copy(p, object.([]byte)[offset:][:len(p)])
	return nil
}

// A publishedDay is a version of a day in a testArchive.
type publishedDay struct {
	stub.ArchivedDay
	series []*piece.RemoteSeries
	in     *testArchive
}

// backUp publishes a day of m, and deals its series to so many objects.
func (a *testArchive) backUp(m model, start int64, objects int) publishedDay {
	a.published++
	published := publishedDay{ArchivedDay: stub.ArchivedDay{Start: start, Source: fmt.Sprint("version-", a.published)}, in: a}
	contents := make(map[string][]byte)
	var encoder chunk.Encoder
	for i, key := range slices.Sorted(maps.Keys(m)) {
		one, name := &piece.RemoteSeries{Key: series.Key(key)}, fmt.Sprint(published.Source, "/", i%objects)
		for _, item := range itemsOf(one.Key, m.between(key, start, start+day-1)) {
			encoded := encoder.Append(nil, item.samples)
			one.Fragments = append(one.Fragments, piece.Remote{Summary: item.samples.Summarize(), Block: remote.Block{
				Object: remote.Object{Name: name}, Offset: int64(len(contents[name])), Size: uint32(len(encoded)), Checksum: disk.Checksum(encoded),
			}})
			contents[name] = append(contents[name], encoded...)
		}
		if one.Fragments != nil {
			published.series = append(published.series, one)
		}
	}
	for _, one := range published.series {
		for i := range one.Fragments {
			object := &one.Fragments[i].Object
			object.Size = int64(len(contents[object.Name]))
		}
	}
	for name, content := range contents {
		a.objects.Store(name, slices.Clip(content))
	}
	return published
}

func (d publishedDay) index() stub.DayIndex {
	return func() (next *piece.RemoteSeries, _ error) {
		if len(d.series) > 0 {
			next, d.series = d.series[0], d.series[1:]
		}
		return next, nil
	}
}

// files reads the chunks by a client of its own, as an archiver does. So they count as checkedBytes, and not as Requests.
func (d publishedDay) files() stub.DayFiles {
	if d.in == nil {
		return stub.DayFiles{}
	}
	return stub.DayFiles{Index: d.index(), Chunks: countedChunks{d.in.checks.Sequence(context.Background(), version.ReadAheadBytes), &d.in.checkedBytes}}
}

type countedChunks struct {
	remote.Reader
	bytes *atomic.Int64
}

func (c countedChunks) Read(b remote.Block) ([]byte, error) {
	c.bytes.Add(int64(b.Size))
	return c.Reader.Read(b)
}

// archive backs up so many days from the epoch on, and archives them in some stores.
func (a *testArchive) archive(t testing.TB, m model, days int64, stores ...*Store) {
	t.Helper()
	for d := range days {
		published := a.backUp(m, epoch+d*day, 1)
		for _, s := range stores {
			check(t, s.Offload.Archive(t.Context(), published.ArchivedDay, published.files()))
		}
	}
}
