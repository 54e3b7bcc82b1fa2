package replica

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/archive"
)

// A root is cut off before its first or its second call to the leader. The restore and a deletion go through another.
func TestALateAttachmentUndoesNoDeletion(t *testing.T) {
	for passed := range int64(2) {
		t.Run(fmt.Sprint(passed), func(t *testing.T) {
			inShard(t, options{bucket: new(bucket)}, func(s *shard) {
				kept, deleted := point{"kept", daysAgo(5)}, point{"deleted", daysAgo(5)}
				day, cutOff := s.publish(map[point]float64{kept: 1, deleted: 2}).Days[0], s.topology.Tier(1)[1]
				leader, _, _ := s.leader()
				var calls atomic.Int64
				lift := s.impose(true, func(r route) bool {
					return r.from.Is(cutOff) && r.to.Replica == leader && strings.HasPrefix(r.method, "archive.attach") && calls.Add(1) > passed
				})
				var late sync.WaitGroup
				late.Go(func() {
					if _, err := archive.Attach(s.t.Context(), s.topology, s.process(cutOff), s.writers[1].Floors(), withdrawal.Attempt{}, catalog.Attachment{Run: 1, Day: day}); !fault.Is(err, fault.Unavailable) {
						s.t.Errorf("the late attachment gets %v", err)
					}
				})
				time.Sleep(6 * time.Second)
				_, err := s.attachDay(day)
				s.must(err)
				s.must(s.writers[0].Delete(s.t.Context(), deletion(deleted.series, deleted.time, deleted.time)))
				lift()
				late.Wait()
				s.expect(map[point]float64{kept: 1}, A, B, C)
			})
		})
	}
}

func TestAWithdrawnAttachmentAddsNothing(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		day := s.publish(map[point]float64{{"meter", daysAgo(5)}: 1}).Days[0]
		s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(0)))
		if counts, err := s.attachDay(day); err == nil {
			s.t.Errorf("a withdrawn attempt gets %+v", counts)
		}
		for n := range 257 { // which ends their epoch
			s.must(s.writers[0].Withdraw(s.t.Context(), nthAttempt(n)))
		}
		if counts, err := s.attachDay(day); err != nil || counts != (catalog.Attached{Epoch: withdrawal.FirstEpoch + 1}) {
			s.t.Errorf("an attempt of an ended epoch gets %+v, %v", counts, err)
		}
		s.expect(map[point]float64{}, A, B, C)
	})
}
