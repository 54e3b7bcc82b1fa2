package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// goBackBeforeASplitAndAMove splits the shard and moves the parent off its first nodes. All disks then go back to before
// both, but the nodes remember the last layout. It returns the nodes that this has for the parent, which are now empty.
func (f *family) goBackBeforeASplitAndAMove() (successors []int) {
	disks := f.backUpAll()
	f.arm()()
	f.expectHalves()
	first := []int{A, B, C}
	f.must(f.give(heal.Drain, first...))
	f.awaitMoves("drained", func() bool {
		successors = f.holders(0)
		return f.areWhole(2) && !slices.ContainsFunc(successors, func(i int) bool { return slices.Contains(first, i) })
	})
	f.pass(5 * time.Second)
	later := f.layouts[0].Snapshot().Layout()
	f.crash(f.all()...)
	f.restartRoots()
	for i, disk := range disks {
		if slices.Contains(first, i) {
			f.restore(i, disk)
			continue
		}
		f.replaceFolder(i, placer.Dir, disk)
		f.replaceFolder(i, datadir.LogDir, nil)
		f.replaceFolder(i, datadir.StoreDir, nil)
	}
	for _, i := range f.all() {
		f.start(i)
		f.machines[i].placer.Adopt(later) // before the parent has started, or the map would refuse it and leave nothing to override
	}
	time.Sleep(time.Minute)
	return successors
}

func TestAnOverrideFindsHalfASplitOnDisksThatTheLayoutDoesNotName(t *testing.T) {
	long.Only(t)
	t.Run("beside empty successors", func(t *testing.T) {
		inFamily(t, func(f *family) {
			f.goBackBeforeASplitAndAMove()
			f.expectHalfSplit(0, 1)
			f.keepsSplit = true
			f.mustOverride()
			f.expect(f.half(0), A, B, C)
		})
	})
	t.Run("beside dead successors", func(t *testing.T) {
		inFamily(t, func(f *family) {
			f.crash(f.goBackBeforeASplitAndAMove()[:2]...)
			f.expectHalfSplit(1)
		})
	})
}
