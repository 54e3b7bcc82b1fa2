package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Purges stop long before a store is Full: as soon as a day no longer fits the free space.
func TestAWholeDayCanBeDeletedWhileDeletionsWaitForRoom(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		small, random := newSizedDisk(), rand.New(rand.NewPCG(1, 2))
		s := newStore(t, Options{FS: small, Memory: 18 << 20})
		for i := range 1000 {
			samples := evenly(epoch, minute, 1440, 0)
			for j := range samples.Values {
				samples.Values[j] = random.Float64()
			}
			save(t, s, numbered(i), samples)
		}
		flush(t, s)
		time.Sleep(time.Hour) // for the last merge, which leaves one segment of about 10 MiB
		small.leaveFree(s.versions.Budget.DiskMargin() + 1<<20)
		holdPurges(s) // each deletion would start one that runs out of room, which only takes time

		// Long lists take most of the memory for waiting deletions, and the smallest deletions take the rest.
		list := make([]string, 1000)
		for i := range list {
			list[i] = fmt.Sprintf("meter-%07d", i)
		}
		for _, text := range []string{fmt.Sprintf("{id=~%q}", strings.Join(list, "|")), "*"} {
			for range 200 {
				cmd, err := s.PrepareDeletion(must(selector.Unlimited().Parse(text)), epoch, epoch)
				if err != nil {
					break
				}
				must(apply(s, cmd))
				synctest.Wait()
			}
		}
		if waiting := len(s.versions.Current().Tombstones); s.Full() || waiting == 0 {
			t.Fatalf("the store is full: %v, and %d deletions wait", s.Full(), waiting)
		}

		if _, err := s.PrepareDeletion(must(selector.Unlimited().Parse("*")), epoch, epoch+day-1); err != nil {
			t.Errorf("the deletion of the whole day is refused: %v", err)
		}
	})
}
