package query

import (
	"bytes"
	"io"
	"runtime"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// quorumFloor covers the data window, the witness's, a fetch's, and a united piece.
const quorumFloor = 3*windowFloor + digestFloor

// A quorum reads one shard. It yields the union of two distinct replicas, which
// holds every saved write, since each is on two of the three.
//
// One replica sends data. The other, the witness, sends only digests, and a
// piece whose digest agrees passes undecoded. Where they differ, that series is
// fetched from a second replica too, and the samples are united.
//
// The cursor is the only state that matters. Each step takes the first record
// beyond it from each of two inputs. Such a record also says that its replica
// has nothing between the cursor and itself, so the earlier of the two is
// confirmed by both. Inputs may change node at any time, so each step checks
// afresh that the two records come from different nodes.
type quorum struct {
	run    *run
	route  route
	req    stream.Request
	cursor series.Cursor

	data, witness *input
	// fetch, if set, stands in for the witness to the end of one series.
	fetch   *input
	discord discord
	// united holds the last record, if the quorum made it itself.
	united *flow.Buffer
}

func (r *run) openQuorum(shard int, req stream.Request) *quorum {
	req.Shards, req.Step, req.Agg, req.AllowPartial, req.ShardWait = nil, 0, "", false, 0
	q := &quorum{run: r, route: r.replicaRoute(shard, r.rotation), req: req, cursor: req.After.Clone()}
	q.data = r.newInput(req, q.route)
	q.data.start()
	q.openWitness()
	return q
}

// openWitness replaces the witness, and with it all that it had not confirmed.
func (q *quorum) openWitness() {
	if q.witness != nil {
		q.witness.Close()
	}
	req := q.rest()
	if req.Content == stream.Samples && !q.discord.frequent {
		req.Content = stream.Digests
	}
	q.witness = q.pair(req, q.route)
}

// openFetch reads a second replica's samples up to the end of one series.
func (q *quorum) openFetch(through series.Key) {
	req := q.rest()
	req.Through = bytes.Clone(through)
	if q.fetch != nil {
		q.fetch.Close()
	}
	// The witness has shown that it keeps up, which the spare has not.
	q.fetch = q.pair(req, q.route.preferring(q.witness.server()))
	if q.run.fetches.Add(1)%fetchesPerCollection == 0 {
		go runtime.GC()
	}
}

// Fetches are the only garbage of a running export, a kilobyte each. Left to Go, they would
// gather until they matched the windows, and a long export would take twice the memory of a short one.
const fetchesPerCollection = 256

func (q *quorum) rest() stream.Request {
	req := q.req
	req.After = q.cursor
	return req
}

// pair opens the data input's counterpart.
func (q *quorum) pair(req stream.Request, route route) *input {
	second := q.run.newInput(req, route)
	second.rivals, q.data.rivals = []*input{q.data}, []*input{second}
	second.second = true
	second.start()
	return second
}

// Next returns the next confirmed record.
func (q *quorum) Next() (stream.Record, error) {
	q.releaseUnited()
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
		case a != nil && b != nil && a.Agrees(b) && q.isWhole(a):
			if b.Kind() == stream.Name { // a may be mere progress
				a = b
			}
			q.data.pop()
			q.second().pop()
			q.cursor.Set(a.Position())
			q.discord.agree()
			return a, nil
		case precedes(a, b):
			b = nil
		case precedes(b, a):
			a = nil
		}
		if b != nil && b.Kind() == stream.Digest {
			q.openFetch(b.Key())
			q.discord.disagree(q.fetch, time.Now())
			continue
		}
		return q.settle(a, b)
	}
}

// heads returns the first record beyond the cursor from each of two distinct
// replicas. A nil record means that its replica has no more.
func (q *quorum) heads() (a, b stream.Record, err error) {
	if q.fetch == nil && q.discord.changed() {
		q.openWitness()
	}
	for {
		if a, err = q.data.peekAfter(q.cursor); err != nil {
			return nil, nil, err
		}
		second := q.second()
		if b, err = second.peekAfter(q.cursor); err != nil {
			return nil, nil, err
		}
		switch {
		case q.data.node != second.node:
			return a, b, nil
		case q.fetch != nil:
			q.openFetch(q.fetch.rest.Through)
		default:
			q.openWitness()
		}
	}
}

func (q *quorum) second() *input {
	if q.fetch != nil {
		return q.fetch
	}
	return q.witness
}

func (q *quorum) endFetch() {
	q.cursor.Set(series.Cursor{Key: q.fetch.rest.Through, Time: series.EndOfSeries})
	q.fetch.Close()
	q.fetch, q.data.rivals = nil, []*input{q.witness}
}

// isWhole reports whether a record can pass as it is.
func (q *quorum) isWhole(r stream.Record) bool { return !r.Contested() && !q.cursor.Covers(r.First()) }

// precedes reports whether all of a lies before b, where nil is the end.
func precedes(a, b stream.Record) bool {
	return a != nil && (b == nil || a.Position().Compare(b.First()) < 0)
}

// settle returns the next record where the replicas differ. A nil record means
// that its replica has nothing in the range of the other.
func (q *quorum) settle(a, b stream.Record) (stream.Record, error) {
	record := a
	if a == nil {
		record = b
	}
	if q.fetch == nil && q.discord.frequent && record.Kind() == stream.Piece && b != nil {
		q.discord.disagree(q.witness, time.Now())
	}
	if a != nil && b != nil || !q.isWhole(record) {
		var err error
		if record, err = q.unite(a, b); err != nil {
			return nil, err
		}
	}
	q.cursor.Set(record.Position())
	return record, nil
}

func (q *quorum) releaseUnited() {
	if q.united != nil {
		q.run.account.Return(cap(q.united.Bytes))
		q.united.Release()
		q.united = nil
	}
}

// Close drops all of the shard's streams.
func (q *quorum) Close() {
	q.releaseUnited()
	for _, in := range [...]*input{q.data, q.witness, q.fetch} {
		if in != nil {
			in.Close()
		}
	}
}
