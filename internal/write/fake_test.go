package write

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A fakeCluster answers a Coordinator's calls as shards that never lose anything.
type fakeCluster struct {
	*Coordinator
	t      testing.TB
	ledger *flow.Ledger
	// handlers are the Coordinator's own, which stands for any other server too.
	handlers map[string]transport.CallHandler

	mu     sync.Mutex
	shards []*fakeShard
	// grown has all of those.
	grown *topology.Topology
	// hashes has that of each series whose key any shard has been sent.
	hashes map[series.ID]uint64
	// onCall, if set, comes first in each call that could append.
	onCall func(bytes int)
	// intercept, if set, runs without the lock around each call that could append.
	intercept func(ctx context.Context, to *topology.Node, answer func() []byte) ([]byte, error)
}

type fakeShard struct {
	leader   int
	term     uint64
	lastEdit wire.Edit
	cutoff   int64
	// A replica that is frozen does not answer this server. One that is cut off does not answer its peers either.
	frozen, cutOff [topology.Replicas]bool
	// A replica that is reading sends receipts.
	reading [topology.Replicas]bool
	// putsOffDeletions answers them with Busy.
	putsOffDeletions bool
	// knowsNoIntents has it answer as release cb4f9845 does.
	knowsNoIntents bool

	values         map[series.ID]map[int64]uint64
	hasWithdrawn   bool
	entries, bytes int
}

const (
	commitTime  = 5 * time.Millisecond
	linkTimeout = 9 * time.Second
)

// withCluster runs test on a fake clock, and checks that nothing stays reserved.
func withCluster(t *testing.T, shards int, test func(*fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeCluster(t, shards)
		test(f)
		f.Close()
		if held := f.ledger.Reserved(); held != 0 {
			t.Errorf("%d bytes stay reserved", held)
		}
	})
}

func newFakeCluster(t testing.TB, shards int) *fakeCluster {
	top := topology.New(topology.Shape{Shards: shards, Spares: maxCuts * topology.Replicas, Tiers: []int{1}})
	f := &fakeCluster{t: t, grown: top, hashes: map[series.ID]uint64{}, ledger: flow.NewLedger(1 << 30)}
	f.handlers = map[string]transport.CallHandler{}
	for shard := range shards {
		f.shards = append(f.shards, &fakeShard{
			leader: shard % topology.Replicas, term: 1, cutoff: series.MinTime, values: map[series.ID]map[int64]uint64{},
		})
	}
	f.Coordinator = New(Config{Topology: topology.Hold(top), Network: f, Ledger: f.ledger, Log: slog.New(slog.DiscardHandler)})
	return f
}

func (f *fakeCluster) change(shard int, do func(*fakeShard)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do(f.shards[shard])
}

func (f *fakeCluster) Handle(method string, h transport.CallHandler) { f.handlers[method] = h }

func (f *fakeCluster) LastReceipt(from *topology.Node) (at time.Time) {
	f.change(from.Shard, func(s *fakeShard) {
		if s.reading[from.Replica] {
			at = time.Now()
		}
	})
	return at
}

func (f *fakeCluster) Call(ctx context.Context, to *topology.Node, method string, encoded []byte) ([]byte, error) {
	if handle := f.handlers[method]; handle != nil {
		return handle(ctx, to, encoded)
	}
	if method == wire.EditedSince || method == wire.ConfirmCutoff {
		return nil, fault.New(fault.Unavailable, "no such call").Because(fault.Unserved)
	}
	request, err := wire.ParseWriteRequest(encoded)
	if err != nil || len(request.Payload) > f.callBytes {
		f.t.Errorf("a request of %d bytes: %v", len(encoded), err)
		return nil, fault.New(fault.BadRequest, "malformed")
	}
	f.mu.Lock()
	s, intercept := f.shards[to.Shard], f.intercept
	frozen := s.frozen[to.Replica] || request.Relay && s.leader != wire.NoLeader && s.cutOff[s.leader]
	frozen = frozen || s.cutOff[to.Replica]
	isUnreadable := s.knowsNoIntents && (request.Kind == wire.Declare || len(request.Parts) > 0)
	f.mu.Unlock()
	if isUnreadable {
		return nil, fault.New(fault.BadRequest, "malformed write")
	}
	if frozen {
		timing.Sleep(ctx, linkTimeout)
		return nil, cmp.Or(ctx.Err(), error(fault.New(fault.Unavailable, "no answer")))
	}
	var refusal error
	answer := func() []byte {
		f.mu.Lock()
		defer f.mu.Unlock()
		if refusal = f.grown.CheckModulus(request.Modulus, f.grown.Placement().Residue(to.Shard)); refusal != nil && request.Kind != wire.Locate && request.Kind != wire.Declare {
			return nil
		}
		reply := f.answer(s, to.Replica, request)
		reply.Leader, reply.Term, reply.LastEdit, reply.Cutoff = s.leader, s.term, s.lastEdit, s.cutoff
		return reply.Append(nil)
	}
	if request.Kind == wire.Locate || request.Kind == wire.Declare {
		return answer(), nil
	}
	if f.onCall != nil {
		f.onCall(len(encoded))
	}
	if intercept != nil {
		return intercept(ctx, to, answer)
	}
	time.Sleep(commitTime)
	reply := answer()
	return reply, refusal
}

