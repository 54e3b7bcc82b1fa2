package series_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func residuesOf(p series.Placement) (all []series.Residue) {
	for shard := range p.Shards {
		all = append(all, p.Residue(shard))
	}
	return all
}

func TestEachNewShardTakesHalfOfOneOther(t *testing.T) {
	for first := 1; first <= 7; first++ {
		var history []series.Residue
		want := residuesOf(series.Placement{Shards: first})
		for p := (series.Placement{Shards: first, First: first}); p.Shards <= 30; p.Shards++ {
			if got := residuesOf(p); !slices.Equal(got, want) || !series.CoverOnce(got) {
				t.Fatalf("%+v has %v, and should have %v", p, got, want)
			}
			for hash := range uint64(200) {
				if shard := p.ShardOfHash(^hash); !want[shard].Holds(^hash) {
					t.Fatalf("%+v puts hash %d on shard %d", p, ^hash, shard)
				}
			}
			kept, moved := want[p.NextParent()].Halves()
			history = append(history, want[p.NextParent()], kept, moved)
			for _, r := range history {
				for shard, now := range want {
					if slices.Contains(p.ShardsOf(r), shard) != now.Overlaps(r) {
						t.Fatalf("%+v has %v on the shards %v", p, r, p.ShardsOf(r))
					}
				}
			}
			want = append(want, moved)
			want[kept.Remainder] = kept
		}
	}
}

func TestResiduesThatMissOrRepeatAHashAreNoCover(t *testing.T) {
	for name, residues := range map[string][]series.Residue{
		"none":                          nil,
		"a half is missing":             {{0, 4}, {1, 2}},
		"a parent beside its child":     {{0, 2}, {1, 2}, {2, 4}},
		"one twice":                     {{0, 2}, {1, 2}, {1, 2}},
		"as much twice as is missing":   {{0, 2}, {1, 4}, {2, 4}},
		"of two clusters":               {{0, 2}, {1, 3}, {5, 6}},
		"a remainder above its modulus": {{0, 2}, {3, 2}},
		"no modulus":                    {{0, 0}},
		"a huge modulus":                {{0, 2}, {1, 1 << 30}},
	} {
		if series.CoverOnce(residues) {
			t.Errorf("%s: %v passes", name, residues)
		}
	}
}
