package quorum

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// A fetch costs about as much as sending fetchCost pieces twice. Each mismatch adds that to a
// score, and each piece that agrees takes one off. Above mismatchLimit the witness sends samples
// too, and it goes back to digests when the score is zero again.
const (
	fetchCost     = 200
	mismatchLimit = 12 * fetchCost
	maxMismatch   = 100 * fetchCost
)

// A Reader yields the confirmed records of one shard, in order. It is a stream.Source.
//
// It reads samples from one replica and digests from a second, the witness. Inputs may change node at any time, so each
// step checks that its two records come from different nodes, and that those nodes pass the pairing.
type Reader struct {
	group *Group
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

	data, witness Input
	fetch         Input // if set, it stands in for the witness to the end of the series fetchThrough
	fetchThrough  series.Key
	editsKnown    bool // req.MinEdit covers all edits from before the query
	conflict      conflict
	third         tiebreaker
	recheck       recheck
	blocks        blockCheck
	plainDigests  int // that the next witness sends before it goes over to blocks
	mismatch      int
	bothSendData  bool
	inStep        bool         // the data and the witness agreed on the last record
	inBlocks      bool         // a block confirmed the last record
	united        *flow.Buffer // holds the last record, if the reader made it itself
}

// noStanding is only read.
var noStanding = new(stream.Standing)

// Open begins to read the series of a residue, which must lie on one shard.
func (g *Group) Open(residue series.Residue, req stream.Request) *Reader {
	req = g.ofReplica(residue, req)
	expected := noStanding
	if last, ok := g.Server.standings.Load(residue.Remainder); ok {
		expected = last.(*stream.Standing)
	}
	req.KnownEdit = expected.Token()
	q := &Reader{group: g, shard: residue.Remainder, residue: residue, req: req, cursor: req.After.Clone(), expected: expected}
	q.plainDigests = firstPlainDigests(&req)
	q.takeRoute()
	q.openInputs()
	return q
}

// ofReplica returns a request as it is sent to a shard's replicas.
func (g *Group) ofReplica(residue series.Residue, req stream.Request) stream.Request {
	req.Shards, req.ShardCount, req.AllowPartial, req.AllowUnconfirmed, req.ShardWait = nil, 0, false, false, 0
	req.Modulus = g.QueryTopology.ModulusOf(residue)
	return req
}

// Rest returns the request for what the reader has not yielded yet. It names no shards.
func (q *Reader) Rest() stream.Request {
	rest := q.req
	rest.After, rest.MinEdit = q.cursor, 0
	return rest
}

// IsSplit reports whether a residue lies on more than one of t's shards.
func IsSplit(t *topology.Topology, residue series.Residue) bool {
	return t.Placement().Residue(residue.Remainder) != residue
}

func (q *Reader) takeRoute() {
	q.seated = q.group.Server.Topology.Snapshot()
	q.isSplit = IsSplit(q.seated, q.residue)
	q.route = q.group.Run.Replicas(q.seated, q.shard)
}

// hasMoved reports whether the shard has been split, or one of its seats has gone to another node. A long export may outlast all three.
func (q *Reader) hasMoved() bool {
	now := q.group.Server.Topology.Snapshot()
	if now == q.seated {
		return q.isSplit
	}
	if IsSplit(now, q.residue) {
		return true
	}
	if was, is := q.seated.Replicas(q.shard), now.Replicas(q.shard); slices.EqualFunc(was[:], is[:], (*topology.Node).Is) {
		q.seated = now
	}
	return now != q.seated
}

// openInputs replaces all inputs by two that begin at the cursor.
func (q *Reader) openInputs() {
	req := q.req
	req.After = q.cursor
	closeInputs(q.data, q.fetch)
	q.dropBlocks()
	q.closeLookups()
	q.data, q.fetch = q.open(req, q.route, Data, nil), nil
	q.openWitness()
}

// openWitness replaces the witness, and with it all that it had not confirmed.
func (q *Reader) openWitness() {
	if q.blocks.isAhead {
		q.openInputs()
		return
	}
	req := q.req
	if req.Content == stream.Samples && !q.bothSendData {
		req.Content = stream.Digests
		if req.Tally == nil {
			req.BlocksAfter = q.plainDigests
		}
	}
	closeInputs(q.witness)
	q.dropBlocks()
	q.witness = q.openSecond(req, q.route, Witness)
}

// openFetch reads a second replica's samples up to the end of one series.
func (q *Reader) openFetch(through series.Key) {
	req := q.req
	q.fetchThrough = bytes.Clone(through)
	req.Through = q.fetchThrough
	closeInputs(q.fetch)
	// The witness's replica is asked first: it is known to keep up, and the third one may be slow.
	q.fetch = q.openSecond(req, q.route.Preferring(q.witness.Primary()), Fetch)
	q.group.Server.fetches.Add(1)
}

func (q *Reader) openSecond(req stream.Request, route hedge.Route, role Role) Input {
	req.After = q.cursor
	second := q.open(req, route, role, q.data)
	q.data.Avoid(second)
	return second
}

func (q *Reader) open(req stream.Request, route hedge.Route, role Role, avoid Input) Input {
	return q.group.Run.OpenInput(InputSpec{
		Request: req, Route: route, Role: role, Patience: q.group.ShardWait, Avoid: avoid, IsObsolete: q.hasMoved,
	})
}

