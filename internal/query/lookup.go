package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A lookup's stream stays open for idlePerOpening times as long as opening it took, so that openings cannot use up the patience.
const idlePerOpening = 4

// A lookup is a further stream from one replica, in which a quorum looks for the samples that it doubts.
type lookup struct {
	in     *input // open while the quorum's two differ often
	unused int    // records in which they have agreed since it was last asked
	// used is when in last answered, and opening how long its first answer took.
	used    time.Time
	opening time.Duration
}

var errLookupIsSlow = errors.New("the replica is slow")

// open replaces the stream by one that reads a node from the quorum's cursor. If the node fails, it tries for as long as patience.
func (l *lookup) open(q *quorum, req stream.Request, node *topology.Node, patience time.Duration) {
	route := q.route
	route.Nodes, req.After = []*topology.Node{node}, q.cursor
	q.run.racedReplica = true // a spare may go to that replica too, and all three may be opened again
	l.close()
	l.in = q.run.openInput(req, route, lookupRole, patience)
}

func (l *lookup) isOn(node *topology.Node) bool {
	return l.in != nil && l.in.hedge.Route.Nodes[0].Is(node)
}

// lacks reads the input up to the last of the doubts, and returns those whose samples it does not have.
func (l *lookup) lacks(key series.Key, doubts []doubt, decoder *chunk.Decoder, patience time.Duration) (_ []doubt, answered bool) {
	in, began := l.in, time.Now()
	l.unused = 0
	in.deadline, doubts = began.Add(patience), slices.Clone(doubts)
	last := series.Cursor{Key: key, Time: doubts[len(doubts)-1].at}
	for len(doubts) > 0 {
		record, err := in.peek()
		if err != nil {
			return nil, false
		}
		if record == nil || last.Compare(record.First()) < 0 {
			break
		}
		if record.Kind() != stream.Progress && bytes.Equal(record.Key(), key) {
			held := chunk.Samples{Times: []int64{series.EndOfSeries}}
			if record.Kind() == stream.Piece {
				if held, err = record.Samples(decoder); err != nil {
					return nil, false
				}
			}
			doubts = slices.DeleteFunc(doubts, func(d doubt) bool {
				_, found := slices.BinarySearch(held.Times, d.at)
				return found
			})
		}
		if !last.Covers(record.Position()) {
			break
		}
		in.pop()
	}
	l.used = time.Now()
	l.opening = cmp.Or(l.opening, l.used.Sub(began))
	return doubts, true
}

// noteAgreement closes the stream once reading on would cost more than opening it again.
// That is measured, since a long link or a listing of labels makes it dear.
func (l *lookup) noteAgreement() {
	if l.in == nil {
		return
	}
	if l.unused++; l.unused%fetchCost == 0 && time.Since(l.used) > idlePerOpening*l.opening {
		l.close()
	}
}

func (l *lookup) close() {
	l.in.Close()
	*l = lookup{}
}
