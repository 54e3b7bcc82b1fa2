package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func numbered(write int) point { return point{fmt.Sprintf("write%02d", write), 0} }

// saveNumbered saves each write in an entry of its own, which no store holds durably.
func (s *story) saveNumbered(from, to int) {
	for write := from; write < to; write++ {
		s.save(numbered(write).with(1))
		s.want[numbered(write)] = 1
	}
	time.Sleep(time.Second)
}

// loseRecords damages a log from the data of one write to that of a later one.
func (s *story) loseRecords(replica, first, last int) {
	path := s.files(replica, "log/*.log")[0]
	at := func(write int) int {
		return bytes.Index(s.contents(replica, path), fmt.Appendf(nil, "write%02d", write))
	}
	s.damage(replica, path, at(first), at(last)-at(first))
}

func TestOneOverrideGivesUpOnlyTheEntriesThatNoReplicaHas(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ damaged, wiped, fenced, absent []int }{
		"in all logs":           {damaged: []int{A, B, C}},
		"beside empty disks":    {damaged: []int{A}, wiped: []int{B, C}},
		"beside a fenced one":   {damaged: []int{A, B}, fenced: []int{C}},
		"an absent one has it":  {damaged: []int{B, C}, absent: []int{A}},
		"one empty, one absent": {damaged: []int{A}, wiped: []int{B}, absent: []int{C}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inStory(t, options{}, func(s *story) {
				for _, i := range c.fenced {
					s.crash(i)
					s.awaitFence(i)
					time.Sleep(time.Minute)
				}
				s.saveNumbered(0, 20)
				s.crash(A, B, C)
				s.wipe(c.wiped...)
				for _, i := range c.damaged {
					s.loseRecords(i, 10, 11)
				}
				delete(s.want, numbered(10))
				delete(s.want, numbered(11))
				s.startAndOverride(slices.Concat(c.damaged, c.wiped, c.fenced)...)
				seed := s.live(c.damaged[0]).session.Load().view.Load().reseed.Seed
				isSeed := func(i int) bool { return raft.NodeID(s.machines[i].node.ID()) == seed }
				s.finish(slices.DeleteFunc(slices.Concat(c.damaged, c.absent), isSeed)...)
			})
		})
	}
}

func TestAnOverrideGivesUpNoEntryThatARefillCanBring(t *testing.T) {
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		s.saveNumbered(0, 20)
		s.crash(A, B, C)
		for i := range raft.Size {
			s.loseRecords(i, 5*i+2, 5*i+3)
		}
		heal := s.impose(false, func(r route) bool { return r.method == wire.Snapshot })
		s.start(A, B, C)
		if time.Sleep(noticeTime); s.override() {
			s.t.Error("the override was taken")
		}
		heal()
		s.finish(raft.None)
	})
}

func TestLogsThatEachLoseAnElectionMendEachOther(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, isFenced := range map[string]bool{"an election": false, "with a fence and its end": true} {
		t.Run(name, func(t *testing.T) {
			inStory(t, options{}, func(s *story) {
				for from := 0; from < 30; from += 10 {
					if s.crash(C); isFenced {
						s.awaitFence(C)
					}
					s.start(C)
					s.awaitReady(A, B, C)
					s.saveNumbered(from, from+10)
				}
				s.crash(A, B, C)
				s.loseRecords(A, 9, 10)
				s.loseRecords(B, 19, 20)
				s.finish(raft.None)
			})
		})
	}
}
