package upload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// failingReads returns a cluster that lists a meter with a feeder, and fails its exports with each error in turn.
func failingReads(t *testing.T, patience time.Duration, failures ...*fault.Error) *fetch.Client {
	var reads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == fetch.SeriesPath {
			fmt.Fprint(w, `{"status":"success","data":[{"__name__":"kw","feeder":"f","meter":"m"}]}`)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(map[string]any{"error": failures[min(int(reads.Add(1)), len(failures))-1]})
	}))
	t.Cleanup(server.Close)
	cluster, err := fetch.New(fetch.Config{Servers: []string{server.URL}, RetryFor: patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster
}

func TestTheComparisonIsRetried(t *testing.T) {
	for _, code := range []fault.Code{fault.ShardUnavailable, fault.Unavailable} {
		away := fault.New(code, "it is away")
		for want, cluster := range map[string]*fetch.Client{
			"!it is back": failingReads(t, time.Hour, away, fault.New(fault.BadRequest, "it is back")),
			"!it is away": failingReads(t, time.Millisecond, away),
		} {
			cfg := piped("time,meter,kw\n2027-05-14,m,1.5\n")
			cfg.Cluster = cluster
			got, _ := delivered(t, cfg)
			require(t, got, want)
		}
	}
}

func TestAReplacementHasAWayPastAContestedSample(t *testing.T) {
	for meter, want := range map[string]string{"m": "![--new-series]", "n": `{__name__="kw",meter="n"} 00:00=1.5`} {
		cfg := piped("time,meter,kw\n2027-05-14," + meter + ",1.5\n")
		cfg.Replace, cfg.Cluster = true, failingReads(t, time.Hour, fault.New(fault.Internal, "contested").Because(fault.Contested))
		got, _ := delivered(t, cfg)
		require(t, got, want)
	}
}

func TestAReplacementAsksIfItCannotLookForARival(t *testing.T) {
	for _, failure := range []*fault.Error{fault.New(fault.Internal, "contested").Because(fault.Contested), fault.New(fault.Unauthorized, "no reading")} {
		cfg := piped("date,meter,P17\n2027-05-14,n,1.5\n")
		cfg.Replace, cfg.Cluster = true, failingReads(t, time.Hour, failure)
		got, _ := delivered(t, cfg)
		require(t, got, "![--clock-column P17] [--value-column P17]")
	}
}

func TestATokenThatMayNotReadReplacesPlainTables(t *testing.T) {
	for _, table := range []string{
		"time,transformer,kw\n2027-05-14 06:00,North,1.5", "date,F1,F2\n2027-05-14,1.5,2.5", "date,site,m3\n2027-05-14,a,1.5",
		"time,kw\n2027-05-14T13:00-05:00,1.5",
	} {
		cfg := piped(table)
		cfg.Replace, cfg.Cluster = true, failingReads(t, time.Hour, fault.New(fault.Unauthorized, "no reading"))
		if got, _ := delivered(t, cfg); got[0] == '!' {
			t.Errorf("%s is refused: %s", table, got)
		}
	}
}

func TestEverySelectorOfANamelessSeriesIsLimitedToItsMeter(t *testing.T) {
	var s selection
	s.add(map[string]string{"area": "north", "meter": "m1"})
	for _, selector := range s.selectors(func(string) strictness { return mayLack }) {
		if !strings.Contains(selector, `meter=~"M1|m1|"`) {
			t.Errorf("%s matches other meters", selector)
		}
	}
}
