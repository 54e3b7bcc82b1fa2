package quiet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// needCachedReads skips the test, or fails it in CI, unless the kernel has both of the calls that ReadCached makes.
func needCachedReads(t *testing.T, file *os.File) {
	statErr := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Len: 1}, new(unix.Cachestat_t), 0)
	_, readErr := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT)
	if err := errors.Join(statErr, readErr); err != nil && os.Getenv("CI") == "" {
		t.Skip("this kernel or file system has no cachestat, or no RWF_NOWAIT:", err)
	} else if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyWhatIsCachedIsRead(t *testing.T) {
	content, path := make([]byte, 1<<20+100), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	needCachedReads(t, file)
	raw, err := file.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	cached, got := NewFile(raw), make([]byte, 10_000)
	polled.Store(int64(-time.Hour))
	if cached.ReadCached(got, 0) {
		t.Error("a process that has not looked at the network for long reads without its monitor")
	}
	notePoll()
	polled.Store(int64(time.Hour))
	defer notePoll()
	for _, offset := range []int{0, 1, 4095, 4096, 500_000, len(content) - len(got)} {
		if !cached.ReadCached(got, int64(offset)) || !bytes.Equal(got, content[offset:][:len(got)]) {
			t.Errorf("the bytes at %d are wrong, or were not read", offset)
		}
	}
	if cached.ReadCached(got, int64(len(content)-len(got)+1)) {
		t.Error("a read past the end has succeeded")
	}
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if cached.ReadCached(got, 0) || cached.IsCached(0, 1) {
		t.Error("bytes that have left the cache were read, or are being fetched")
	}
}
