package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

const (
	// nightPlan is the plan that the night exports, which is 2% of the series.
	nightPlan = 7
	// FullShard is the number of series in a shard of the largest cluster.
	FullShard = 1_875_000
	// NightMinute is when the night's job starts, in minutes of a winter's day in UTC: 00:15 in Oslo.
	NightMinute = dayMinutes - 45
	// wholeMinutes are the last of a Fill, which no series lacks.
	wholeMinutes = 11
	// fillMemory is a store's share of a node of 2 GiB.
	fillMemory = 852 << 20
)

// A Fill writes the series of a Remote straight into the files of stopped replicas, hundreds of times as fast as
// they could be sent. The files lie as live writes would have left them: the day before is one segment, and the
// day itself is several. The senders can go on from there.
type Fill struct {
	// Until is the first minute of the day that is left out.
	Until int64
	// OtherMinutes is how much of each day the series have that the night does not export.
	// They get that share of each segment, at its end.
	OtherMinutes int64
}

// wholeFrom returns a minute from which no series lacks a sample.
func (f Fill) wholeFrom() int64 {
	if f.OtherMinutes < dayMinutes {
		return f.Until - wholeMinutes
	}
	return 0
}

// Run fills some storage nodes, which must be formatted and empty.
func (f Fill) Run(ctx context.Context, of Remote, t *topology.Topology, nodes []*topology.Node, log *slog.Logger) (Figures, error) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Node) bool { return n.Role != topology.Storage || n.IsSpare() })
	data, began := of.dataset(), time.Now()
	shards := data.place(t.Placement(), nodes)
	log.Info("filling the replicas", "count", len(nodes), "placing_took", time.Since(began).Round(time.Millisecond))

	stats := make([]store.Stats, len(nodes))
	replicas, ctx := errgroup.WithContext(ctx)
	replicas.SetLimit(runtime.GOMAXPROCS(0))
	for i, n := range nodes {
		replicas.Go(func() error {
			id := store.Identity{Cluster: t.Cluster, Shards: t.Shards, Shard: n.Shard, Replica: n.Replica, ShardBy: t.ShardBy}
			s, err := store.Open(filepath.Join(n.DataDir, datadir.StoreDir), id, store.Options{Memory: fillMemory})
			if err != nil {
				return err
			}
			segments, err := s.Fill(ctx, f.past(data, n.Shard, shards[n.Shard]))
			if stats[i] = s.Stats(); i == 0 && err == nil {
				log.Info("the first replica is full", "segments_until", clockTimes(segments), "tables", stats[i].Files-len(segments))
			}
			if err := errors.Join(err, s.Close()); err != nil {
				return fmt.Errorf("filling %s: %w", n.Name, err)
			}
			return replica.Adopt(t, n, store.FilledIndex, raft.None)
		})
	}
	err := replicas.Wait()
	var all store.Stats
	for _, s := range stats {
		all.Series, all.Files, all.DiskBytes = all.Series+s.Series, all.Files+s.Files, all.DiskBytes+s.DiskBytes
	}
	var figures Figures
	figures.add("replicas", float64(len(nodes)))
	figures.add("series_per_replica", float64(all.Series)/float64(len(nodes)))
	figures.add("files_per_replica", float64(all.Files)/float64(len(nodes)))
	figures.add("disk_gb", float64(all.DiskBytes)/1e9)
	figures.add("load_seconds", time.Since(began).Seconds())
	return figures, err
}

func clockTimes(spans []piece.Range) string {
	var ends []string
	for _, span := range spans {
		ends = append(ends, time.UnixMilli(span.End+1).UTC().Format("15:04"))
	}
	return strings.Join(ends, ",")
}

// place returns the series of the nodes' shards, by shard and in key order.
func (d *dataset) place(rule series.Placement, nodes []*topology.Node) [][]uint32 {
	if len(nodes) == 0 {
		return nil
	}
	wanted := make([]bool, rule.Shards)
	for _, n := range nodes {
		wanted[n.Shard] = true
	}
	var (
		shards         = make([][]uint32, rule.Shards)
		devices, cores = d.fleet.Devices(), int64(runtime.GOMAXPROCS(0))
		mu             sync.Mutex
		all            sync.WaitGroup
	)
	for core := range cores {
		all.Go(func() {
			found := make([][]uint32, rule.Shards)
			for number, key := range d.fleet.Keys(devices*core/cores, devices*(core+1)/cores, d.source) {
				if shard := rule.Shard(key); wanted[shard] {
					found[shard] = append(found[shard], uint32(number))
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for shard := range found {
				shards[shard] = append(shards[shard], found[shard]...)
			}
		})
	}
	all.Wait()
	for _, numbers := range shards {
		all.Go(func() { slices.Sort(numbers) })
	}
	all.Wait()
	return shards
}

// past returns the writes that a shard has had. It numbers the series in the order in which the senders begin them.
func (f Fill) past(data *dataset, shard int, members []uint32) store.Past {
	seals := f.seals(data.start, shard)
	type arrival struct{ seal, place, index uint32 }
	var (
		arrivals []arrival
		begun    []uint32
		order    = newScatter(data.size)
	)
	for _, number := range members {
		born, _ := data.lifetime(int64(number))
		if seal := sort.Search(len(seals), func(i int) bool { return seals[i].Times.End >= born }); seal < len(seals) {
			arrivals = append(arrivals, arrival{uint32(seal), uint32(order.placeOf(int64(number))), uint32(len(begun))})
			begun = append(begun, number)
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Or(cmp.Compare(a.seal, b.seal), cmp.Compare(a.place, b.place)) })
	numbers := make([]uint32, len(begun))
	for i, a := range arrivals {
		numbers[a.index] = uint32(i + 1)
	}
	for i := range seals {
		seals[i].LastNumber = uint32(sort.Search(len(arrivals), func(j int) bool { return int(arrivals[j].seal) > i }))
	}
	open := func() store.PastReader { return &pastReader{f, data.cursor(), begun} }
	return store.Past{Numbers: numbers, Seals: seals, Open: open}
}

// seals returns those of a full shard, from the start of the day before. A thin shard gets the same,
// so that it stands for a full one. Each shard has its own phase, and a midnight cuts a seal in two.
func (f Fill) seals(midnight int64, shard int) (seals []store.PastSeal) {
	interval := int64(store.SealInterval(FullShard) / time.Minute)
	next := -dayMinutes + 1 + int64(series.Mix(uint64(shard)+1)%uint64(interval))
	for from := int64(-dayMinutes); from < f.Until; {
		to := min(next, f.Until)
		if from < 0 {
			to = min(to, 0)
		}
		times := piece.Range{Start: midnight + from*minute, End: midnight + to*minute - 1}
		seals = append(seals, store.PastSeal{Times: times, Samples: to - from})
		if from = to; to == next {
			next += interval
		}
	}
	return seals
}

type pastReader struct {
	fill    Fill
	cursor  *cursor
	numbers []uint32
}

func (r *pastReader) Key(index int) series.Key { return r.cursor.key(int64(r.numbers[index])) }

func (r *pastReader) Samples(index int, times piece.Range) chunk.Samples {
	number := int64(r.numbers[index])
	if r.fill.OtherMinutes < dayMinutes && r.cursor.fleet.Plan(number) != nightPlan {
		share := max((times.End+1-times.Start)*r.fill.OtherMinutes/dayMinutes, minute)
		times.Start = max(times.Start, min(times.End+1-share, r.cursor.start+(r.fill.Until-wholeMinutes)*minute))
	}
	return r.cursor.samples(number, times.Start, times.End)
}
