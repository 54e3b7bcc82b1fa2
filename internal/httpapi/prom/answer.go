package prom

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/number"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/results"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

const (
	// An answer's first bytes are held back, so that most failures still get their HTTP status.
	minHeldBytes, maxHeldBytes = 32 << 10, 1 << 20
	// pieceTextBytes covers a decoder, and the text of one piece beyond what is held back.
	pieceTextBytes = 48<<10 + 48*chunk.MaxSamples + 6*series.MaxLabelBytes
	// An answer's ending is made twice before it joins the text. notesBytes covers the plan's notes in it, of which JSON
	// may spell each byte in six. shardNameBytes covers a shard in the warnings that list those, and in their drafts.
	notesBytes, shardNameBytes = 2 * 6 * promql.MaxNotesBytes, 64
	// idleBytes covers the decoder and the first buffer, which an answer keeps beside its text while that is sent.
	idleBytes = 48<<10 + 2*minHeldBytes
)

// An answer writes a query's result as Prometheus's JSON. The status comes last, since only then is it known.
type answer struct {
	elements // its series

	response http.ResponseWriter
	out      *respond.Compressor
	ledger   *flow.Ledger
	isRange  bool
	held     int // bytes

	req       stream.Query
	plan      *promql.Plan // nil until the query has compiled
	shape     parser.ValueType
	overrides stream.OverrideSet
	coverage  coverage
	ignored   string // the warning of params.Form.Ignored

	decoder chunk.Decoder
	buffer  *flow.Buffer // holds text, unless that has outgrown it
	text    []byte       // not sent yet
	key     series.Key   // of the last series

	// sending is called before each write to the client.
	sending func()

	// These are set by recall.
	recalled respond.Body
	keep     func(respond.Body)

	// An instant vector that has a ranking waits here until it is whole.
	unsorted []element
	sorting  *flow.Reservation
}

type element struct {
	promql.Element
	text []byte
}

func newAnswer(w http.ResponseWriter, r *http.Request, ledger *flow.Ledger, isRange bool) *answer {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	return &answer{
		response: w, out: respond.NewCompressor(w, r, ledger), ledger: ledger, isRange: isRange, sorting: ledger.Empty(flow.Overdraft),
		held: int(min(max(ledger.Limit(flow.Large)/512, minHeldBytes), maxHeldBytes)),
	}
}

// bytes returns the memory that a holds in a cluster of so many shards, but for sorting.
func (a *answer) bytes(shards int) int64 {
	return int64(2*a.held + pieceTextBytes + notesBytes + shards*shardNameBytes)
}

func (a *answer) close() {
	a.sorting.Release()
	a.out.Release()
	if a.buffer != nil {
		a.buffer.Release()
	}
}

// begin takes the buffer, once the query is admitted. It forgets what an earlier run has made, none of which may have been sent.
func (a *answer) begin() {
	if a.shape = a.plan.Type; a.isRange {
		a.shape = parser.ValueTypeMatrix
	}
	if a.buffer == nil {
		a.buffer = flow.NewBuffer(2 * minHeldBytes) // growing from nothing made two thirds of a small query's garbage
	}
	a.text, a.key, a.count, a.unsorted, a.keep = a.buffer.Bytes, nil, 0, nil, nil
	a.sorting.Release()
	a.sorting = a.ledger.Empty(flow.Overdraft)
	a.text = append(a.text, `{"data":{"resultType":"`+a.shape+`","result":[`...)
	if a.shape == parser.ValueTypeString {
		quoted, _ := json.Marshal(a.plan.Text) // a string always marshals
		a.text = append(append(appendSeconds(a.text, a.req.Start), ','), quoted...)
	}
}

func (a *answer) copy(result results.Source) error {
	a.sending = result.Sending
	for record, err := range result.Records() {
		if err == nil && record.Kind() == stream.Piece {
			err = a.add(record)
		} else if err == nil {
			a.coverage.note(record)
		}
		if err != nil || a.truncated {
			return err
		}
	}
	return a.addSorted(result.Context())
}

