package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestADayIsFreedOnAFullDiskAfterDeletionsOfLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small, random := newSizedDisk(), rand.New(rand.NewPCG(1, 1))
		s := newStore(t, Options{FS: small})
		for start := epoch; start < epoch+2*day; start += day {
			for i := range 60 {
				samples := evenly(start, minute, 1440, 0)
				for j := range samples.Values {
					samples.Values[j] = random.Float64()
				}
				save(t, s, numbered(i), samples)
			}
			flush(t, s)
		}
		synctest.Wait()
		small.leaveFree(0)
		before := small.tally().samples

		for i := range 20 {
			ids := make([]string, 500)
			for j := range ids {
				ids[j] = fmt.Sprintf("%x", random.Uint64())
			}
			selectors := must(selector.Unlimited().Parse(numbered(i).String(), `{id=~"`+strings.Join(ids, "|")+`"}`))
			cmd, err := s.PrepareDeletion(selectors, epoch, epoch+2*day)
			if errors.Is(err, ErrFull) {
				break
			}
			check(t, err)
			must(apply(s, cmd))
			synctest.Wait()
		}

		must(apply(s, deletion(s, "*", epoch, epoch+day-1)))
		synctest.Wait()
		if after := small.tally().samples; after > before*2/3 {
			t.Errorf("the deleted day is still on the disk: %d bytes of %d are left", after, before)
		}
	})
}
