package results

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// All results take at most one part in cacheShare of the ledger, and each one part in resultShare.
const cacheShare, resultShare = 16, 64

// historiesShare is the part of the ledger for what the cache has learned of queries.
const historiesShare = 256

// A Cache holds one query server's results. It is safe for concurrent use.
type Cache struct {
	engine    backend.Opener
	topology  *topology.Holder
	ledger    *flow.Ledger
	entries   *cache.Cache[key, *entry]
	histories *cache.Cache[key, history]
	serials   atomic.Uint64
	lookups   *prometheus.CounterVec
}

// An entry is a result. It never changes.
type entry struct {
	steps
	serial  uint64
	input   input
	records []stream.Record // Pieces, which may go on after the last of the steps
	bytes   int64
	sparse  time.Duration // as in promql.Plan.SparseInterval
	// sparseFrom is the earliest start of a range that may need a warning about the look-back, although this one has none.
	sparseFrom int64
}

// covers reports whether a range that begins at a time can take its first steps from e.
func (e *entry) covers(first int64) bool {
	return e.first <= first && first <= e.last && (first == e.first || first < e.sparseFrom)
}

// New returns a cache of what open computes.
func New(open backend.Opener, t *topology.Holder, ledger *flow.Ledger, metrics prometheus.Registerer) *Cache {
	return &Cache{
		engine: open, topology: t, ledger: ledger, entries: cache.New[key, *entry](ledger, cacheShare),
		histories: cache.New[key, history](ledger, historiesShare),
		lookups: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "sluice_result_cache_lookups_total",
			Help: "Costly PromQL queries, by whether their result was remembered (hit), had changed (stale), or was new (miss).",
		}, []string{"outcome"}),
	}
}

// A Compiler plans a request, and sets its Selectors.
type Compiler func(*stream.Query) (*promql.Plan, error)

// Open starts a query of Prometheus's API, whose plan is who.Plan. The caller closes the result.
func (c *Cache) Open(ctx context.Context, req stream.Query, who query.Client, compile Compiler) (Source, error) {
	r, err := c.open(ctx, question{req, who, compile})
	if err != nil {
		return nil, err // and not a Source that holds nil
	}
	return r, nil
}

func (c *Cache) open(ctx context.Context, q question) (*Result, error) {
	r, req := &Result{cache: c, ctx: ctx, question: q, onSending: func() {}}, q.req
	var err error
	if req.Shards == nil && !req.AllowUnconfirmed { // only a result that is sure to be whole is remembered
		err = r.lookUp()
	}
	// After any other failure, the query itself either gets by, or gives the better error.
	if !fault.Is(err, fault.MemoryBudget) && !fault.Is(err, fault.Cancelled) && (!req.IsRetried || !fault.Is(err, fault.ShardUnavailable)) {
		err = r.openRest()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}
