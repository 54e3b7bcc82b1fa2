package logfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestALogKeepsItsLastLinesWithinTwoFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	stderr, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer stderr.Close()
	line := func(letter byte) []byte { return bytes.Repeat([]byte{letter}, MaxBytes/2) }
	w := New(path, stderr)
	for _, letter := range []byte("abcde") {
		if letter == 'd' { // a restart
			w = New(path, stderr)
		}
		if _, err := w.Write(line(letter)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := stderr.WriteString("panic"); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string][]byte{path + ".1": append(line('c'), line('d')...), path: append(line('e'), "panic"...)} {
		if got, err := os.ReadFile(file); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes from %.1q, %v", file, len(got), got, err)
		}
	}
}
