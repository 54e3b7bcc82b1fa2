package replica

import (
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestHeirsThatInheritStubsReadNoArchivedDay(t *testing.T) {
	long.Only(t)
	inShard(t, options{bucket: new(bucket), healAfter: 10 * time.Minute, growth: growth{1, 2}}, func(s *shard) {
		saved := values{{"a", daysAgo(5)}: 1, {"b", daysAgo(5)}: 2, {"c", daysAgo(5)}: 3, {"d", daysAgo(5)}: 4}
		for at, value := range saved {
			s.save(at.with(value))
		}
		s.publish(saved)
		s.awaitArchivedDays(3)
		for _, parent := range []int{A, B, C} { // so that no heir can replay the samples
			running := s.live(parent).session.Load()
			running.Tell(func() { running.node.Trim(running.store.Load().Durable()) })
		}
		s.bucket.onReadAt.Store(new(func(key string, bytes int) {
			if strings.HasSuffix(key, ".day") && bytes > 1 { // one byte shows that the file is there
				s.t.Errorf("growing reads %d bytes of %s", bytes, key)
			}
		}))
		s.must(s.grow(2))
		s.awaitMoves("grown", func() bool { return s.shards() == 2 && s.areReady(s.holders(1)) })
		s.pass(5 * time.Minute) // for the purges
		s.bucket.onReadAt.Store(nil)
		for shard := range 2 {
			half := maps.Clone(saved)
			maps.DeleteFunc(half, func(p point, _ float64) bool { return p.with(0).Key.Shard(2) != shard })
			for _, holder := range s.holders(shard) {
				if len(s.live(holder).Archived().Sources) == 0 {
					s.t.Errorf("%s has no stub", letter(holder))
				}
			}
			s.expect(half, s.holders(shard)...)
		}
	})
}
