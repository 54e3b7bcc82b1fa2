package operations

import (
	"errors"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestANodeSaysThatAHangUpHasStoppedIt(t *testing.T) {
	handled := make(chan os.Signal, 1)
	signal.Notify(handled, syscall.SIGHUP) // or else, under nohup, the node would ignore it too
	defer signal.Stop(handled)
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.Stop("root-0") // which `up` has shielded from hang-ups
	var log strings.Builder
	root := e2e.Command(t, "query", "--topology", c.TopologyFile(), "--name", "root-0")
	root.Stderr = &log
	if err := root.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = root.Process.Kill() }() // in vain, unless the test fails
	e2e.Eventually(t, func() error {
		_, _, err := send(c.HTTP, http.MethodGet, c.URL+"/-/healthy", "", nil)
		return err
	})
	if err := errors.Join(root.Process.Signal(syscall.SIGHUP), root.Wait()); err != nil || !strings.Contains(log.String(), "hangup") {
		t.Errorf("it ends with %v, and has logged:\n%s", err, &log)
	}
}
