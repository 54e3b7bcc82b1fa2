package treesim

import (
	"maps"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// A backup takes a series for unchanged if its digests are as before, so they must never be one replica's word.
func TestDigestsAreConfirmedOrEndInAName(t *testing.T) {
	r, s, want := rand.New(rand.NewPCG(1, 1)), plain(0, 1, 1), map[string]int{}
	for i := range 300 {
		var lacks func(int) int
		if i%10 == 0 {
			lacks = func(sample int) int { return (i/10 + sample/2000) % 3 }
		}
		samples := randomSamples(r, 1+r.IntN(4000))
		s.data.add(stored{keyOf(i, ""), 0, samples}, lacks)
		want[string(keyOf(i, ""))] = samples.Len()
	}
	scenario(t, "digests", s, func(t *testing.T, c *cluster) {
		req := everything()
		req.Content = stream.Digests
		source, err := c.process("root-0").engine.Open(t.Context(), req, query.Client{Task: true})
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		got, named := map[string]int{}, 0
		for record, err := range result.Records(t.Context(), source) {
			switch {
			case err != nil:
				t.Fatal(err)
			case record.Kind() == stream.Digest:
				got[string(record.Key())] += record.Summary().Count
			case record.Kind() == stream.Name:
				got[string(record.Key())], named = want[string(record.Key())], named+1
			}
		}
		if !maps.Equal(got, want) || named < 20 || named > 30 {
			t.Errorf("%d of %d series came, %d as names; their counts are right: %t", len(got), len(want), named, maps.Equal(got, want))
		}
	})
}
