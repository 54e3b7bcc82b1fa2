package write

import (
	"cmp"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// liveItemBytes is what an item of one sample of these decades takes, without its key.
	liveItemBytes = 32
	// unsortedBytes is what a sample takes while its series is sorted.
	unsortedBytes = 32
	// itemCopies covers an item in the splitter, and in a buffer whose size is rounded up to a power of two.
	itemCopies = 3
	// spanBytes covers a span's place in a queue and in a call.
	spanBytes    = int(unsafe.Sizeof(span{}) + unsafe.Sizeof(sentSpan{}))
	requestBytes = 1 << 10
)

// A splitter turns a source's series into a request's items. It encodes each while its key
// is still in the processor's cache, and then sorts the items, which are much smaller, by shard.
type splitter struct {
	hasher    series.Hasher
	placement series.Placement
	encoder   batch.Encoder

	request   *request
	memory    *reservation
	keepsKeys bool
	unpaid    int
	err       error

	// data holds the items in the order in which they came.
	data   []byte
	drafts []draft
	keys   keyList
	// The items of single samples get their IDs and shards in groups.
	ids     *vector.IDGroup
	unnamed [vector.IDLanes]unnamedItem
	// sizes holds the bytes of each shard's items, and spans counts those that have any.
	sizes []uint32
	spans int
	next  []uint32 // for sortItems
}

// A draft is an item in a splitter's data.
type draft struct{ shard, size uint32 }

// An unnamedItem lacks its shard, and its ID in a splitter's data and kept keys.
type unnamedItem struct{ at, draft, key int }

func newSplitter(hasher series.Hasher, placement series.Placement) *splitter {
	return &splitter{
		hasher: hasher, placement: placement, ids: vector.NewIDGroup(hasher, placement),
		sizes: make([]uint32, placement.Shards), next: make([]uint32, placement.Shards),
	}
}

// split gives r its items, and refuses the samples that no shard could save. It returns the bytes that r holds.
func (s *splitter) split(r *request, memory *reservation, keepKeys bool) (held int, _ error) {
	s.request, s.memory, s.keepsKeys = r, memory, keepKeys
	s.err = memory.charge(requestBytes)
	if pieces, ok := r.source.(*pieceSource); ok {
		pieces.splitter = s
	}
	if s.err == nil {
		r.source.Read(s.add)
	}
	if s.nameItems(); s.err != nil {
		return 0, s.err
	}
	items := s.sortItems()
	r.items.Store(items)
	held = requestBytes + cap(items.Bytes) + s.spans*spanBytes
	if keepKeys {
		r.keptKeys = s.keys.clone()
		held += r.keyBytes + r.series*keyEntryBytes
	}
	return held, nil
}

func (s *splitter) reset() {
	s.request, s.memory, s.data, s.drafts, s.spans, s.unpaid = nil, nil, s.data[:0], s.drafts[:0], 0, 0
	s.keys.reset()
	clear(s.sizes)
}

// add takes one series, and reports whether there is room for more.
func (s *splitter) add(key series.Key, samples *chunk.Samples) (more bool) {
	if s.err != nil {
		return false
	}
	r := s.request
	r.series, r.keyBytes, r.result.Saved = r.series+1, r.keyBytes+len(key), r.result.Saved+len(samples.Times)
	var id series.ID
	switch tidy := isTidy(samples); {
	case key.Generated():
		s.refuse(key, *samples, reasonReserved)
	case r.permit != nil && r.permit.expiredAt != 0:
		s.refuse(key, *samples, reasonRetention)
		r.noteExpired(samples.Len(), r.permit.expiredAt)
	case tidy && len(samples.Times) == 1:
		s.unnamed[s.ids.Len()] = unnamedItem{at: len(s.data), draft: len(s.drafts), key: len(s.keys.entries)}
		s.ids.Add(key)
		s.addItem(0, batch.AppendSample(s.data, id, samples.Times[0], samples.Values[0]))
	case tidy:
		id = s.hasher.ID(key)
		s.addRising(id, key, *samples, true)
	default:
		id = s.hasher.ID(key)
		s.addUntidy(id, key, *samples)
	}
	if s.keepsKeys {
		s.keys.add(id, key)
	}
	if s.ids.Len() == vector.IDLanes {
		s.nameItems()
	}
	// Keys count even if they are not kept, which bounds what they take when they are read again.
	s.charge(len(key) + keyEntryBytes)
	return s.err == nil && !s.memory.isNearlySpent()
}

