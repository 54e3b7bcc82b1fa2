package treesim

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAnOverrideIsNamedOnlyByQueriesThatReadItsPast(t *testing.T) {
	const at = 1_800_000_000_000
	s := plain(20, 4, 1, 2)
	s.data.overridden = map[int]int64{1: at, 2: at + 5, 3: stream.Undated}
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		for name, read := range map[string]struct {
			start         int64
			shards, named []int
			last          int64
		}{
			"a millisecond before":  {at - 1, []int{1}, []int{1}, at},
			"from its time on":      {at, []int{1}, nil, 0},
			"an unaffected shard":   {series.MinTime, []int{0}, nil, 0},
			"beside that shard":     {series.MinTime, []int{0, 1}, []int{1}, at},
			"before two overrides":  {at - 1, []int{0, 1, 2}, []int{1, 2}, at + 5},
			"between two overrides": {at, []int{0, 1, 2}, []int{2}, at + 5},
			"no disk knows when":    {2 * at, nil, []int{3}, stream.Undated},
		} {
			req := everything()
			req.Start, req.Shards = read.start, read.shards
			got, root := new(reading), c.topology.Tier(c.topology.Height())[0]
			if err := c.readFrom(t.Context(), root, req, got, func() {}); err != nil {
				t.Fatal(err)
			}
			if all := got.overrides.All(); !slices.Equal(all.Shards, read.named) || all.Last != read.last {
				t.Errorf("%s: the result names %+v, want shards %v at %d", name, all, read.named, read.last)
			}
		}
	})
}