func (f *fakeCluster) answer(s *fakeShard, replica int, request wire.WriteRequest) wire.WriteReply {
	if request.Kind != wire.Declare {
		s.bytes += len(request.Payload)
	}
	switch {
	case replica != s.leader && (!request.Relay || s.leader == wire.NoLeader):
		return wire.WriteReply{Outcome: wire.NotLeader}
	case request.Kind == wire.Locate:
		return wire.WriteReply{Outcome: wire.Leading}
	case request.Kind == wire.Declare:
		return wire.WriteReply{Outcome: wire.Declared, Intents: []wire.IntentID{1}}
	case s.lastEdit.MayFollow(request.LastEdit):
		return wire.WriteReply{Outcome: wire.EditSince}
	case request.Kind == wire.Delete && s.putsOffDeletions:
		return wire.WriteReply{Outcome: wire.Busy}
	case request.Kind == wire.Withdraw:
		s.hasWithdrawn = true
		return wire.WriteReply{Outcome: wire.Saved}
	case request.Kind == wire.Delete:
		s.deleteAll()
		return wire.WriteReply{Outcome: wire.Saved}
	}
	items, unknown := f.parse(s, request.Payload)
	if len(unknown) > 0 {
		return wire.WriteReply{Outcome: wire.KeysNeeded, Unknown: unknown}
	}
	s.entries++
	if request.Kind == wire.Replace {
		s.lastEdit.Index++
	}
	reply := wire.WriteReply{Outcome: wire.Saved}
	for i, item := range items {
		samples, err := new(batch.Decoder).Decode(item.Run)
		if err != nil {
			f.t.Errorf("item %d: %v", i, err)
		}
		reply.Refusals = append(reply.Refusals, s.apply(i, item.ID, samples, request.Kind)...)
	}
	return reply
}

func (f *fakeCluster) parse(s *fakeShard, payload []byte) (items []batch.Item, unknown []int) {
	keyed := map[series.ID]bool{}
	for len(payload) > 0 {
		item, rest, err := batch.Cut(payload)
		if err != nil || len(item.Key) > 0 && f.hasher.ID(item.Key) != item.ID {
			f.t.Errorf("item %d is wrong: %v", len(items), err)
		}
		if len(item.Key) > 0 {
			keyed[item.ID], f.hashes[item.ID] = true, f.grown.Placement().Hash(item.Key)
		}
		if s.values[item.ID] == nil && !keyed[item.ID] {
			unknown = append(unknown, len(items))
		}
		items, payload = append(items, item), rest
	}
	return items, unknown
}

func (s *fakeShard) apply(item int, id series.ID, samples chunk.Samples, kind wire.Kind) (refusals []batch.Refusal) {
	if s.values[id] == nil {
		s.values[id] = map[int64]uint64{}
	}
	refuse := func(reason batch.Reason, t int64) {
		if len(refusals) == 0 || refusals[len(refusals)-1].Reason != reason {
			refusals = append(refusals, batch.Refusal{Item: item, Reason: reason, Time: t})
		}
		refusals[len(refusals)-1].Count++
	}
	for i, t := range samples.Times {
		bits := math.Float64bits(samples.Values[i])
		switch held, ok := s.values[id][t]; {
		case t < s.cutoff:
			refuse(batch.Expired, t)
		case !ok || kind == wire.Replace:
			s.values[id][t] = bits
		case held != bits:
			refuse(batch.Conflict, t)
		}
	}
	return refusals
}

func (s *fakeShard) deleteAll() {
	s.lastEdit.Index++
	clear(s.values)
}

// held returns what the cluster has for a series and time.
func (f *fakeCluster) held(key series.Key, t int64) (value float64, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	bits, ok := f.shards[f.grown.Placement().Shard(key)].values[f.hasher.ID(key)][t]
	return math.Float64frombits(bits), ok
}

// mustSave writes samples, and expects none to be refused.
func (f *fakeCluster) mustSave(samples ...Series) {
	f.t.Helper()
	result, err := f.Write(f.t.Context(), samples)
	if err != nil || result.Refused > 0 {
		f.t.Errorf("%v: %v", result, err)
	}
}

func keyOf(n int) series.Key {
	return series.Key(fmt.Sprintf("__name__\x00volts\x00feeder\x00%0130d\x00", n))
}

// keyIn returns the key of some series of a shard.
func (f *fakeCluster) keyIn(shard int) series.Key {
	n := 0
	for keyOf(n).Shard(len(f.shards)) != shard {
		n++
	}
	return keyOf(n)
}

func one(key series.Key, t int64, value float64) Series {
	return Series{Key: key, Samples: chunk.Samples{Times: []int64{t}, Values: []float64{value}}}
}

// scrape returns one sample for each of count series.
func scrape(first, count int, t int64, value float64) []Series {
	all := make([]Series, count)
	for i := range all {
		all[i] = one(keyOf(first+i), t, value)
	}
	return all
}

// limitCalls changes the size of calls, once the queues that read it have ended.
func (f *fakeCluster) limitCalls(bytes int) {
	synctest.Wait()
	f.callBytes = bytes
}
