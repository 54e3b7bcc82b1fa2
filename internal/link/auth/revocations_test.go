package auth

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var leaked = token.Set{{Name: "leaked", Hash: token.HashOf("secret"), Revoked: time.Unix(1, 0)}}

func TestRevocationsMoveWithAClustersFolderButAreNotShared(t *testing.T) {
	dir := t.TempDir()
	for credentials, want := range map[string]int{filepath.Join(dir, "credentials"): 1, t.TempDir(): 0} {
		cluster := &topology.Topology{Nodes: []*topology.Node{{Name: "a", DataDir: filepath.Join(dir, "a")}}}
		folder := &Folder{dir: credentials, cluster: cluster}
		if err := folder.Revocations().write(leaked); err != nil {
			t.Fatal(err)
		}
		cluster.Copy = "moved"
		if got, err := folder.Revocations().Read(); len(got) != want || err != nil {
			t.Errorf("in %s, the copy has %v, %v", credentials, got, err)
		}
	}
}

func TestKeepingRevocationsDoesNotHangWithItsDisk(t *testing.T) {
	r := Revocations{t.TempDir()}
	pipe := filepath.Join(r.dir, string(leaked[0].Hash))
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	if r.Keep(leaked) == nil {
		t.Error("a file that never opens counts as kept")
	}
	text, _ := json.Marshal(leaked[0])
	if err := os.WriteFile(pipe, text, 0o600); err != nil {
		t.Fatal(err)
	}
}
