package write

import (
	"cmp"
	"math"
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

	itemBytes = int(unsafe.Sizeof(item{}))
	// partBytes includes the part's place in a queue and in a call.
	partBytes = int(unsafe.Sizeof(part{})) + 32
)

// Bytes returns the memory that a write of so many series and samples usually needs.
func Bytes(shards, seriesCount, samples int) int {
	return seriesCount*(8+itemBytes) + encodedBytes(seriesCount, samples) + 4*shards +
		usualParts(shards, seriesCount)*partBytes
}

func encodedBytes(seriesCount, samples int) int {
	return seriesCount*liveItemBytes + max(0, samples-seriesCount)*nextSampleBytes
}

func usualParts(shards, seriesCount int) int { return min(shards, seriesCount) }

// A splitter encodes a request's series as parts. Consecutive parts share their arrays,
// so that a request of hundreds of parts makes only a few allocations.
type splitter struct {
	*Coordinator
	request *request
	memory  *reservation
	encoder *batch.Encoder

	open     *part // the last of the request's parts
	keyBytes int   // of all the series in open
	// spare is the unused rest of the arrays.
	spareData  []byte
	spareItems []item
}

// split fills in r's parts, and refuses the samples that no shard could save.
func (c *Coordinator) split(r *request, memory *reservation) error {
	for i := range r.series {
		r.result.Saved += r.series[i].Len()
	}
	shards, count := len(c.queues), len(r.series)
	if err := memory.charge(Bytes(shards, count, r.result.Saved)); err != nil {
		return err
	}
	r.parts = make([]part, 0, usualParts(shards, count))
	s := splitter{
		Coordinator: c, request: r, memory: memory, encoder: c.encoders.Get().(*batch.Encoder),
		spareData:  make([]byte, 0, encodedBytes(count, r.result.Saved)),
		spareItems: make([]item, 0, count),
	}
	defer c.encoders.Put(s.encoder)

	shardOf, order := sortByShard(r.series, shards)
	for _, index := range order {
		if err := s.addSeries(c.queues[shardOf[index]], index); err != nil {
			return err
		}
	}
	for i := 1; i < len(r.parts); i++ {
		if r.parts[i-1].queue == r.parts[i].queue {
			r.parts[i-1].next = &r.parts[i]
		}
	}
	return nil
}

// sortByShard returns each series' shard, and the series' indexes in a stable order by shard.
func sortByShard(all []Series, shards int) (shardOf, order []int32) {
	shardOf, order = make([]int32, len(all)), make([]int32, len(all))
	starts := make([]int32, shards+1)
	for i := range all {
		shardOf[i] = int32(all[i].Key.Shard(shards))
		starts[shardOf[i]+1]++
	}
	for shard := range shards {
		starts[shard+1] += starts[shard]
	}
	for i, shard := range shardOf {
		order[starts[shard]] = int32(i)
		starts[shard]++
	}
	return shardOf, order
}

func (s *splitter) addSeries(q *queue, index int32) error {
	key, samples := s.request.series[index].Key, s.request.series[index].Samples
	if key.Generated() {
		if samples.Len() > 0 {
			s.refuse(key, samples, reasonReserved)
		}
		return nil
	}
	id := s.hasher.ID(key)
	if isTidy(samples) {
		return s.addRising(q, index, id, samples)
	}

	if err := s.memory.charge(samples.Len() * unsortedBytes); err != nil {
		return err
	}
	// A time that repeats begins a new item, so the shard judges it like any other rival.
	sorted, from := s.sort(key, samples), 0
	for to := 1; to <= sorted.Len(); to++ {
		if to < sorted.Len() && sorted.Times[to] > sorted.Times[to-1] {
			continue
		}
		if err := s.addRising(q, index, id, sorted.Slice(from, to)); err != nil {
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
		if t <= previous || math.Float64bits(samples.Values[i]) == series.ContestedNaN {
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
		case math.Float64bits(samples.Values[i]) == series.ContestedNaN:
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

// addRising adds an item for each chunk border.
func (s *splitter) addRising(q *queue, index int32, id series.ID, samples chunk.Samples) error {
	for samples.Len() > 0 {
		first := samples
		if samples.Len() > 1 {
			first, _ = samples.Cut()
		}
		if err := s.addItem(q, index, batch.Item{ID: id, Run: s.encoder.Run(first)}); err != nil {
			return err
		}
		samples = samples.Slice(first.Len(), samples.Len())
	}
	return nil
}

// itemOverhead bounds what an item takes beside its key and its run's data.
const itemOverhead = series.IDBytes + 4

func (s *splitter) addItem(q *queue, index int32, encoded batch.Item) error {
	keyBytes := len(s.request.series[index].Key) + keyLengthBytes
	p, grown := s.open, 0
	if p == nil || p.queue != q || len(p.data)+s.keyBytes+itemOverhead+keyBytes+len(encoded.Run.Data) > s.callBytes {
		grown = s.openPart(q)
		p = s.open
	}
	if len(p.items) == 0 || p.items[len(p.items)-1].series != index {
		s.keyBytes += keyBytes
	}

	p.data = encoded.Append(p.data)
	p.items = append(p.items, item{series: index})
	if len(encoded.Run.Data) > keyBytes { // backfill, whose series are often new, and where a key adds little
		p.includeKey(len(p.items) - 1)
	}

	if cap(p.data) > cap(s.spareData) {
		grown += cap(p.data)
		s.spareData = p.data
	}
	if cap(p.items) > cap(s.spareItems) {
		grown += cap(p.items) * itemBytes
		s.spareItems = p.items
	}
	if grown == 0 {
		return nil
	}
	return s.memory.charge(grown)
}

// openPart begins a part where the last one ends, and returns the bytes that it had to allocate.
func (s *splitter) openPart(q *queue) (grown int) {
	if last := s.open; last != nil {
		s.spareData, s.spareItems = last.data[len(last.data):], last.items[len(last.items):]
	}
	r, before := s.request, cap(s.request.parts)
	r.parts = append(r.parts, part{queue: q, request: r, data: s.spareData, items: s.spareItems})
	s.open, s.keyBytes = &r.parts[len(r.parts)-1], 0
	return (cap(r.parts) - before) * partBytes
}
