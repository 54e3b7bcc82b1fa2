package replicas_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

var fileSystems = map[string]fileSystem{"ext4": ext4, "XFS": xfs, "Btrfs": btrfs}

// allocateAll also takes what writes leave, since XFS sets more aside for those than they need.
func allocateAll(t *testing.T, dir string) {
	t.Helper()
	const blockBytes = 4 << 10
	rest, err := vfs.Default.Create(filepath.Join(dir, "rest"), vfs.WriteCategoryUnspecified)
	must(t, err)
	fillDisk(t, filepath.Join(dir, "filler"))
	for at := int64(0); rest.Preallocate(at, blockBytes) == nil; {
		at += blockBytes
	}
	must(t, rest.Close())
}

func TestALogThatOpensOnAFullDiskFindsTheRoomThatItHeldBack(t *testing.T) {
	t.Parallel()
	for name, system := range fileSystems {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "disk")
			system.mount(t, dir)
			opts, state := wal.Options{FS: vfs.Default, Dir: filepath.Join(dir, "log")}, raft.NewState(false)
			must(t, wal.Create(opts, state))
			allocateAll(t, dir)

			log, _, err := wal.Open(opts)
			must(t, err)
			defer log.Close()
			for index := range uint64(20) {
				e := raft.Entry{Position: raft.Position{Index: index + 1}, Kind: raft.Command, Data: make([]byte, 10_000)}
				if !log.Reserve(wal.RecordBytes(e)) {
					t.Fatalf("entry %d does not fit", e.Index)
				}
				must(t, log.Save(raft.Update{State: state, Entries: []raft.Entry{e}, Commit: e.Position, SaveCommit: true}))
			}
		})
	}
}

func TestFullDisksServeReadsAfterACrashAndADeletionFreesThem(t *testing.T) {
	t.Parallel()
	for name, system := range fileSystems {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const day = 24 * 60 * 60 * 1000
			c, replicas := upOneShard(t), []string{replicaA, replicaB, replicaC}
			samples, random := e2e.Samples{}, rand.New(rand.NewPCG(1, 1))
			for at := int64(0); at < 2*day; at += 1000 {
				samples[e2e.Point{Name: "kw", Time: at}] = random.Float64()
			}
			second := samples.Only(func(p e2e.Point) bool { return p.Time >= day })
			c.Save(samples.Only(func(p e2e.Point) bool { return p.Time < day }))
			for _, name := range replicas {
				c.Stop(name) // which seals the first day
				dir := c.Node(name).DataDir
				must(t, os.Rename(dir, dir+".old"))
				system.mount(t, dir)
				must(t, os.CopyFS(dir, os.DirFS(dir+".old")))
				c.Start(name)
				c.AwaitReady()
			}
			c.Save(second)

			var firstDay []string
			for _, name := range replicas {
				c.Kill(name)
				segments, _ := filepath.Glob(filepath.Join(c.Node(name).DataDir, "store", "*.samples"))
				if len(segments) == 0 {
					t.Fatalf("%s has sealed nothing", name)
				}
				firstDay = append(firstDay, segments[0])
				allocateAll(t, c.Node(name).DataDir)
			}
			for _, name := range replicas {
				c.Start(name)
			}
			c.RequireHolds(0, samples)

			e2e.Eventually(t, func() error {
				reply := e2e.Post(t, c.URL+"/api/v1/admin/tsdb/delete_series?match[]=kw&start=0&end=86399.999", nil, nil)
				if reply.Status != http.StatusNoContent {
					return fmt.Errorf("a deletion gets %s", reply.Text)
				}
				return nil
			})
			for _, path := range firstDay {
				e2e.Eventually(t, func() error {
					if _, err := os.Stat(path); err == nil {
						return fmt.Errorf("%s stays on the disk", path)
					}
					return nil
				})
			}
			c.RequireHolds(0, second)
		})
	}
}