func (a *answer) add(piece stream.Record) error {
	points, err := piece.Samples(&a.decoder)
	switch {
	case err != nil:
		return err
	case a.shape == parser.ValueTypeScalar:
		a.text = appendPoint(a.text, points.Times[0], points.Values[0])
	case a.shape == parser.ValueTypeMatrix:
		a.addRun(piece.Key(), points)
	case a.plan.Order != nil:
		rank := a.plan.Order.Element(piece.Key(), points.Values)
		return a.hold(element{rank, appendElement(nil, piece.Key(), points)})
	case a.admit(&a.text):
		a.text = appendElement(a.text, piece.Key(), points)
	}
	return a.flushIfFull()
}

// addRun adds points to a matrix. Its last series stays open, since more of it may follow.
func (a *answer) addRun(key series.Key, points chunk.Samples) {
	opening := ",["
	if !bytes.Equal(key, a.key) {
		a.endRun()
		if !a.admit(&a.text) {
			return
		}
		a.key, opening = append(a.key, key...), `,"values":[[`
		a.text = key.AppendJSON(append(a.text, `{"metric":`...))
	}
	text := a.text
	for i, t := range points.Times {
		text = append(appendPoint(append(text, opening...), t, points.Values[i]), ']')
		opening = ",["
	}
	a.text = text
}

func (a *answer) endRun() {
	if len(a.key) > 0 {
		a.text, a.key = append(a.text, "]}"...), a.key[:0]
	}
}

func appendElement(dst []byte, key series.Key, point chunk.Samples) []byte {
	dst = append(key.AppendJSON(append(dst, `{"metric":`...)), `,"value":[`...)
	return append(appendPoint(dst, point.Times[0], point.Values[0]), "]}"...)
}

func appendPoint(dst []byte, t int64, v float64) []byte {
	dst = append(appendSeconds(dst, t), `,"`...)
	if v == 0 && math.Signbit(v) {
		return append(dst, `-0"`...)
	}
	return append(number.AppendFloat(dst, v), '"')
}

func appendSeconds(dst []byte, millis int64) []byte {
	if millis%1000 == 0 {
		return number.AppendInt(dst, millis/1000)
	}
	return number.AppendFloat(dst, float64(millis)/1000)
}

func (a *answer) hold(e element) error {
	const elementBytes = 160 // with room for the list to grow
	bytes, limit := a.sorting.Bytes()+int64(cap(e.text)+e.Bytes()+elementBytes), a.ledger.Limit(flow.Overdraft)/3
	if bytes > limit {
		err := fault.New(fault.MemoryBudget, "sorting the result by value needs more than %d bytes of memory; "+
			"use topk with a smaller k, or leave the sorting out", limit)
		err.NeededBytes, err.LimitBytes = bytes, limit
		return err
	}
	a.unsorted = append(a.unsorted, e)
	return a.sorting.Resize(bytes)
}

func (a *answer) addSorted(ctx context.Context) error {
	slices.SortStableFunc(a.unsorted, func(x, y element) int {
		if ctx.Err() != nil {
			return 0 // which ends the sort in one pass
		}
		return a.plan.Order.Compare(x.Element, y.Element)
	})
	if len(a.unsorted) > 0 && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, e := range a.unsorted {
		if !a.admit(&a.text) {
			break
		}
		a.text = append(a.text, e.text...)
		if err := a.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (a *answer) flushIfFull() error {
	if len(a.text) < a.held {
		return nil
	}
	a.sending()
	err := a.coverage.send(a.out, a.text)
	a.text = a.text[:0]
	return err
}

// finish sends the rest. After a failure it cuts the connection if the status has been sent already.
func (a *answer) finish(ctx context.Context, status int, o outcome) {
	ending, _ := json.Marshal(o) // it holds only text and numbers
	failed, begun := status != http.StatusOK, a.out.HasBegun()
	if failed && !begun {
		a.response.WriteHeader(status)
		_, _ = a.response.Write(ending) // fails only if the client is gone
		return
	}
	a.endRun()
	a.text = append(append(a.text, "]},"...), ending[1:]...)
	body := a.recalled
	if body.Bytes == nil && a.keep != nil && !begun {
		body = a.out.Encode(a.text)
		a.keep(body)
	}
	keptNotes := 2 * len(ending) // the plan has each as a key, and as a value
	sendRest(ctx, a.out, cap(a.text)+cap(body.Bytes)+keptNotes+idleBytes, func() {
		if body.Bytes != nil {
			a.out.Send(body)
		} else {
			a.out.End(a.text, failed)
		}
	})
}
