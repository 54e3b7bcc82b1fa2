package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/write"
)

// Data says what a benchmark reads. Its seed and kind of values are those of the cluster's generator.
type Data struct {
	// Day is the midnight at which the measured day begins.
	Day time.Time
	// Minutes is how much of that day there is.
	Minutes int64
	// StoredSeries, unless it is zero, is the number of series to write and read in place of the generated ones.
	StoredSeries int64
	// Days is how many days are stored, up to and with the measured one.
	Days int
	// Live sends the measured day a minute at a time, and not a series at a time.
	Live bool
	// Differ is the share of the series in which one replica lacks an hour.
	Differ float64
}

const (
	loadWriters = 20
	// dataRecord, in the cluster's folder, says which data the cluster has been given.
	dataRecord = "benchmark-data.txt"
)

// store writes the dataset into the cluster, unless an earlier benchmark has.
func (r *Rig) store(ctx context.Context) error {
	if r.Data.Differ > 0 && (!r.topology.HoldRepair || r.state.Credentials != "") {
		return errors.New("replicas can be made to differ only in a cluster with --hold-repair and without TLS")
	}
	path, wanted := filepath.Join(r.Dir, dataRecord), fmt.Sprintf("%+v\n", r.Data)
	if has, err := os.ReadFile(path); err == nil {
		if string(has) != wanted {
			return fmt.Errorf("the cluster in %s holds other data, or an unfinished load of it: %s", r.Dir, has)
		}
		return nil
	}
	if err := os.WriteFile(path, []byte("unfinished "+wanted), 0o644); err != nil {
		return err
	}
	r.Log.Info("writing the data", "series", r.data.size, "days", r.Data.Days)
	began := time.Now()
	clients, err := r.writeClients(loadWriters)
	if err != nil {
		return err
	}
	defer closeAll(clients)

	day := load{data: r.data, start: r.data.start, end: r.data.end, minutes: dayMinutes, writers: loadWriters}
	history := day
	history.start, history.end = day.start-int64(r.Data.Days-1)*dayMinutes*minute, day.start-1
	if err := history.send(ctx, clients); err != nil {
		return err
	}
	if r.Data.Live {
		day.minutes = 1
	}
	if r.Data.Differ > 0 {
		day.data = r.data.withHoles(r.Data.Differ)
	}
	if err := day.send(ctx, clients); err != nil {
		return err
	}
	if r.Data.Differ > 0 {
		if err := r.fillHoles(ctx, day.data); err != nil {
			return err
		}
	}
	r.Log.Info("the data is written", "took", time.Since(began).Round(time.Millisecond))
	return os.WriteFile(path, []byte(wanted), 0o644)
}

// writeClients returns a client for each writer. They share out the leaves, as a load balancer would.
func (r *Rig) writeClients(writers int) ([]*fetch.Client, error) {
	leaves := r.topology.Tier(1)
	clients := make([]*fetch.Client, writers)
	for i := range clients {
		access := r.access
		if n := r.state.Node(leaves[i%len(leaves)].Name); n != nil {
			access.Servers = []string{n.URL}
		}
		var err error
		if clients[i], err = fetch.New(access); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

func closeAll(clients []*fetch.Client) {
	for _, c := range clients {
		c.Close()
	}
}

// fillHoles saves the hours that holed leaves out, each on two replicas only. No
// outside client can do that, so it acts as a query server that is cut off from the third.
func (r *Rig) fillHoles(ctx context.Context, holed *dataset) error {
	ledger := flow.NewLedger(1 << 30)
	network := transport.NewNetwork(transport.Config{Topology: r.topology, Self: r.topology.Tier(1)[0], Ledger: ledger})
	defer network.Close()
	var batches [topology.Replicas][]write.Series
	c := r.data.cursor()
	for n, holes := int64(0), 0; n < r.data.size; n++ {
		if from, to, ok := holed.hole(n); ok {
			s, replica := c.samples(n, from, to), holes%topology.Replicas
			own := chunk.Samples{Times: slices.Clone(s.Times), Values: slices.Clone(s.Values)}
			batches[replica] = append(batches[replica], write.Series{Key: slices.Clone(c.key(n)), Samples: own})
			holes++
		}
	}
	for replica, all := range batches {
		coordinator := write.New(write.Config{Topology: r.topology, Network: cutOff{network, replica}, Ledger: ledger, Log: r.Log})
		err := writeAll(ctx, coordinator, all)
		coordinator.Close()
		if err != nil {
			return fmt.Errorf("writing past replica %d: %w", replica, err)
		}
	}
	return nil
}

func writeAll(ctx context.Context, coordinator *write.Coordinator, all []write.Series) error {
	for batch := range slices.Chunk(all, requestSamples/holeMinutes) {
		result, err := coordinator.Write(ctx, batch)
		if err != nil {
			return err
		}
		if result.Refused > 0 {
			return fmt.Errorf("%d samples were refused", result.Refused)
		}
	}
	return nil
}

// A cutOff is a network that does not reach one replica of each shard.
type cutOff struct {
	*transport.Network
	replica int
}

func (c cutOff) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if to.Replica == c.replica {
		return nil, fault.New(fault.Unavailable, "%s is left out on purpose", to.Name)
	}
	return c.Network.Call(ctx, to, method, request)
}
