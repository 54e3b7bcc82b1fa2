package promql_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/promql"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

type stored struct {
	key series.Key
	chunk.Samples
}

// A tree is a root, two mids and some shards in one goroutine.
type tree struct {
	series []stored // in order
	shards int
	// tableBytes limits every table. A tiny one takes a pass for each group.
	tableBytes int64
	rootPasses int // or 0 for any number
	workers    int
	// refuses, if set, returns the error with which a leaf refuses the tables of a join, or nil.
	refuses   func() error
	rootBytes int64 // or 0 for plenty
	onWorking func()
	onOpen    func()               // of a raw stream
	onRequest func(stream.Request) // likewise
	onSparse  func(time.Duration)
	// faults, if set, drops streams at random on every tier and opens them again at their
	// cursors. It also cuts the stored series into pieces of a few samples.
	faults *rand.Rand
	drops  int // that are left, since nested streams multiply them

	reserved, peak int64
	open           int // raw streams
	sent           int // raw records
	atRoot         int // records that the root has received
	tablesSent     int // requests with tables that leaves have received
}

func newTree(all []stored, shards int) *tree {
	slices.SortFunc(all, func(a, b stored) int { return bytes.Compare(a.key, b.key) })
	return &tree{series: all, shards: shards, tableBytes: 1 << 30}
}

// harsh returns the same data in a tree with faults and small tables.
func (t *tree) harsh(seed uint64, tableBytes int64) *tree {
	return &tree{series: t.series, shards: t.shards + 2, tableBytes: tableBytes, drops: 12, faults: rand.New(rand.NewPCG(seed, 0))}
}

func (t *tree) env() *promql.Env {
	var held int64
	return &promql.Env{
		MaxBytes: 1 << 30, TableBytes: t.tableBytes, Workers: t.workers, Sparse: t.onSparse,
		Working: func() error {
			if t.onWorking != nil {
				t.onWorking()
			}
			return nil
		},
		Reserve: func(bytes int64, _ bool) error {
			t.reserved, held = t.reserved+bytes-held, bytes
			t.peak = max(t.peak, t.reserved)
			return nil
		},
	}
}

func (t *tree) raw(req stream.Request) stream.Source {
	if t.onOpen != nil {
		t.onOpen()
	}
	if t.onRequest != nil {
		t.onRequest(req)
	}
	filter, err := selector.Compile(req.Selectors)
	if err != nil {
		panic(err)
	}
	scan := stream.Scan{Request: req}
	if req.Groups != nil {
		if scan.Wanted, err = promql.GroupFilter(req.Groups); err != nil {
			panic(err)
		}
	}
	list := &recordList{tree: t}
	t.open++
	var encoder chunk.Encoder
	for _, s := range t.series {
		order := bytes.Compare(s.key, req.After.Key)
		if order < 0 || len(req.Through) > 0 && bytes.Compare(s.key, req.Through) > 0 ||
			!slices.Contains(req.Shards, s.key.Shard(t.shards)) || !filter.Matches(s.key) || !scan.Wants(s.key) {
			continue
		}
		rest := s.Between(req.Start, req.End)
		if order == 0 {
			rest = rest.Between(min(req.After.Time, series.MaxTime)+1, req.End)
		}
		for rest.Len() > 0 {
			run, _ := rest.Cut()
			if t.faults != nil {
				run = run.Slice(0, 1+t.faults.IntN(run.Len()))
			}
			list.records = append(list.records, stream.AppendPiece(nil, s.key, run.Summarize(), encoder.Append(nil, run)))
			rest = rest.Slice(run.Len(), rest.Len())
		}
	}
	return list
}

type recordList struct {
	tree    *tree
	records []stream.Record
	last    stream.Record
}

func (l *recordList) Next() (stream.Record, error) {
	clear(l.last) // it is no longer valid
	if len(l.records) == 0 {
		return nil, io.EOF
	}
	l.tree.sent++
	l.last, l.records = l.records[0], l.records[1:]
	return l.last, nil
}

