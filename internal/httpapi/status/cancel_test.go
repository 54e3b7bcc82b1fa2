package status

import (
	"fmt"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func TestACancellationOutlivesARestartAndOtherIDs(t *testing.T) {
	for _, through := range []string{"root-0", "leaf-0"} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(3, 1, 1)
			c.trouble()
			c.frozen["storage-0-b"] = true
			if _, err := c.services[through].Cancel(t.Context(), "q1"); err != nil {
				t.Fatal(err)
			}
			for i := range 1100 {
				if _, err := c.services[through].Cancel(t.Context(), fmt.Sprint("gone", i)); err == nil {
					t.Fatal("a query that never ran was cancelled")
				}
			}
			cfg := c.services["root-0"].cfg
			cfg.Cancelled = nil
			restarted := New(cfg)
			restarted.RecallCancellations()
			if err := restarted.cfg.Cancelled.Check("q1"); !fault.Is(err, fault.Cancelled) {
				t.Errorf("cancelled through %s, the rest of it gives %v", through, err)
			}
		})
	}
}

func TestACancellationByAnEarlierReleaseIsRemembered(t *testing.T) {
	c := newFakeCluster(1, 2)
	if _, err := c.handlers["root-1"](t.Context(), c.services["root-0"].cfg.Self, []byte(`{"cancel":"q1"}`)); err != nil {
		t.Fatal(err)
	}
	if err := c.services["root-1"].cfg.Cancelled.Check("q1"); !fault.Is(err, fault.Cancelled) {
		t.Errorf("the rest of it gives %v", err)
	}
}