// nameItems fills in the IDs and shards that were left out.
func (s *splitter) nameItems() {
	ids, shards := s.ids.Finish()
	for i, id := range ids {
		item := &s.unnamed[i]
		s.drafts[item.draft].shard = uint32(shards[i])
		id.Append(s.data[item.at:item.at])
		if s.keepsKeys {
			s.keys.entries[item.key].id = id
		}
	}
}

// charge pays for so many bytes, and for the items since the last charge.
func (s *splitter) charge(bytes int) {
	if s.err == nil {
		s.err, s.unpaid = s.memory.charge(s.unpaid+bytes), 0
	}
}

// isTidy reports whether samples rise in time and can all be saved, as nearly all do.
func isTidy(samples *chunk.Samples) bool {
	previous := series.MinTime - 1
	for i, t := range samples.Times {
		if t <= previous || series.IsContested(samples.Values[i]) {
			return false
		}
		previous = t
	}
	return previous <= series.MaxTime
}

// addUntidy begins a new item where a time repeats, so the shard compares it with the first value, as for any conflict.
func (s *splitter) addUntidy(id series.ID, key series.Key, samples chunk.Samples) {
	if s.charge(samples.Len() * unsortedBytes); s.err != nil {
		return
	}
	defer s.memory.refund(samples.Len() * unsortedBytes)
	sorted, from := s.sort(key, samples), 0
	for to := 1; to <= sorted.Len(); to++ {
		if to == sorted.Len() || sorted.Times[to] == sorted.Times[to-1] {
			s.addRising(id, key, sorted.Slice(from, to), from == 0)
			from = to
		}
	}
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
	if samples.Len() > 0 {
		s.request.refuse(series.ID{}, samples.Len(), func() Refusal {
			return Refusal{Key: key, Time: samples.Times[0], Value: samples.Values[0], Reason: reason}
		})
	}
}

// addRising adds samples that rise in time, as an item for each chunk. isFirst says that the series has no item yet.
func (s *splitter) addRising(id series.ID, key series.Key, samples chunk.Samples, isFirst bool) {
	shard := s.placement.Shard(key)
	for ; samples.Len() > 0 && s.err == nil; isFirst = false {
		var first chunk.Samples
		first, samples = samples.Cut()
		item := batch.Item{ID: id, Run: s.encoder.Run(first)}
		if isFirst && len(item.Run.Data) > liveItemBytes+len(key) && !s.request.quota.CountsAll() {
			// This is backfill. Its series are often new, and the key adds little to the samples.
			item.Key = key
		}
		s.addItem(shard, item.Append(s.data))
		s.charge(0)
	}
}

// addItem takes s.data with one more item.
func (s *splitter) addItem(shard int, data []byte) {
	size := len(data) - len(s.data)
	s.unpaid += itemCopies*size + int(unsafe.Sizeof(draft{}))
	if len(s.drafts) < len(s.sizes) { // there are no more spans than items, or than shards
		s.unpaid += spanBytes
	}
	s.data, s.drafts = data, append(s.drafts, draft{uint32(shard), uint32(size)})
}

// sortItems returns the items in a stable order by shard.
func (s *splitter) sortItems() *flow.Buffer {
	for _, d := range s.drafts {
		s.sizes[d.shard] += d.size
	}
	var start uint32
	for shard, size := range s.sizes {
		s.next[shard], start, s.spans = start, start+size, s.spans+int(min(size, 1))
	}
	items := newBuffer(len(s.data))
	sorted, rest := items.Bytes, s.data
	for _, d := range s.drafts {
		if to := sorted[s.next[d.shard]:]; d.size == liveItemBytes { // two moves, and no call
			const half = liveItemBytes / 2
			*(*[half]byte)(to), *(*[half]byte)(to[half:]) = [half]byte(rest), [half]byte(rest[half:])
		} else {
			copy(to, rest[:d.size])
		}
		s.next[d.shard] += d.size
		rest = rest[d.size:]
	}
	return items
}
