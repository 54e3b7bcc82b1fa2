package store

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAWaitingScanKeepsNoSealedHead(t *testing.T) {
	s, m := openStore(t, Options{FS: newDisk(t), Memory: 1 << 20}), model{}
	for i := range 2 {
		check(t, put(s, m, numbered(i), run(0, 1000, 10, 1)))
	}
	source := must(s.Scan(everything(s), selector.Filter{nil}))
	defer source.Close()
	must(source.Next())

	first := weak.Make(s.view.Load().active().Head)
	for i := 2; s.Stats().Segments == 0; i++ {
		check(t, put(s, m, numbered(i), run(0, 1000, 10, 1)))
	}
	s.jobs.running.Wait()
	if runtime.GC(); first.Value() != nil {
		t.Error("the sealed head is still in memory")
	}
	rest, err := describe(source, nil)
	check(t, err)
	sameLines(t, rest, m.records(everything(s), selector.Filter{nil})[1:])
}

func TestAQueryPassesOverOtherMetrics(t *testing.T) {
	t.Parallel()
	const each = 8000
	names := []string{"a", "m", "m\x00", "mm", "z"}
	key := func(i int) series.Key {
		labels := map[string]string{"id": fmt.Sprint(i)}
		if i%1000 != 1 { // those without a name come last
			labels["__name__"] = names[i/each]
		}
		if i%1000 == 2 { // these come first
			labels["Zone"] = "1"
		}
		return must(series.KeyFromMap(labels))
	}
	m := model{}
	for i := range each * len(names) {
		m.write(key(i), run(0, 1, 1, float64(i)), false, 0, new(Result))
	}
	for _, memory := range []int64{1 << 20, 1 << 30} { // mostly sealed, and fresh
		var reads atomic.Int64
		s := openStore(t, Options{Memory: memory, FS: intercept(newDisk(t), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
			}
			return nil
		})})
		fill(t, s, each*len(names), 0, key)
		scan := func(req stream.Request, selectors ...string) int64 {
			reads.Store(0)
			filter := compile(selectors...)
			sameLines(t, must(describe(must(s.Scan(req, filter)), nil)), m.records(req, filter))
			return reads.Load()
		}
		for _, after := range []series.Cursor{{}, {Key: key(2)}, {Key: key(7)}, {Key: key(each + 7)}, {Key: key(1)}} {
			req := stream.Request{End: 1, After: after}
			scan(req, `{__name__="m"}`)
			scan(req, `{__name__=~"z|m",id=~".*2"}`)
			scan(req, `{__name__="mm"}`, `{__name__="a",Zone="1"}`)
			scan(req, `{__name__="mm"}`, `{id="1001"}`)
			scan(req, `{__name__=~"m|",id=~".*1"}`)
		}
		named, unnamed := scan(everything(s), `{__name__="n"}`), scan(everything(s), `{id="none"}`)
		if named > unnamed/4 {
			t.Errorf("finding no such metric takes %d reads, and no such label %d", named, unnamed)
		}
	}
}
