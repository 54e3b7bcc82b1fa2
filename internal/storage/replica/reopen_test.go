package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

func TestDamageThatPassesBetweenTwoOpensIsNone(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.EBADMSG} {
		for _, suffix := range []string{"log/state", "store/MANIFEST"} {
			inShard(t, options{}, func(s *shard) {
				written, holders := s.saveOnTwo()
				end := time.Now().Add(200 * time.Millisecond)
				s.machines[holders[0]].intercept(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) && time.Now().Before(end) {
						return failure
					}
					return nil
				})
				if s.start(holders[0]); s.has(holders[0], datadir.DamagedDir) {
					s.t.Errorf("after %v in %s, it takes its disk for damaged", failure, suffix)
				}
				s.start(A, B, C)
				s.expect(written, A, B, C)
			})
		}
	}
}
