package params

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestParseTime(t *testing.T) {
	for text, want := range map[string]int64{
		"0": 0, "1.0006": 1001, "1798934400.123": 1798934400123, "-1.5": -1500, "253402300799.999": series.MaxTime,
		"2027-01-03T01:00:00.25+01:00": 1798934400250, "0001-01-01T00:00:00Z": series.MinTime,
	} {
		if got, err := ParseTime(text); err != nil || got != want {
			t.Errorf("%s gives %d, %v; want %d", text, got, err, want)
		}
	}
}

func FuzzExportRequest(f *testing.F) {
	f.Add(`match[]=up&start=0&end=1`)
	f.Add(`match[]={a=~"x{2,5}|y"}&start=2027-01-03T00:00:00Z&end=1900000000&step=1h&agg=max&shards=3,1&skip_shards=1`)
	f.Add(`match[]=up&start=0&end=1&after={"a":"b"}&after_time=-9223372036854775808&through={"a":"c"}&shard_wait=1.5&allow_partial=1`)
	f.Fuzz(func(t *testing.T, parameters string) {
		ledger := flow.NewLedger(64 << 20)
		ctx, request := flow.WithRequest(t.Context())
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		r.URL.RawQuery = parameters
		if form, err := Read(httptest.NewRecorder(), r, ledger); err == nil {
			req, _, err := form.ExportPlan(topology.Hold(&topology.Topology{Shards: 4}), "")
			sound := len(req.Selectors) > 0 && series.MinTime <= req.Start && req.Start <= req.End && req.End <= series.MaxTime &&
				req.Step >= 0 && req.ShardWait >= 0 && slices.IsSorted(req.Shards)
			if err == nil && !sound || err != nil && !fault.Is(err, fault.BadRequest) {
				t.Errorf("got %+v, %v", req, err)
			}
		}
		if request.End(); ledger.Reserved() != 0 {
			t.Error("memory is still reserved")
		}
	})
}
