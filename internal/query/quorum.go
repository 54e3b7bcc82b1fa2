package query

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// reconcileFloor covers a fetch's window, and a united piece.
const reconcileFloor = 2 * windowFloor

// A fetch costs about as much as sending fetchCost pieces twice. Each mismatch adds that to a
// score, and each piece that agrees takes one off. Above mismatchLimit the witness sends samples
// too, and it goes back to digests when the score is zero again.
const (
	fetchCost     = 200
	mismatchLimit = 12 * fetchCost
	maxMismatch   = 100 * fetchCost
)

// A quorum reads one shard. It yields the union of two distinct replicas, which
// holds every saved write, since each is on two of the three.
//
// One replica sends data. The other, the witness, sends only digests. Each step takes the
// first record beyond the cursor from both. Such a record also says that its replica has
// nothing between the cursor and itself, so the earlier of the two is confirmed by both.
//
//	data:     up 1-9   volts 1-9   watts 1-4
//	witness:  up 1-9               watts 1-9
//
// Here up agrees, and passes undecoded. Next, volts comes before watts, so the witness has
// no volts, and it needs no fetch. For watts the digests differ. The quorum fetches that one
// series from the witness's replica, unites the samples, and yields watts 1-4 and watts 5-9.
//
// What only one of the two has, such as volts, must also pass the shard's third replica.
//
// Inputs may change node at any time, so each step checks that the two records come from different nodes, which pass the pairing.
//
// A replica that has missed a deletion or a replacement would bring the old samples back into the union. So
// each stream opens with the last edit that its replica has applied. One of the first two has every edit
// that was saved before the query began, and from then on only a replica that has come as far is believed.
// The two may differ by later edits, and then each value was the saved one during the query. A dispute makes sure of that.
type quorum struct {
	run   *streamRun
	shard int
	// residue is what the shard must hold.
	residue series.Residue
	route   hedge.Route
	// seated is a topology that has the route's nodes in the shard's seats.
	seated   *topology.Topology
	isSplit  bool // in seated
	req      stream.Request
	cursor   series.Cursor
	expected *stream.Standing // that req names
	pairing  pairing

	data, witness *input
	fetch         *input // if set, it stands in for the witness to the end of one series
	editsKnown    bool   // req.MinEdit covers all edits from before the query
	dispute       dispute
	third         third
	recheck       recheck
	mismatch      int
	bothSendData  bool
	inStep        bool         // the data and the witness agreed on the last record
	united        *flow.Buffer // holds the last record, if the quorum made it itself
}

// noStanding is only read.
var noStanding = new(stream.Standing)

func (r *streamRun) openQuorum(residue series.Residue, req stream.Request) *quorum {
	req.Shards, req.ShardCount, req.AllowPartial, req.ShardWait = nil, 0, false, 0
	req.Modulus = r.req.topology.ModulusOf(residue)
	expected := noStanding
	if last, ok := r.standings.Load(residue.Remainder); ok {
		expected = last.(*stream.Standing)
	}
	req.KnownEdit = expected.Token()
	q := &quorum{run: r, shard: residue.Remainder, residue: residue, req: req, cursor: req.After.Clone(), expected: expected}
	q.takeRoute()
	q.openInputs()
	return q
}

var errObsolete = errors.New("a seat has gone to another node")

func (q *quorum) takeRoute() {
	q.seated = q.run.cfg.Topology.Snapshot()
	q.isSplit = isSplit(q.seated, q.residue)
	q.route = q.run.route(q.seated, 0, q.shard)
	q.run.orderReplicas(&q.route)
}

// hasMoved reports whether the shard has been split, or one of its seats has gone to another node. A long export may outlast all three.
func (q *quorum) hasMoved() bool {
	now := q.run.cfg.Topology.Snapshot()
	if now == q.seated {
		return q.isSplit
	}
	if isSplit(now, q.residue) {
		return true
	}
	if was, is := q.seated.Replicas(q.shard), now.Replicas(q.shard); slices.EqualFunc(was[:], is[:], (*topology.Node).Is) {
		q.seated = now
	}
	return now != q.seated
}

