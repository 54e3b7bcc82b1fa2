package promql_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAnOrderOutlastsAChangeOfRanks(t *testing.T) {
	knownbug.Expect(t, "is ordered as", func(t *testing.T) {
		all := meters(3, 1, func(meter int) float64 { return float64(2*meter - 3) })
		req := stream.Request{Query: "abs(sort(m))"}
		want, got := ask(t.Context(), defaultEngine, toStorage(t, all), req), answer(newTree(all, 1), req)
		if want.Err != nil || got.Err != nil {
			t.Fatal(want.Err, got.Err)
		}
		if got.String() != want.String() {
			t.Errorf("%s is ordered as\n%v\nand not as\n%v", req.Query, got, want)
		}
	})
}
