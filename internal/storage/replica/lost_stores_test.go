package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func (s *story) loseManifests(replicas ...int) {
	for _, i := range replicas {
		s.damage(i, "/data/store/MANIFEST", 0, 1<<20)
	}
}

func TestAnOverrideFreesAShardWhoseStoresAreLost(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ lost, wiped, fenced, absent []int }{
		"all three":                    {lost: []int{A, B, C}},
		"beside an empty disk":         {lost: []int{A, B}, wiped: []int{C}},
		"beside an old store":          {lost: []int{A, B}, fenced: []int{C}},
		"beside one that is long gone": {lost: []int{A, B}, fenced: []int{C}, absent: []int{C}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inStory(t, options{limits: tinyLimits}, func(s *story) {
				for _, i := range c.fenced {
					s.crash(i)
					s.awaitFence(i)
				}
				s.write("trimmed", 200, A, B)
				time.Sleep(time.Minute)
				s.crash(A, B, C)
				s.wipe(c.wiped...)
				s.loseManifests(c.lost...)
				if s.want = (values{}); len(c.fenced) > len(c.absent) {
					s.want[x] = 1
				}
				present := slices.DeleteFunc([]int{A, B, C}, func(i int) bool { return slices.Contains(c.absent, i) })
				s.start(present...)
				time.Sleep(noticeTime)
				if status := s.status(A); !status.Blocked || !strings.Contains(status.Waiting, "sluice override") {
					s.t.Errorf("the status is %+v", status)
				}
				s.startAndOverride(present...)
				s.write("afterwards", 3, present...)
				if !s.has(A, datadir.DamagedDir+"/store") || !s.has(A, datadir.OverriddenDir+"/log") {
					s.t.Error("what was given up is not kept")
				}
			})
		})
	}
}

func TestAnOverrideLeavesAShardThatHasOneStore(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.write("trimmed", 200, A, B, C)
		s.crash(A, B, C)
		s.loseManifests(A, B)
		heal := s.impose(false, func(r route) bool { return r.method == wire.Snapshot })
		s.start(A, B, C)
		if time.Sleep(noticeTime); s.status(A).Blocked || s.override() {
			s.t.Error("an override was advised, or taken")
		}
		heal()
		s.finish(raft.None)
	})
}
