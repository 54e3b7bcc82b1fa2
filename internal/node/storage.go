package node

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/learn"
	"kestrelgrid.example/sluice/internal/storage/lineage"
	"kestrelgrid.example/sluice/internal/storage/replica"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// settleTimeout is how long a node that is otherwise ready waits to count for the map, which may be down.
const settleTimeout = 300 * time.Millisecond

// A storageNode holds one replica of one shard.
type storageNode struct {
	replica *replica.Replica
	*tenancy
	server      *storage.Server
	lineage     *lineage.Record
	stopKeeping context.CancelFunc
}

func openStorage(n *node, storeBytes int64) (*storageNode, error) {
	record := lineage.In(n.Self.DataDir)
	if err := record.Load(); err != nil { // the map has a copy
		n.Log.Warn("the record of the lineage cannot be read", "error", err)
	}
	wire.HandleJSON(n.network, wire.ShareLineage, func(_ *topology.Node, theirs clustermap.Lineage) (clustermap.Lineage, error) {
		err := record.Learn(theirs)
		return record.Times(), err
	})
	placers := newPlacerClient(n)
	bucket := n.openArchive()
	r, err := replica.Open(replica.Config{
		Nodes: n.topology, Self: n.Self, Network: n.network, Ledger: n.ledger, Log: n.Log, Memory: storeBytes,
		Placers: placers, OnUpgrade: record.Begin, Locate: n.locate, Archive: bucket.Chunks,
		Abstains: heal.MustAbstain(n.dataDir()), OnWrite: n.network.Foreground().Note,
	})
	if err != nil {
		return nil, err
	}
	t, err := openTenancy(n, placers, r)
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	n.network.OnBreak(r.Suspect)
	n.metrics.MustRegister(r)
	ctx, stop := context.WithCancel(context.Background())
	go record.Keep(ctx, placers, n.Self.Shard, n.Log)
	go learn.Review(ctx, n.topology, r.ReviewJobs)
	archived := n.startArchiver(ctx, bucket, r)
	s := &storageNode{replica: r, tenancy: t, lineage: record, stopKeeping: stop}
	s.registerDiskMetrics(n)
	status.New(status.Config{
		Topology: n.topology, Self: n.Self, Network: n.network,
		Report: func() status.Report {
			self := n.state()
			self.IsBlocked, self.Disk = r.Status().Blocked, s.disk(n.Self.DataDir)
			self.Disk.SetAside, self.Disk.Archived = setAside(n.Self.DataDir), archived()
			self.Disk.Lineage, self.Disk.Log = max(record.Times().Began, r.LastLoss()), s.log(n.topology.Snapshot().Shards)
			self.Disk.Log.Overridden = max(record.Times().Overridden, r.LastLoss())
			self.Disk.Loss = record.Unacknowledged(s.lastLoss())
			return status.Report{Node: self}
		},
	})
	cfg := storage.Config{Network: n.network, Ledger: n.ledger, Log: n.Log, Scan: r.Scan, ScanBytes: store.ScanBytes}
	cfg.Shard, cfg.Overridden = n.Self.Shard, s.namedLoss
	if t := n.Topology; t.Synthetic.Series > 0 {
		cfg.Generator = synthetic.New(t.Synthetic, t.FirstShards(), n.Self.Shard, n.Self.Replica)
	}
	cfg.Watch, cfg.VersionOf, cfg.Archive = r.Watch, r.VersionOf, bucket.Chunks
	cfg.MoreScanBytes, cfg.CanMatch = r.StubScanBytes, r.CanMatch
	server := storage.NewServer(cfg)
	n.metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{
			Name: "sluice_samples_read_total", Help: "Samples read for queries, as data or for a digest.",
		},
		func() float64 { return float64(server.Samples()) }))
	s.server = server
	return s, nil
}

func (s *storageNode) health() (status.State, string) {
	switch replica := s.replica.Status(); {
	case !replica.Ready && s.tenant.Refusal() != nil:
		return status.CatchingUp, replica.Waiting + "; " + strings.ReplaceAll(s.tenant.Refusal().Error(), "\n", "; ")
	case replica.Splitting && s.placer.Topology.Snapshot().IsHeir(s.tenant.Self): // no shard counts on it yet
		return status.Ready, replica.Waiting
	case !replica.Ready:
		return status.CatchingUp, replica.Waiting
	case replica.Blocked:
		return status.Blocked, replica.Waiting
	case s.placer.LacksMap():
		return status.CatchingUp, awaitsMap
	default:
		return status.Ready, cmp.Or(replica.Waiting, replica.Unnotarised)
	}
}

// confirm also awaits the map, since readiness is leave to stop or empty the next node.
func (s *storageNode) confirm(ctx context.Context) string {
	s.replica.Confirm(ctx)
	settling, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	s.placer.Settle(settling)
	s.lineage.Await(settling)
	if out := s.replica.Status().Fenced; out != "" {
		return "its shard has no replica to spare, since " + out + " is out; reads and writes wait while this one is down"
	}
	return ""
}

// lastLoss returns when the shard last gave up what it may have saved, or 0.
func (s *storageNode) lastLoss() int64 {
	loss := max(s.replica.LastLoss(), s.lineage.Times().Overridden)
	if s.replica.Era() > 0 {
		loss = max(loss, lineage.Undated)
	}
	return loss
}

// namedLoss returns the loss that scans name, as stream.Overrides has it, or 0.
func (s *storageNode) namedLoss() int64 {
	if loss := s.lineage.Unacknowledged(s.lastLoss()); loss != lineage.Undated {
		return loss
	}
	return stream.Undated
}

// drain ends the scans last, since their shard may have only one other replica.
func (s *storageNode) drain() {
	var leaving sync.WaitGroup // both may wait for the same silent machine
	leaving.Go(s.placer.Leave)
	s.replica.Leave()
	leaving.Wait()
	s.server.Drain()
}

func (s *storageNode) streams() int { return s.server.Streams() }
func (*storageNode) cut()           {} // drain has left none

func (s *storageNode) close() error {
	s.stopKeeping()
	return s.tenancy.close(s.replica.Close)
}
