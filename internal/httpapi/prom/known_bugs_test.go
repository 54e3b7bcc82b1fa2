package prom

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// fourDays is long enough, and far enough back, for its answer to be remembered. The clock of a bubble starts in 2000.
const fourDays = "/api/v1/query_range?query=count(kw)&step=1h&start=1999-12-20T00:00:00Z&end=1999-12-24T00:00:00Z"

// missingFrom returns the shards that a partial answer lacks, of the three that open reads.
func (f *fixture) missingFrom(target string, open backend.Opener) string {
	mux, recorder := route.NewMux(), httptest.NewRecorder()
	newServer(Config{
		Topology: topology.Hold(topology.New(topology.Shape{Shards: 3, Tiers: []int{1}})),
		Ledger:   f.ledger, Log: f.log, Outcomes: f.outcomes, Metrics: prometheus.NewRegistry(),
	}, open).register(mux)
	if mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target+"&allow_partial=true&shard_wait=8s", nil)); recorder.Code != http.StatusOK {
		f.t.Fatalf("got %d: %s", recorder.Code, recorder.Body)
	}
	return recorder.Header().Get(result.MissingShardsHeader)
}

func noQuorum(shard int) error {
	return &fault.Error{Code: fault.ShardUnavailable, Message: "no quorum", Shards: []int{shard}}
}

// An outage is the time in which a shard has no quorum, counted from a query's start.
type outage struct{ from, until time.Duration }

// openBeside has an outage for each of the first shards. A read waits for a shard as long as it asks to.
func (f *fixture) openBeside(outages ...outage) backend.Opener {
	began := time.Now()
	return func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
		f.records = nil
		for shard, o := range outages {
			now := time.Since(began)
			if req.Shards != nil && !slices.Contains(req.Shards, shard) || now < o.from || now >= o.until {
				continue
			}
			if time.Sleep(min(req.ShardWait, o.until-now)); time.Since(began) >= o.until {
				continue
			}
			if !req.AllowPartial {
				return nil, noQuorum(shard)
			}
			f.records = append(f.records, stream.AppendGap(nil, shard, series.Cursor{}))
		}
		return f.openScripted(ctx, req, who)
	}
}

func TestASecondShardOfAPartialAnswerGetsItsOwnWait(t *testing.T) {
	knownbug.Expect(t, `lacks the shards "0,1"`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f, dead, paused := newIdleFixture(t), outage{0, time.Hour}, outage{7 * time.Second, 10 * time.Second}
			if missing := f.missingFrom("/api/v1/query?query=count(kw)", f.openBeside(dead, paused)); missing != "0" {
				t.Errorf("the answer lacks the shards %q", missing)
			}
		})
	})
}

func TestAPartialAnswerOverSomeDaysWaitsForItsShard(t *testing.T) {
	knownbug.Expect(t, `lacks the shards "0"`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			if missing := f.missingFrom(fourDays, f.openBeside(outage{0, 4 * time.Second})); missing != "" {
				t.Errorf("the answer lacks the shards %q", missing)
			}
		})
	})
}

// A root that is cut off from a shard reads it through another root, but relays no tally.
func TestAPartialAnswerOverSomeDaysHasAShardThatIsRelayed(t *testing.T) {
	knownbug.Expect(t, `lacks the shards "0"`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			relaying := func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
				if req.Tally != nil && (req.Shards == nil || slices.Contains(req.Shards, 0)) {
					return nil, noQuorum(0)
				}
				return f.openScripted(ctx, req, who)
			}
			if missing := f.missingFrom(fourDays, relaying); missing != "" {
				t.Errorf("the answer lacks the shards %q", missing)
			}
		})
	})
}
