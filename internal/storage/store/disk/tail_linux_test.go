package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestKeepTailSparesAHardLinkedCopy(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "segment"), bytes.Repeat([]byte("samples "), 1<<15)
	if err := errors.Join(os.WriteFile(path, content, 0o600), os.Link(path, path+".copy")); err != nil {
		t.Fatal(err)
	}
	err := KeepTail(vfs.Default, path, 4096)
	if copied, _ := os.ReadFile(path + ".copy"); err == nil || !bytes.Equal(copied, content) {
		t.Errorf("the copy is whole: %t; the error is %v", bytes.Equal(copied, content), err)
	}
}