func (l *recordList) Close() { l.tree.open-- }

// below returns the merge of the two subtrees that share req's shards.
func (t *tree) below(req stream.Request) stream.Source {
	var inputs []stream.Source
	for shards := range slices.Chunk(req.Shards, (len(req.Shards)+1)/2) {
		req.Shards = shards
		inputs = append(inputs, t.failing(req, t.subtree))
	}
	return merge.New(inputs...)
}

func (t *tree) subtree(req stream.Request) stream.Source {
	if len(req.Tables) > 0 && len(req.Shards) == 1 {
		if t.tablesSent++; t.refuses != nil {
			if err := t.refuses(); err != nil {
				return refusal{err}
			}
		}
	}
	switch {
	case req.Stage == nil:
		return t.raw(req)
	case len(req.Shards) == 1:
		return promql.OpenShard(t.env(), req, t.raw)
	}
	return promql.Fold(t.env(), req, t.below(req))
}

type refusal struct{ err error }

func (r refusal) Next() (stream.Record, error) { return nil, r.err }
func (refusal) Close()                         {}

// A countedSource counts its records.
type countedSource struct {
	stream.Source
	count *int
}

func (s countedSource) Next() (stream.Record, error) {
	*s.count++
	return s.Source.Next()
}

func (t *tree) failing(req stream.Request, open promql.Opener) stream.Source {
	req.After = req.After.Clone()
	return &resuming{Source: open(req), tree: t, req: req, open: open}
}

// A resuming source checks the order of its records, and is now and then replaced by a new one at its cursor.
type resuming struct {
	stream.Source
	tree *tree
	req  stream.Request
	open promql.Opener
}

func (r *resuming) Next() (stream.Record, error) {
	if t := r.tree; t.drops > 0 && t.faults.IntN(8) == 0 {
		t.drops--
		r.Close()
		r.Source = r.open(r.req)
	}
	record, err := r.Source.Next()
	if err != nil {
		return nil, err
	}
	if r.req.After.Covers(record.First()) {
		panic(fmt.Sprintf("%q at %d does not follow %v", record.Key(), record.First().Time, r.req.After))
	}
	r.req.After = record.Position().Clone()
	return record, nil
}

// query returns the result of req, by series.
func (t *tree) query(req stream.Query) (result prometheus.Matrix, plan *promql.Plan, err error) {
	for shard := range t.shards {
		req.Shards = append(req.Shards, shard)
	}
	if plan, err = promql.Compile(req, selector.Unlimited()); err != nil {
		return nil, nil, err
	}
	source := t.failing(req.Request, func(rest stream.Request) stream.Source {
		env := t.env()
		env.MaxPasses = t.rootPasses
		env.MaxBytes = cmp.Or(t.rootBytes, env.MaxBytes)
		return plan.Open(env, rest, func(req stream.Request) stream.Source { return countedSource{t.below(req), &t.atRoot} })
	})
	defer func() {
		if source.Close(); t.reserved != 0 || t.open != 0 {
			panic(fmt.Sprintf("%s leaves %d bytes reserved and %d streams open", req.PromQL, t.reserved, t.open))
		}
	}()
	var decoder chunk.Decoder
	for {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			return result, plan, nil
		}
		if err != nil {
			return nil, plan, err
		}
		points, err := record.Samples(&decoder)
		if err != nil {
			return nil, plan, err
		}
		metric := labels.FromMap(record.Key().Map())
		if len(result) == 0 || !labels.Equal(metric, result[len(result)-1].Metric) {
			result = append(result, prometheus.Series{Metric: metric})
		}
		last := &result[len(result)-1]
		for i, at := range points.Times {
			last.Floats = append(last.Floats, prometheus.FPoint{T: at, F: points.Values[i]})
		}
	}
}