// orderReplicas puts a shard's replicas in the order data, witness, spare. The query's random id varies that.
// But a run that reads ahead takes the data from its own machine if it can, and otherwise does as the run before it.
func (r *streamRun) orderReplicas(route *hedge.Route) {
	nodes, turn := slices.Clone(route.Nodes), route.Shard+int(r.req.Ancestors[0]>>48)
	first := route.Nodes
	if r.req.Tally != nil { // which the same two may remember
		turn = route.Shard + int(max(r.req.Start, 0)/calendar.Day)
	} else if r.req.readAhead > 0 {
		turn = route.Shard + r.turn
		isRemote := func(node *topology.Node) bool { return node.Host() != r.cfg.Self.Host() }
		if local := slices.DeleteFunc(slices.Clone(nodes), isRemote); len(local) > 0 {
			first = local
		}
		if turn/len(nodes)%2 == 1 { // so the two others take equal shares from a replica that is lost
			slices.Reverse(nodes)
		}
	}
	route.Nodes = nodes
	*route = route.Preferring(first[turn%len(first)])
}

// openInputs replaces all inputs by two that begin at the cursor.
func (q *quorum) openInputs() {
	req := q.req
	req.After = q.cursor
	q.data.Close()
	q.fetch.Close()
	q.closeLookups()
	q.data, q.fetch = q.run.openInput(req, q.route, dataRole, q.run.req.ShardWait), nil
	q.data.isObsolete = q.hasMoved
	q.openWitness()
}

// openWitness replaces the witness, and with it all that it had not confirmed.
func (q *quorum) openWitness() {
	req := q.req
	if req.Content == stream.Samples && !q.bothSendData {
		req.Content = stream.Digests
	}
	q.witness.Close()
	q.witness = q.openSecond(req, q.route, witnessRole)
}

// openFetch reads a second replica's samples up to the end of one series.
func (q *quorum) openFetch(through series.Key) {
	req := q.req
	req.Through = bytes.Clone(through)
	q.fetch.Close()
	// The witness's replica is asked first: it is known to keep up, and the third one may be slow.
	q.fetch = q.openSecond(req, q.route.Preferring(q.witness.hedge.Primary()), fetchRole)
	q.run.fetches.Add(1)
}

func (q *quorum) openSecond(req stream.Request, route hedge.Route, role role) *input {
	req.After = q.cursor
	second := q.run.openInput(req, route, role, q.run.req.ShardWait, q.data)
	q.data.peers, second.isObsolete = []*input{second}, q.hasMoved
	return second
}

// Next returns the next confirmed record.
func (q *quorum) Next() (stream.Record, error) {
	q.releaseUnited()
	q.inStep = false
	for {
		a, b, err := q.heads()
		if err != nil {
			return nil, err
		}
		if q.fetch != nil && b == nil && (a == nil || bytes.Compare(a.Key(), q.fetch.rest.Through) > 0) {
			q.endFetch()
			continue
		}
		switch {
		case a == nil && b == nil:
			return nil, io.EOF
		case a != nil && b != nil && a.Agrees(b) && q.isWhole(a) && (a.Kind() == stream.Name) == (b.Kind() == stream.Name):
			q.pass(a)
			return a, nil
		case precedes(a, b):
			b = nil
		case precedes(b, a):
			a = nil
		case a.Kind() == stream.Progress: // beside a Name with the same key
			a = nil
		case b.Kind() == stream.Progress:
			b = nil
		}
		if q.req.Content == stream.Digests {
			return q.nameDifference(a, b)
		}
		if b != nil && b.Kind() == stream.Digest {
			q.openFetch(b.Key())
			q.mismatch = min(q.mismatch+fetchCost, maxMismatch)
			continue
		}
		if record, err := q.reconcile(a, b); record != nil || err != nil {
			return record, err
		}
	}
}

// pass consumes a record on which the two replicas agree.
func (q *quorum) pass(record stream.Record) {
	q.data.pop()
	q.second().pop()
	q.cursor.Set(record.Position())
	q.mismatch, q.inStep = max(0, q.mismatch-1), q.fetch == nil
	for _, l := range q.lookups() {
		l.noteAgreement()
	}
}

// AppendReady makes a quorum a merge.Burster. It stays within the two frames of the last record, whose senders were paired.
func (q *quorum) AppendReady(dst []stream.Record) []stream.Record {
	for q.inStep && len(dst) < cap(dst) {
		a, b := q.data.peekInFrame(), q.witness.peekInFrame()
		if a == nil || b == nil || !a.Agrees(b) || !q.isWhole(a) {
			break
		}
		q.pass(a)
		dst = append(dst, a)
	}
	return dst
}

