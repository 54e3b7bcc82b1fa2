package replicas_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAnExportOfWhatNoReplicaCanReadFailsAlsoAfterAnEdit(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	must(t, save(t.Context(), c.URL, of("amps", 1, 1), of("volts", 1, 230), of("watts", 1, 5)))
	c.Sluice("delete", "--match", "watts", "--all-time", "--yes").Succeeded()
	c.Down()
	for _, name := range replicas {
		flipBit(t, c, name, 0) // in the chunk of amps
	}
	c.Up("--wait", "0") // a replica is ready only until it finds the damage
	for _, name := range replicas {
		e2e.Eventually(t, func() error {
			if err := c.Node(name).Ready(t.Context(), c.HTTP); err != nil && !strings.Contains(err.Error(), "cannot mend") {
				return err
			}
			return nil
		})
	}
	c.AwaitReady("root-0", "mid-0", "leaf-0")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	export := exec.CommandContext(ctx, e2e.Program(t), "export", "--server", c.URL,
		"--match", "amps", "--all-time", "--format", "none", "--shard-wait", "1s", "--retry-for", "0s")
	e2e.Finish(t, export).Exited(1, "the store is damaged")
	e2e.Eventually(t, func() error {
		if out := c.Sluice("status"); !strings.Contains(out.Stdout, "cannot mend") || !strings.Contains(out.Stdout, "amps") {
			return fmt.Errorf("the status is %s", out.Stdout)
		}
		return nil
	})
	for _, name := range replicas {
		if err := c.Node(name).Ready(t.Context(), c.HTTP); err != nil && strings.Contains(err.Error(), "amps") {
			t.Errorf("/-/ready names a series to anybody: %v", err)
		}
	}

	if reply := e2e.Post(t, c.URL+"/api/v1/admin/tsdb/delete_series?match[]=amps", nil, nil); reply.Status != http.StatusNoContent {
		t.Fatalf("the deletion got %+v", reply)
	}
	awaitMended(t, c)
	requireAllTime(t, c, "*", reference(termOf(of("volts", 1, 230))))
}
