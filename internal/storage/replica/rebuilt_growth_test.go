package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// The override records each shard's roster, so no shard need ever report one to the rebuilt map.
func TestAClusterGrowsAfterItsMapWasRebuilt(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		f.kill(B)
		f.crash(A, C)
		f.start(A, C)
		f.pass(time.Minute)
		f.override()
		f.pass(time.Minute)
		f.crash(f.all()...)
		for _, m := range f.machines {
			f.must(m.disk.RemoveAll("/data/" + placer.Dir))
		}
		f.restartRoots()
		f.start(f.all()...)
		if f.pass(time.Minute); !f.override() {
			f.t.Fatal("nothing is overridden")
		}
		f.awaitReady(A, C)
		f.pass(time.Minute)
		f.must(f.grow(2))
	})
}
