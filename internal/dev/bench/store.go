package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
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
	// HugeDevice, unless it is zero, gives one device the written series of that many.
	HugeDevice int64
}

const (
	loadWriters = 20
	// dataRecord, in the cluster's folder, says which data the cluster has been given.
	dataRecord = "benchmark-data.txt"
)

// loadOnce calls load, unless an earlier benchmark has given the data to the system in dir.
func (r *Rig) loadOnce(dir string, load func() error) error {
	path, wanted := filepath.Join(dir, dataRecord), fmt.Sprintf("%+v\n", r.Data)
	if has, err := os.ReadFile(path); err == nil {
		if string(has) != wanted {
			return fmt.Errorf("the cluster in %s holds other data, or an unfinished load of it: %s", dir, has)
		}
		return nil
	}
	if err := os.WriteFile(path, []byte("unfinished "+wanted), 0o644); err != nil {
		return err
	}
	if err := load(); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(wanted), 0o644)
}

// firstStored returns the start of the first stored day.
func (r *Rig) firstStored() int64 { return r.data.start - int64(r.Data.Days-1)*dayMinutes*minute }

// store writes the dataset into the cluster.
func (r *Rig) store(ctx context.Context) error {
	r.Log.Info("writing the data", "series", r.data.size, "days", r.Data.Days)
	began := time.Now()
	clients, err := r.writeClients(loadWriters)
	if err != nil {
		return err
	}
	defer closeAll(clients)

	day := load{data: r.data, start: r.data.start, end: r.data.end, minutes: dayMinutes, writers: loadWriters}
	history := day
	history.start, history.end = r.firstStored(), day.start-1
	if err := history.send(ctx, clients); err != nil {
		return err
	}
	if r.Data.Live {
		day.minutes = 1
	}
	if err := day.send(ctx, clients); err != nil {
		return err
	}
	r.Log.Info("the data is written", "took", time.Since(began).Round(time.Millisecond))
	return nil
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
