package node

import (
	"context"

	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/storage/replica"
)

// openArchive returns the zero Bucket in a cluster without an archive.
func (n *node) openArchive() archive.Bucket {
	if !n.Topology.Archive.IsOn() {
		return archive.Bucket{}
	}
	return archive.Open(n.Topology.Archive.Location(), n.ledger, n.Self.Memory)
}

func (n *node) startArchiver(ctx context.Context, bucket archive.Bucket, r *replica.Replica) {
	if !n.Topology.Archive.IsOn() {
		return
	}
	a := archive.New(archive.Config{Bucket: bucket, Topology: n.Topology, Replica: r, Network: n.network, Ledger: n.ledger, Log: n.Log})
	go a.Run(ctx)

	n.gauge("archive_days", "Days whose chunks this replica reads from the archive.", func() int64 { return int64(len(r.Archived().Sources)) })
	n.gauge("archive_bytes", "The size of those chunks.", func() int64 { return r.Archived().Bytes })
	n.gauge("archive_days_due", "Days that have yet to be archived or fetched back.", a.Due)
	n.counter("archive_requests_total", "Requests for chunks.", bucket.Chunks.Requests.Load)
	n.counter("archive_failed_requests_total", "Requests for chunks that failed after all their tries.", bucket.Chunks.Failures.Load)
	n.counter("archive_read_bytes_total", "Bytes of chunks fetched, with the gaps that were read over.", bucket.Chunks.Bytes.Load)
}