// Next returns the next confirmed record.
func (q *Reader) Next() (stream.Record, error) {
	q.releaseUnited()
	q.releaseCopies()
	q.inStep, q.inBlocks = false, false
	for {
		if record, err := q.nextConfirmed(); record != nil || err != nil {
			q.inBlocks = true
			return record, err
		}
		a, b, err := q.heads()
		if err != nil {
			return nil, err
		}
		if b != nil && b.Kind() == stream.Blocks {
			q.checkBlock(a, b)
			continue
		}
		if q.fetch != nil && b == nil && (a == nil || bytes.Compare(a.Key(), q.fetchThrough) > 0) {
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
func (q *Reader) pass(record stream.Record) {
	q.data.Pop()
	q.second().Pop()
	q.inStep = q.fetch == nil
	q.noteAgreement(record)
}

// noteAgreement moves the cursor past such a record.
func (q *Reader) noteAgreement(record stream.Record) {
	q.cursor.Set(record.Position())
	q.mismatch = max(0, q.mismatch-1)
	for _, l := range q.lookups() {
		l.noteAgreement()
	}
}

// AppendReady makes a Reader a merge.Burster. It stays within the two frames of the last record, whose senders were paired.
func (q *Reader) AppendReady(dst []stream.Record) []stream.Record {
	if q.inBlocks {
		return q.appendConfirmed(dst)
	}
	for q.inStep && len(dst) < cap(dst) {
		a, b := q.data.PeekInFrame(), q.witness.PeekInFrame()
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
func (q *Reader) heads() (a, b stream.Record, err error) {
	frequent := q.mismatch > mismatchLimit || q.bothSendData && q.mismatch > 0
	if q.fetch == nil && frequent != q.bothSendData {
		q.bothSendData = frequent
		q.openWitness()
	}
	for {
		if q.hasMoved() {
			if q.takeRoute(); q.isSplit {
				return nil, nil, ErrSplit
			}
			q.openInputs()
		}
		second := q.second()
		if a, err = q.data.PeekAfter(q.cursor); err == nil {
			b, err = second.PeekAfter(q.cursor)
		}
		switch {
		case errors.Is(err, ErrObsolete):
		case err != nil:
			return nil, nil, err
		case !q.data.Node().Is(second.Node()):
			if isPair, err := q.pair(second); isPair || err != nil {
				return a, b, err
			}
			q.openInputs()
		case !q.data.Node().Is(q.data.Primary()): // it has moved, so nothing keeps the witness off its old node
			q.openInputs()
		case q.fetch != nil:
			q.openFetch(q.fetchThrough)
		default:
			q.openWitness()
		}
	}
}

// haveEdits reports whether the data input's replica and another one both have the edits from before the query.
func (q *Reader) haveEdits(second Input) bool {
	behind, ahead := q.standing(q.data), q.standing(second)
	if ahead.Edit < behind.Edit {
		behind, ahead = ahead, behind
	}
	if !q.editsKnown {
		q.req.MinEdit, q.editsKnown = ahead.Edit, true
		q.data.RequireEdit(ahead.Edit)
		second.RequireEdit(ahead.Edit)
		q.group.Server.standings.Store(q.shard, ahead)
	}
	return behind.Edit >= q.req.MinEdit
}

func (q *Reader) standing(in Input) *stream.Standing { return cmp.Or(in.Standing(), q.expected) }

func (q *Reader) lookups() [3]*lookup {
	return [...]*lookup{&q.third.lookup, &q.recheck.lookups[0], &q.recheck.lookups[1]}
}

func (q *Reader) closeLookups() {
	for _, l := range q.lookups() {
		l.close()
	}
}

// second returns the input that confirms the data input now.
func (q *Reader) second() Input {
	if q.fetch != nil {
		return q.fetch
	}
	return q.witness
}

func (q *Reader) endFetch() {
	q.cursor.Set(series.Cursor{Key: q.fetchThrough, Time: series.EndOfSeries})
	q.fetch.Close()
	q.fetch = nil
	q.data.Avoid(q.witness)
}

// isWhole reports whether a record can pass as it is.
func (q *Reader) isWhole(r stream.Record) bool { return !r.Contested() && !q.cursor.Covers(r.First()) }

// precedes reports whether all of a lies before b, where nil is the end.
func precedes(a, b stream.Record) bool {
	return a != nil && (b == nil || a.Position().Compare(b.First()) < 0)
}

// reconcile returns the next record where the replicas differ. A nil record means
// that its replica has nothing in the range of the other. It returns nil if it has reopened the inputs, or left all out.
func (q *Reader) reconcile(a, b stream.Record) (stream.Record, error) {
	record, lacker := a, 1
	if a == nil {
		record, lacker = b, 0
	}
	if q.fetch == nil && q.bothSendData && record.Kind() == stream.Piece && b != nil {
		q.mismatch = min(q.mismatch+fetchCost, maxMismatch)
	}
	mustAgree := record.Kind() != stream.Progress && q.mustAgree(record.Key())
	if a != nil && b != nil || !q.isWhole(record) || mustAgree && record.Kind() == stream.Piece {
		return q.unite(a, b)
	}
	end := record.Position()
	if mustAgree {
		if out, reopened, err := q.judge(end.Key, []discrepancy{{end.Time, lacker}}, nil); reopened || err != nil {
			return nil, err
		} else if len(out) > 0 {
			record = nil
		}
	}
	q.cursor.Set(end)
	return record, nil
}

func (q *Reader) releaseUnited() {
	if q.united != nil {
		q.group.Run.Release(q.united)
		q.united = nil
	}
}

// Close drops all of the shard's streams.
func (q *Reader) Close() {
	q.releaseUnited()
	q.dropBlocks()
	closeInputs(q.data, q.witness, q.fetch)
	q.closeLookups()
}
