package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestListsAndPatternsAreTriedOnlyOnTheSeriesThatTheyMayMatch(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count, deletions = 3000, 250
	for name, match := range map[string]func(i int) string{
		"list": func(i int) string {
			ids := []string{fmt.Sprintf("meter-%07d", i)}
			for j := range 199 {
				ids = append(ids, fmt.Sprintf("gone-%d-%d", i, j))
			}
			return `{id=~"` + strings.Join(ids, "|") + `"}`
		},
		"prefix":             func(i int) string { return fmt.Sprintf(`{id=~"meter-%06d.*"}`, i/7) },
		"prefixes":           func(i int) string { return fmt.Sprintf(`{id=~"meter-%07d.*|gone-%d.*"}`, i, i) },
		"suffix of a metric": func(i int) string { return fmt.Sprintf(`metric1{id=~"meter-.*%05d"}`, i) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m := newStore(t, Options{Memory: 852 << 20}), model{}
			saveMinute(t, s, m, 0, count, epoch)
			flush(t, s)
			holdPurges(s)
			for i := range deletions {
				must(apply(s, deletion(s, match(i*7), epoch, epoch+day)))
				m.remove(filterFor(match(i*7)), epoch, epoch+day)
			}
			flush(t, s)
			counter := &tryCounter{Context: t.Context()}
			for _, tombstone := range s.versions.Current().Tombstones {
				tombstone.Filter = tombstone.Filter.WithContext(counter, func() {})
			}
			holds(t, s, m)
			if counter.tries == 0 || counter.tries > 2*count {
				t.Errorf("%d series took %d tries", count, counter.tries)
			}
		})
	}
}

func TestTheIndexFindsWhatTryingEachTombstoneDoes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(some ...string) string { return some[random.IntN(len(some))] }
	var keys []series.Key
	for range 300 {
		labels := map[string]string{"__name__": "m"}
		for range random.IntN(4) {
			labels[pick("A", "a", "b", "c")] = pick("x", "y", "xy", "yx", "xyx", "x\x00")
		}
		keys = append(keys, must(series.KeyFromMap(labels)))
	}
	slices.SortFunc(keys, slices.Compare)
	matcher := func() string {
		return pick("A", "a", "b") + pick("=", "=~", "=~", "=~", "!~") + pick(`"x"`, `"x|yx"`, `"x.*"`, `".*y"`, `"xy.+|y"`, `".+"`, `"x\x00"`)
	}
	for range 300 {
		var all []*version.Tombstone
		for i := range 1 + random.Uint64N(5) {
			selectors := must(selector.Unlimited().Parse(`m{` + matcher() + pick("", ","+matcher()) + `}`))
			all = append(all, must(newTombstone(&version.State{Index: i}, command.Deletion{Selectors: selectors}.Encode())))
		}
		keep := func(t *version.Tombstone) bool { return t.Index != 2 }
		finder := version.NewTombstoneSet(all).Pick(keep)
		for _, key := range keys {
			want := version.Where(all, func(t *version.Tombstone) bool { return keep(t) && t.Filter.Matches(key) })
			if got := finder.AppendMatches(nil, key); !slices.Equal(got, want) {
				t.Fatalf("%v matches %d tombstones, and %d are found", key, len(want), len(got))
			}
		}
	}
}
