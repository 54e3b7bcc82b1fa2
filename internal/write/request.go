package write

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A request is one write or edit, from when it is split until it is answered.
type request struct {
	kind    wire.Kind
	series  []Series // the caller's memory
	arrived time.Time
	parts   []part // by shard

	unsaved atomic.Int32 // parts
	ended   chan error   // keeps the first outcome

	mu     sync.Mutex
	result Result
}

func newRequest(kind wire.Kind, samples []Series) *request {
	return &request{kind: kind, series: samples, arrived: time.Now(), ended: make(chan error, 1)}
}

// start puts the first part for each shard in that shard's queue.
func (r *request) start() {
	if len(r.parts) == 0 {
		r.end(nil)
	}
	r.unsaved.Store(int32(len(r.parts)))
	for i := range r.parts {
		if p := &r.parts[i]; i == 0 || p.queue != r.parts[i-1].queue {
			p.queue.add(p)
		}
	}
}

// wait returns the request's outcome. From then on, no queue uses the request or the caller's memory.
func (r *request) wait(ctx context.Context) (err error) {
	select {
	case err = <-r.ended:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		for i := range r.parts {
			r.parts[i].queue.withdraw(&r.parts[i])
		}
	}
	return err
}

func (r *request) end(err error) {
	select {
	case r.ended <- err:
	default:
	}
}

// refuse counts samples as refused, of which example returns one. It is called only if the result has room for it.
func (r *request) refuse(count int, example func() Refusal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Saved -= count
	r.result.Refused += count
	if len(r.result.Refusals) < MaxRefusals {
		refusal := example()
		refusal.Key = slices.Clone(refusal.Key)
		r.result.Refusals = append(r.result.Refusals, refusal)
	}
}

func (r *request) noteExpired(count int, cutoff int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.result.Expired == 0 || cutoff > r.result.Cutoff {
		r.result.Cutoff = cutoff
	}
	r.result.Expired += count
}

// A part is what one request has for one shard, or as much of that as fits a call even with all its keys.
// Once the request has started, the part belongs to its queue's lock.
type part struct {
	queue *queue
	// request is nil once the part is saved, has failed or is withdrawn.
	request *request
	// next is the request's next part for the same shard. It is sent only when this
	// one is saved, so that the first of a request's values for a time is the one that wins.
	next *part

	data     []byte // a batch without keys, or a deletion
	items    []item
	keyBytes int // what the keys that are to be sent add to data
}

// An item says where an item of a part's batch came from.
type item struct {
	series  int32 // the index in the request
	withKey bool
}

func (p *part) key(i int) series.Key { return p.request.series[p.items[i].series].Key }

// keyLengthBytes bounds what a key's length adds to an item.
const keyLengthBytes = 2

// includeKey makes the series of item i travel with its key.
func (p *part) includeKey(i int) {
	// The key of a series' first item serves the others.
	if it := &p.items[i]; !it.withKey && (i == 0 || p.items[i-1].series != it.series) {
		it.withKey = true
		p.keyBytes += len(p.key(i)) + keyLengthBytes
	}
}

// size bounds what appendTo appends.
func (p *part) size() int { return len(p.data) + p.keyBytes }

// appendTo appends the part to a call's payload.
func (p *part) appendTo(dst []byte) []byte {
	if p.keyBytes == 0 {
		return append(dst, p.data...)
	}
	rest := p.data
	for i := range p.items {
		encoded, after, _ := batch.Cut(rest) // split has made the batch
		if p.items[i].withKey {
			encoded.Key = p.key(i)
			dst = encoded.Append(dst)
		} else {
			dst = append(dst, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	return dst
}

// refuse passes on the leader's refusal of item i.
func (p *part) refuse(i int, refusal batch.Refusal, cutoff int64) {
	reason := reasonConflict
	if refusal.Reason == batch.Expired {
		reason = reasonRetention
		p.request.noteExpired(refusal.Count, cutoff)
	}
	p.request.refuse(refusal.Count, func() Refusal {
		return Refusal{Key: p.key(i), Time: refusal.Time, Value: p.value(i, refusal.Time), Reason: reason}
	})
}

// value returns what item i holds for time t.
func (p *part) value(i int, t int64) float64 {
	var encoded batch.Item
	rest := p.data
	for range i + 1 {
		encoded, rest, _ = batch.Cut(rest) // split has made the batch
	}
	samples, _ := new(batch.Decoder).Decode(encoded.Run)
	if at := samples.Between(t, t); at.Len() > 0 {
		return at.Values[0]
	}
	return 0
}

// saved ends a part that its shard has saved.
func (p *part) saved() {
	r := p.request
	p.forget()
	if r.unsaved.Add(-1) == 0 {
		r.end(nil)
	}
}

// fail ends the part's request, unless the part is over.
func (p *part) fail(err error) {
	if p.request != nil {
		p.request.end(err)
		p.forget()
	}
}

// forget lets go of the request's memory, which a call that is stuck must not keep alive.
func (p *part) forget() { p.request, p.data, p.items, p.keyBytes = nil, nil, nil, 0 }

func (p *part) isOver() bool { return p.request == nil }
