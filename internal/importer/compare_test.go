package importer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// failingReads returns a cluster that fails its reads with each error in turn.
func failingReads(t *testing.T, patience time.Duration, failures ...*fault.Error) *fetch.Client {
	var reads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); r.URL.Path == result.ShardsPath { // which reads no shard
			_ = json.NewEncoder(w).Encode(result.View{})
			return
		}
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

func TestAClusterThatCannotBeReadLeavesItsChecksToTheUser(t *testing.T) {
	const plain, saved = "time,meter,kw\n2027-05-14,m,1.5\n", `{__name__="kw",meter="m"} 00:00=1.5`
	contested, unauthorized := fault.New(fault.Internal, "contested").Because(fault.Contested), fault.New(fault.Unauthorized, "no reading")
	for _, test := range []struct {
		table              string
		failure            *fault.Error
		replace, newSeries bool
		want               string
	}{
		{plain, unauthorized, false, false, saved},
		{plain, unauthorized, true, false, "![--new-series]"},
		{plain, contested, true, false, "![--new-series]"},
		{plain, unauthorized, true, true, saved},
		{plain, contested, true, true, saved},
		{"North\n" + plain, unauthorized, false, true, "![--drop-label title] [--label title=North]"},
		{"time,Meter,kw\n2027-05-14,m,1.5\n", unauthorized, true, true, "![--label-column Meter] [--respell]"},
	} {
		cfg := piped(test.table)
		cfg.Mapping.Zone = time.UTC
		cfg.Replace, cfg.NewSeries, cfg.Cluster = test.replace, test.newSeries, failingReads(t, 50*time.Millisecond, test.failure)
		got, _ := delivered(t, cfg)
		require(t, got, test.want)
	}
}
