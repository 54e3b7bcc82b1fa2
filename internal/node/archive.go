package node

import (
	"context"
	"fmt"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/storage/replica"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// openArchive begins to answer for the disks that the node has set aside. It returns the zero Bucket in a cluster without an archive.
func (n *node) openArchive() archive.Bucket {
	var bucket archive.Bucket
	if n.Topology.Archive.IsOn() {
		bucket = archive.Open(n.Topology.Archive.Location(), n.ledger, n.Self.Memory)
	}
	bucket.ServeOverridden(n.network, n.dataDir().OverriddenSources, n.dataDir().Probe)
	return bucket
}

// startArchiver returns the function that describes the replica's archived days.
func (n *node) startArchiver(ctx context.Context, bucket archive.Bucket, r *replica.Replica) func() status.Archived {
	n.gauge("archive_days", "Days whose chunks this replica reads from the archive.", func() int64 { return int64(len(r.Archived().Sources)) })
	cfg := archive.Config{Bucket: bucket, Topology: n.Topology, Replica: r, Network: n.network, Ledger: n.ledger, Log: n.Log}
	go archive.NewAuditor(cfg).Run(ctx)
	if !n.Topology.Archive.IsOn() {
		return func() status.Archived { return describeArchived(r, 0, checkArchive(n.Topology, r)) }
	}
	cfg.Hold = func(ctx context.Context) error { return repository.HoldForCopy(ctx, n.Topology) }
	a := archive.New(cfg)
	go a.Run(ctx)

	n.gauge("archive_bytes", "The size of those chunks.", func() int64 { return r.Archived().Bytes })
	n.gauge("archive_days_due", "Days that have yet to be archived or fetched back.", a.Due)
	n.gauge("archive_failing", "1 if the archive's catalog cannot be read or keeps no files for this replica, or a due day's backup is damaged.", func() int64 {
		if a.Failure() != nil {
			return 1
		}
		return 0
	})
	n.counter("archive_requests_total", "Requests for chunks.", bucket.Chunks.Requests.Load)
	n.counter("archive_failed_requests_total", "Requests for chunks that failed after all their tries.", bucket.Chunks.Failures.Load)
	n.counter("archive_bad_reads_total", "Reads that found a file missing or damaged.", func() int64 {
		return bucket.Chunks.BadReads.Load() + bucket.Checks.BadReads.Load()
	})
	n.counter("archive_read_bytes_total", "Bytes of chunks fetched, with the gaps that were read over.", bucket.Chunks.Bytes.Load)
	return func() status.Archived { return describeArchived(r, a.Due(), a.Failure()) }
}

func describeArchived(r *replica.Replica, daysDue int64, failure error) status.Archived {
	stubs := r.Archived()
	described := status.Archived{Days: len(stubs.Sources), Bytes: stubs.Bytes, DaysDue: daysDue}
	if failure != nil {
		described.Failure = fmt.Sprintf("%.200s", failure)
	}
	return described
}

// checkArchive fails if a replica needs an archive that its node does not know.
func checkArchive(t *topology.Topology, r *replica.Replica) error {
	if !t.Archive.IsOn() && len(r.Archived().Sources) > 0 {
		return archive.ErrNoArchive
	}
	return nil
}
