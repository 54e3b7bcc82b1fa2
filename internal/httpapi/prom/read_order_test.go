package prom

import (
	"bytes"
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestTheOrderOfAReadIsCheckedBehindAProxyThatHidesPrometheus(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	name, replica := series.Label{Name: "__name__", Value: "kw"}, series.Label{Name: "replica", Value: "a"}
	for _, labels := range [][]series.Label{{name, {Name: "phase", Value: "a"}, replica}, {name, replica}} {
		key, _ := series.NewKey(labels...)
		f.hold(key, promtest.Minutes(1, 0))
	}
	read := func(hints *prompb.ReadHints) promtest.Reply {
		query := &prompb.Query{EndTimestampMs: math.MaxInt64, Hints: hints, Matchers: []*prompb.LabelMatcher{
			{Name: name.Name, Value: name.Value}, {Name: replica.Name, Value: replica.Value},
		}}
		body := promtest.Pack(t, &prompb.ReadRequest{Queries: []*prompb.Query{query}})
		return f.do(http.MethodPost, "/api/v1/read", bytes.NewReader(body), "User-Agent", "gateway")
	}
	read(&prompb.ReadHints{Func: "sum"}).Expect(t, 400, "out of order")
	read(nil).Expect(t, 200, "")
}
