package write

import (
	"cmp"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// What an encoded item usually takes with its first sample, and at most for each further one.
	liveItemBytes   = 33
	nextSampleBytes = 12
	// unsortedBytes is what a sample takes while its series is sorted.
	unsortedBytes = 32

	// itemBytes is what an item takes beside its encoding, in a splitter and in a part.
	itemBytes = int(unsafe.Sizeof(draft{}) + unsafe.Sizeof(item{}) + 4)
	// extraItemBytes is what a series takes for each item after its first.
	extraItemBytes = itemBytes + 2*liveItemBytes
	// partBytes includes the part's place in a queue and in a call.
	partBytes = int(unsafe.Sizeof(part{})) + 32
)

// Bytes returns the memory that a write of so many series and samples usually needs.
func Bytes(shards, seriesCount, samples int) int {
	encoded := seriesCount*liveItemBytes + max(0, samples-seriesCount)*nextSampleBytes
	return 2*encoded + seriesCount*itemBytes + 4*shards + min(shards, seriesCount)*partBytes
}

// A splitter turns a request's series into parts. It encodes them in the order in which
// they lie in memory, and only then sorts the items, which are much smaller, by shard.
type splitter struct {
	*Coordinator
	request *request
	memory  *reservation
	encoder batch.Encoder

	data   []byte
	drafts []draft
}

// A draft is an item in a splitter's data.
type draft struct {
	item
	shard, from, to, keyBytes int32
}

// split fills in r's parts, and refuses the samples that no shard could save.
func (c *Coordinator) split(r *request, memory *reservation) error {
	for i := range r.series {
		r.result.Saved += r.series[i].Len()
	}
	if err := memory.charge(Bytes(c.cfg.Topology.Shards, len(r.series), r.result.Saved)); err != nil {
		return err
	}
	s := c.splitters.Get().(*splitter)
	s.request, s.memory = r, memory
	defer s.recycle()

	for index := range r.series {
		if err := s.addSeries(int32(index)); err != nil {
			return err
		}
	}
	s.formParts()
	return nil
}

func (s *splitter) recycle() {
	s.request, s.memory, s.data, s.drafts = nil, nil, s.data[:0], s.drafts[:0]
	s.splitters.Put(s)
}

func (s *splitter) addSeries(index int32) error {
	key, samples := s.request.series[index].Key, s.request.series[index].Samples
	if key.Generated() {
		if samples.Len() > 0 {
			s.refuse(key, samples, reasonReserved)
		}
		return nil
	}
	id := s.hasher.ID(key)
	if isTidy(samples) {
		return s.addRising(index, id, samples)
	}

	if err := s.memory.charge(samples.Len() * unsortedBytes); err != nil {
		return err
	}
	// A time that repeats begins a new item, so the shard compares it with the first value, as for any conflict.
	sorted, from := s.sort(key, samples), 0
	for to := 1; to <= sorted.Len(); to++ {
		if to < sorted.Len() && sorted.Times[to] > sorted.Times[to-1] {
			continue
		}
		if err := s.addRising(index, id, sorted.Slice(from, to)); err != nil {
			return err
		}
		from = to
	}
	return nil
}

// isTidy reports whether samples rise in time and can all be saved, as nearly all do.
func isTidy(samples chunk.Samples) bool {
	previous := series.MinTime - 1
	for i, t := range samples.Times {
		if t <= previous || series.IsContested(samples.Values[i]) {
			return false
		}
		previous = t
	}
	return previous <= series.MaxTime
}

// sort returns the samples that can be saved, in a stable order by time. It refuses the others.
func (s *splitter) sort(key series.Key, samples chunk.Samples) chunk.Samples {
	order := make([]int, 0, samples.Len())
	for i, t := range samples.Times {
		switch {
		case t < series.MinTime || t > series.MaxTime:
			s.refuse(key, samples.Slice(i, i+1), reasonTime)
		case series.IsContested(samples.Values[i]):
			s.refuse(key, samples.Slice(i, i+1), reasonContested)
		default:
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(cmp.Compare(samples.Times[i], samples.Times[j]), i-j) })
	sorted := chunk.Samples{Times: make([]int64, 0, len(order)), Values: make([]float64, 0, len(order))}
	for _, i := range order {
		sorted.Append(samples.Times[i], samples.Values[i])
	}
	return sorted
}

func (s *splitter) refuse(key series.Key, samples chunk.Samples, reason string) {
	s.request.refuse(samples.Len(), func() Refusal {
		return Refusal{Key: key, Time: samples.Times[0], Value: samples.Values[0], Reason: reason}
	})
}

// addRising adds samples that rise in time, as an item for each chunk.
func (s *splitter) addRising(index int32, id series.ID, samples chunk.Samples) error {
	key := s.request.series[index].Key
	d := draft{
		item: item{series: index}, shard: int32(s.cfg.Topology.Placement().Shard(key)), keyBytes: int32(len(key) + keyLengthBytes),
	}
	for samples.Len() > 0 {
		if n := len(s.drafts); n > 0 && s.drafts[n-1].series == index {
			if err := s.memory.charge(extraItemBytes); err != nil {
				return err
			}
		}
		first := samples
		if samples.Len() > 1 {
			first, _ = samples.Cut()
		}
		d.from = int32(len(s.data))
		s.data = batch.Item{ID: id, Run: s.encoder.Run(first)}.Append(s.data)
		d.to = int32(len(s.data))
		s.drafts = append(s.drafts, d)
		samples = samples.Slice(first.Len(), samples.Len())
	}
	return nil
}

// formParts deals the items to the request's parts, which share two arrays.
func (s *splitter) formParts() {
	r := s.request
	r.parts = make([]part, 0, min(s.cfg.Topology.Shards, len(s.drafts)))
	data, items := make([]byte, 0, len(s.data)), make([]item, 0, len(s.drafts))
	var open *part
	keyBytes := 0 // of all the series in open
	for _, i := range s.orderByShard() {
		d, q := &s.drafts[i], s.queues[r.kind][s.drafts[i].shard]
		if open == nil || open.queue != q || len(open.data)+keyBytes+int(d.to-d.from+d.keyBytes) > s.callBytes {
			r.parts = append(r.parts, part{queue: q, request: r, data: data[len(data):], items: items[len(items):]})
			open, keyBytes = &r.parts[len(r.parts)-1], 0
		}
		if len(open.items) == 0 || open.items[len(open.items)-1].series != d.series {
			keyBytes += int(d.keyBytes)
		}
		data, items = append(data, s.data[d.from:d.to]...), append(items, d.item)
		open.data, open.items = open.data[:len(open.data)+int(d.to-d.from)], open.items[:len(open.items)+1]
		if d.to-d.from > liveItemBytes+d.keyBytes {
			// This is backfill. Its series are often new, and the key adds little to the samples.
			open.includeKey(len(open.items) - 1)
		}
	}
	for i := 1; i < len(r.parts); i++ {
		if r.parts[i-1].queue == r.parts[i].queue {
			r.parts[i-1].next = &r.parts[i]
		}
	}
}

// orderByShard returns the drafts' indexes in a stable order by shard.
func (s *splitter) orderByShard() []int32 {
	order, starts := make([]int32, len(s.drafts)), make([]int32, s.cfg.Topology.Shards+1)
	for i := range s.drafts {
		starts[s.drafts[i].shard+1]++
	}
	for shard := range s.cfg.Topology.Shards {
		starts[shard+1] += starts[shard]
	}
	for i := range s.drafts {
		next := &starts[s.drafts[i].shard]
		order[*next] = int32(i)
		*next++
	}
	return order
}
