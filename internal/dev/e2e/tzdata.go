package e2e

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Tzdata returns an entry for a process's environment, by which a zone has always been some hours ahead of UTC.
func Tzdata(t testing.TB, zone string, hours uint32) string {
	t.Helper()
	file := append([]byte("TZif"), make([]byte, 16)...) // version 1 of RFC 8536
	for _, count := range []uint32{0, 0, 0, 0, 1, 4} {  // one kind of time, and four bytes of abbreviations
		file = binary.BigEndian.AppendUint32(file, count)
	}
	file = append(binary.BigEndian.AppendUint32(file, hours*3600), "\x00\x00XYZ\x00"...)
	dir := t.TempDir()
	path := filepath.Join(dir, zone)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, file, 0o666); err != nil {
		t.Fatal(err)
	}
	return "ZONEINFO=" + dir
}

// RestartWith is Restart with a program, and with more in its environment.
func (c *Cluster) RestartWith(name, program string, environment ...string) {
	c.t.Helper()
	c.Kill(name)
	start := exec.CommandContext(c.t.Context(), program, "start", "--dir", c.Dir, name)
	start.Env = append(os.Environ(), environment...)
	Finish(c.t, start).Succeeded()
	c.AwaitReady(name)
}
