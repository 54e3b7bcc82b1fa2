package files

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestTheWaitAtAFIFOEndsWithItsContext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		writer, err := os.OpenFile(path, os.O_WRONLY, 0) // returns once the reader has opened it
		cancel()
		if err == nil {
			context.AfterFunc(t.Context(), func() { writer.Close() })
		}
	}()
	if _, err := Open(ctx, path); !errors.Is(err, context.Canceled) {
		t.Errorf("got the error %v", err)
	}
}
