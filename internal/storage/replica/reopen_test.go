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

// Without its outline, a log cannot bridge a gap that has a roster.
func TestLogsWithoutOutlinesBeginAfterWhatTheirStoresHold(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		s.save(y.with(1)) // only the logs have this
		written[y] = 1
		for i := range s.machines {
			s.end(i, 100)
			s.damage(i, s.files(i, "log/*.log")[0], 0, 512)
			s.must(s.machines[i].disk.RemoveAll("/data/log/outline"))
		}
		s.start(A, B, C)
		s.expect(written, A, B, C)
	})
}
