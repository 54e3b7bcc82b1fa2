package quorum

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A lookup's stream stays open for idlePerOpening times as long as opening it took, so that openings cannot use up the patience.
const idlePerOpening = 4

// A lookup is a further stream from one replica, in which a reader looks for the samples on which its two inputs differ.
type lookup struct {
	in     Input          // open while the reader's two replicas differ often
	node   *topology.Node // that in reads
	unused int            // records in which they have agreed since it was last asked
	// used is when in last answered, and opening how long its first answer took.
	used    time.Time
	opening time.Duration
}

// open replaces the stream by one that reads a node from the reader's cursor. If the node fails, it tries for as long as patience.
func (l *lookup) open(q *Reader, req stream.Request, node *topology.Node, patience time.Duration) {
	route := q.route
	route.Nodes, req.After = []*topology.Node{node}, q.cursor
	l.close()
	l.in, l.node = q.group.Run.OpenInput(InputSpec{Request: req, Route: route, Role: Lookup, Patience: patience}), node
}

func (l *lookup) isOn(node *topology.Node) bool { return l.node.Is(node) }

// lacks reads the input up to the last of the discrepancies, and returns those whose samples it does not have.
func (l *lookup) lacks(key series.Key, discrepancies []discrepancy, decoder *chunk.Decoder, patience time.Duration) (_ []discrepancy, answered bool) {
	in, began := l.in, time.Now()
	l.unused = 0
	in.SetDeadline(began.Add(patience))
	discrepancies = slices.Clone(discrepancies)
	last := series.Cursor{Key: key, Time: discrepancies[len(discrepancies)-1].at}
	for len(discrepancies) > 0 {
		record, err := in.Peek()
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
			discrepancies = slices.DeleteFunc(discrepancies, func(d discrepancy) bool {
				_, found := slices.BinarySearch(held.Times, d.at)
				return found
			})
		}
		if !last.Covers(record.Position()) {
			break
		}
		in.Pop()
	}
	l.used = time.Now()
	l.opening = cmp.Or(l.opening, l.used.Sub(began))
	return discrepancies, true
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
	closeInputs(l.in)
	*l = lookup{}
}
