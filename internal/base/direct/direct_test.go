package direct

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func newQueue(t *testing.T) *Queue {
	queue, err := NewQueue()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(queue.Close)
	return queue
}

func TestEverySizeIsWrittenWhole(t *testing.T) {
	data := make([]byte, (buffers+1)*bufferBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	queue := newQueue(t)
	for _, size := range []int{0, 1, bufferBytes - 1, bufferBytes, len(data)} {
		for _, step := range []int{700_001, len(data)} {
			path := filepath.Join(t.TempDir(), "file")
			f, err := queue.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			for part := range slices.Chunk(data[:size], step) {
				_, failure := f.Write(part)
				err = errors.Join(err, failure)
			}
			err = errors.Join(err, f.Commit())
			if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, data[:size]) {
				t.Errorf("%d bytes in steps of %d come back as %d, or changed: %v", size, step, len(got), err)
			}
		}
	}
}

func TestFailedWriteFailsTheCommit(t *testing.T) {
	f, err := newQueue(t).Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	// Only the write in the background finds no file.
	good := f.file
	f.file = nil
	_, _ = f.Write(make([]byte, bufferBytes))
	_ = f.writing.Wait()
	if f.file = good; !errors.Is(f.Commit(), os.ErrInvalid) {
		t.Error("the file is committed with a hole")
	}
}

func TestDiscardedFilesGiveTheirBuffersBack(t *testing.T) {
	queue := newQueue(t)
	f, err := queue.Create(filepath.Join(t.TempDir(), "file"))
	if err == nil {
		_, err = f.Write(make([]byte, bufferBytes+1))
		err = errors.Join(err, f.Discard())
	}
	if err != nil || len(queue.free) != buffers {
		t.Errorf("%d of %d buffers are free: %v", len(queue.free), buffers, err)
	}
}
