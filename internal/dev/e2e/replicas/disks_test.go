package replicas_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A fileSystem is about the smallest of its kind.
type fileSystem struct {
	mkfs    []string
	mib     int64
	options string
}

var (
	ext4  = fileSystem{[]string{"mkfs.ext4", "-q", "-m", "0"}, 128, "loop"}
	xfs   = fileSystem{[]string{"mkfs.xfs", "-q"}, 300, "loop"}
	btrfs = fileSystem{[]string{"mkfs.btrfs", "-q"}, 160, "loop,compress=zstd,max_inline=0"}
)

// mount makes the file system, and keeps it on dir until the test ends.
func (fs fileSystem) mount(t *testing.T, dir string) {
	t.Helper()
	image := filepath.Join(t.TempDir(), "disk")
	must(t, errors.Join(os.Mkdir(dir, 0o750), os.WriteFile(image, nil, 0o600), os.Truncate(image, fs.mib<<20)))
	for _, args := range [][]string{slices.Concat(fs.mkfs, []string{image}), {"mount", "-o", fs.options, image, dir}} {
		switch out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); {
		case bytes.Contains(out, []byte("unknown filesystem type")):
			t.Skipf("the kernel lacks it: %s", out)
		case err != nil:
			e2e.Lacks(t, "this test needs to mount a file system: %v: %s", err, out)
		}
	}
	t.Cleanup(func() {
		_ = exec.Command("fsfreeze", "--unfreeze", dir).Run() // it may not be frozen
		must(t, exec.Command("umount", "--lazy", dir).Run())
	})
}

// moveToOwnDisk restarts a replica on a small ext4 file system of its own, and returns where that is mounted.
func moveToOwnDisk(t *testing.T, c *e2e.Cluster, name string) (dir string) {
	t.Helper()
	dir = c.Node(name).DataDir
	c.Stop(name)
	c.Wipe(name)
	ext4.mount(t, dir)
	c.Start(name)
	c.AwaitReady()
	return dir
}

func TestAReplicaRestartsWhileAnothersDiskHangs(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stop", "crash"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := upOneShard(t)
			dir := moveToOwnDisk(t, c, replicaA)
			mustSave(t, c.URL, of("up", 1000, 1))
			must(t, exec.Command("fsfreeze", "--freeze", dir).Run())
			if how == "stop" {
				c.Stop(replicaB) // at once, on an idle shard
			} else {
				mustSave(t, c.URL, of("up", 2000, 2))
				awaitFence(t, c, replicaA)
				c.Kill(replicaB)
			}
			c.Start(replicaB)
			c.AwaitReady(replicaB)
			all := of("up", 1000, 1, 2000, 2, 3000, 3)
			mustSave(t, c.URL, all)
			requireAllTime(t, c, "up", reference(termOf(all)))
			e2e.Eventually(t, func() error {
				response, err := c.HTTP.Get(c.Node(replicaA).URL + "/-/ready")
				must(t, err)
				defer response.Body.Close()
				if response.StatusCode == http.StatusOK {
					return errors.New("the replica whose disk hangs says that it is ready")
				}
				return nil
			})

			must(t, exec.Command("fsfreeze", "--unfreeze", dir).Run())
			throughEveryPair(c, func() { requireAllTime(t, c, "up", reference(termOf(all))) })
		})
	}
}

// fillDisk leaves no free block on a file system.
func fillDisk(t *testing.T, path string) {
	t.Helper()
	f, err := os.Create(path)
	must(t, err)
	defer f.Close()
	for size := 1 << 20; size >= 512; size /= 2 {
		block := make([]byte, size)
		rand.Read(block) // the file system may compress
		for err = nil; err == nil; {
			_, err = f.Write(block)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		must(t, f.Sync())
	}
}

func TestReplicasRestartWhileADiskIsFull(t *testing.T) {
	t.Parallel()
	const minutes = 300
	c := upOneShard(t)
	filler := filepath.Join(moveToOwnDisk(t, c, replicaA), "filler")
	writeGrid(t, c.URL, 1, everything)
	fillDisk(t, filler)
	writeGrid(t, c.URL, minutes, everything)
	e2e.Eventually(t, func() error {
		if c.Metric(replicaA, "sluice_replica_disk_full") == 0 {
			return fmt.Errorf("%s does not say that its disk is full", replicaA)
		}
		return nil
	})

	c.Kill(replicaA)
	c.Start(replicaA)
	c.Restart(replicaB)
	writeGrid(t, c.URL, minutes+1, func(_, m int) bool { return m == minutes })
	want := gridReference(minutes + 1)
	requireGrid(t, c, want)

	must(t, os.Remove(filler))
	throughEveryPair(c, func() { requireGrid(t, c, want) })
}
