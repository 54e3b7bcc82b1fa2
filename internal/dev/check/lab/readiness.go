package lab

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// watchReadiness probes the victims until stop is called.
func (s strike) watchReadiness(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	for _, n := range s.victims {
		probes.Go(func() {
			for ; ctx.Err() == nil; Sleep(ctx, 50*time.Millisecond) {
				n.probeReadiness(ctx)
			}
		})
	}
	return func() { cancel(); probes.Wait() }
}

// probeReadiness requires that a replica is not ready between two reports of damage, if it has found none anew in between.
func (n *node) probeReadiness(ctx context.Context) {
	isDamaged := func(text string) bool { return metric(text, "sluice_replica_damaged_files") > 0 }
	before, _ := n.get(ctx, "/metrics")
	if !isDamaged(before) {
		return
	}
	_, ready := n.get(ctx, "/-/ready")
	after, _ := n.get(ctx, "/metrics")
	same := func(name string) bool { return metric(before, name) == metric(after, name) }
	if isDamaged(after) && same("sluice_replica_damaged_disks_total") && same("process_start_time_seconds") {
		n.cfg.Tally.Require(record.Unready, !ready, "at %v, %s was ready although it knew of damage", time.Now(), n.Name)
	}
}