// heads returns the first record beyond the cursor from each of two distinct
// replicas. A nil record means that its replica has no more.
func (q *quorum) heads() (a, b stream.Record, err error) {
	frequent := q.mismatch > mismatchLimit || q.bothSendData && q.mismatch > 0
	if q.fetch == nil && frequent != q.bothSendData {
		q.bothSendData = frequent
		q.openWitness()
	}
	for {
		if q.hasMoved() {
			if q.takeRoute(); q.isSplit {
				return nil, nil, errSplit
			}
			q.openInputs()
		}
		second := q.second()
		if a, err = q.data.peekAfter(q.cursor); err == nil {
			b, err = second.peekAfter(q.cursor)
		}
		switch {
		case errors.Is(err, errObsolete):
		case err != nil:
			return nil, nil, err
		case !q.data.node.Is(second.node):
			if isPair, err := q.pair(second); isPair || err != nil {
				return a, b, err
			}
			q.openInputs()
		case !q.data.node.Is(q.data.hedge.Primary()): // it has moved, so nothing keeps the witness off its old node
			q.openInputs()
		case q.fetch != nil:
			q.openFetch(q.fetch.rest.Through)
		default:
			q.openWitness()
		}
	}
}

// haveEdits reports whether the data input's replica and another one both have the edits from before the query.
func (q *quorum) haveEdits(second *input) bool {
	behind, ahead := q.standing(q.data), q.standing(second)
	if ahead.Edit < behind.Edit {
		behind, ahead = ahead, behind
	}
	if !q.editsKnown {
		q.req.MinEdit, q.data.rest.MinEdit, second.rest.MinEdit = ahead.Edit, ahead.Edit, ahead.Edit
		q.editsKnown = true
		q.run.standings.Store(q.shard, ahead)
	}
	return behind.Edit >= q.req.MinEdit
}

func (q *quorum) standing(in *input) *stream.Standing { return cmp.Or(in.standing, q.expected) }

func (q *quorum) lookups() [3]*lookup {
	return [...]*lookup{&q.third.lookup, &q.recheck.lookups[0], &q.recheck.lookups[1]}
}

func (q *quorum) closeLookups() {
	for _, l := range q.lookups() {
		l.close()
	}
}

func (q *quorum) second() *input { return cmp.Or(q.fetch, q.witness) }

func (q *quorum) endFetch() {
	q.cursor.Set(series.Cursor{Key: q.fetch.rest.Through, Time: series.EndOfSeries})
	q.fetch.Close()
	q.fetch, q.data.peers = nil, []*input{q.witness}
}

// isWhole reports whether a record can pass as it is.
func (q *quorum) isWhole(r stream.Record) bool { return !r.Contested() && !q.cursor.Covers(r.First()) }

// precedes reports whether all of a lies before b, where nil is the end.
func precedes(a, b stream.Record) bool {
	return a != nil && (b == nil || a.Position().Compare(b.First()) < 0)
}

// reconcile returns the next record where the replicas differ. A nil record means
// that its replica has nothing in the range of the other. It returns nil if it has reopened the inputs, or left all out.
func (q *quorum) reconcile(a, b stream.Record) (stream.Record, error) {
	record, lacker := a, 1
	if a == nil {
		record, lacker = b, 0
	}
	if q.fetch == nil && q.bothSendData && record.Kind() == stream.Piece && b != nil {
		q.mismatch = min(q.mismatch+fetchCost, maxMismatch)
	}
	isDoubted := record.Kind() != stream.Progress && q.mayDoubt(record.Key())
	if a != nil && b != nil || !q.isWhole(record) || isDoubted && record.Kind() == stream.Piece {
		return q.unite(a, b)
	}
	end := record.Position()
	if isDoubted {
		if out, reopened, err := q.judge(end.Key, []doubt{{end.Time, lacker}}, nil); reopened || err != nil {
			return nil, err
		} else if len(out) > 0 {
			record = nil
		}
	}
	q.cursor.Set(end)
	return record, nil
}

func (q *quorum) releaseUnited() {
	if q.united != nil {
		q.run.account.Return(cap(q.united.Bytes))
		q.run.pump.Release(q.united)
		q.united = nil
	}
}

// Close drops all of the shard's streams.
func (q *quorum) Close() {
	q.releaseUnited()
	q.data.Close()
	q.witness.Close()
	q.fetch.Close()
	q.closeLookups()
}
