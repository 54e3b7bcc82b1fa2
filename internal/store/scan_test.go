package store

import (
	"runtime"
	"testing"
	"weak"

	"kestrelgrid.example/sluice/internal/selector"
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
