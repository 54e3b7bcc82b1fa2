package cardinality

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

type keys []series.Key

func (k keys) Series(visit func(series.Key) error) error {
	for _, key := range k {
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

func (k keys) Values(label string, visit func(series.Key) error) error {
	seen := map[string]bool{"": true}
	return k.Series(func(key series.Key) error {
		value := key.Get(label)
		if seen[string(value)] {
			return nil
		}
		seen[string(value)] = true
		return visit(series.AppendField(nil, value))
	})
}

func keyOf(fields ...any) (key series.Key) {
	for _, field := range fields {
		key = series.AppendField(key, fmt.Sprint(field))
	}
	return key
}

func TestASmallSet(t *testing.T) {
	got, err := Count(keys{keyOf(nameLabel, "kw", "id", 1), keyOf(nameLabel, "kw", "id", 22), keyOf(nameLabel, "up", "id", 3)}, 2, 1<<20)
	const want = "{{3 5} [{kw 2} {up 1}] [{id 3} {__name__ 2}] [{__name__ 30} {id 10}] [{__name__=kw 2} {__name__=up 1}] 0}"
	if err != nil || fmt.Sprint(got) != want {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestLittleMemoryChangesNoFigure(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		uneven := rand.NewZipf(random, 1.01+random.Float64(), 1, 3000)
		var all keys
		for i := range 5000 {
			all = append(all, keyOf(nameLabel, uneven.Uint64(), "id", i, "site", uneven.Uint64()))
		}
		slices.SortFunc(all, slices.Compare)
		limit := 1 + random.IntN(30)
		whole, _ := Count(all, len(all)*3, 1<<30)
		want, _ := Count(all, limit, 1<<30)
		got, err := Count(all, limit, 8<<10<<random.IntN(4))
		if outcomes[got.Unsure > 0]++; got.Unsure > 0 {
			for _, lists := range [][2][]Stat{{got.SeriesByMetric, whole.SeriesByMetric}, {got.SeriesByPair, whole.SeriesByPair}} {
				for i, stat := range lists[1][:limit] {
					isWrong := i < len(lists[0]) && !slices.Contains(lists[1], lists[0][i])
					if isWrong || stat.Value > got.Unsure && !slices.Contains(lists[0], stat) {
						t.Errorf("seed %d: got %v, unsure up to %d; want %v", seed, lists[0], got.Unsure, lists[1][:limit])
					}
				}
			}
			got.SeriesByMetric, got.SeriesByPair, got.Unsure = want.SeriesByMetric, want.SeriesByPair, 0
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("seed %d: got %v, %v; want %v", seed, got, err, want)
		}
	}
	if len(outcomes) < 2 {
		t.Errorf("sure and unsure outcomes: %v", outcomes)
	}
}

func TestTooManyLabelNamesAreRefused(t *testing.T) {
	var all keys
	for i := range 1000 {
		all = append(all, keyOf(fmt.Sprint("label", i), 1))
	}
	if _, err := Count(all, 10, 64<<10); !fault.Is(err, fault.BadRequest) {
		t.Errorf("got %v", err)
	}
}
