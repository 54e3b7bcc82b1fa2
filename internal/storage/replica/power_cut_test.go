package replica

import (
	"bytes"
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestLogsThatAreDamagedAfterAPowerCutMendEachOther(t *testing.T) {
	for kind, size := range map[string]int{"a byte": 1, "several records": 512} {
		t.Run(kind, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				name, saved := func(write int) string { return fmt.Sprintf("write%02d", write) }, values{}
				for write := range 40 {
					p := point{name(write), daysAgo(0)}
					s.save(p.with(1))
					saved[p] = 1
				}
				s.forgetLastSaved()
				s.crash(A, B, C)
				for i := range raft.Size {
					path := s.files(i, "log/*.log")[0]
					s.damage(i, path, bytes.Index(s.contents(i, path), []byte(name(10+10*i))), size)
				}
				s.start(A, B, C)
				s.expect(saved, A, B, C)
			})
		})
	}
}
