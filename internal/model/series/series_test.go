package series_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/series"
)

func randomLabels(r *rand.Rand) map[string]string {
	text := func() (s string) {
		for range 1 + r.IntN(3) {
			s += []string{"\x00", "\x01", "\x02", "a", "Z", "_", "é", `"`}[r.IntN(8)]
		}
		return s
	}
	m := map[string]string{}
	for range 1 + r.IntN(3) {
		m[text()] = text()
	}
	return m
}

func TestKeysSortAsPrometheusSortsLabels(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 50000 {
		a, b := randomLabels(r), randomLabels(r)
		x, errX := series.KeyFromMap(a)
		y, errY := series.KeyFromMap(b)
		if errX != nil || errY != nil {
			t.Fatal(errX, errY)
		}
		want := labels.Compare(labels.FromMap(a), labels.FromMap(b))
		if got := bytes.Compare(x, y); got < 0 != (want < 0) || got > 0 != (want > 0) {
			t.Fatalf("%s against %s: %d, want %d", x, y, got, want)
		}
		var back map[string]string
		if err := json.Unmarshal(x.AppendJSON(nil), &back); err != nil || !maps.Equal(back, a) {
			t.Fatalf("%q came back as %q, %v", a, back, err)
		}
		// Prometheus's stable hash is the same function.
		if x.Hash() != labels.StableHash(labels.FromMap(a)) {
			t.Fatalf("wrong hash for %s", x)
		}
	}
}

func TestBadLabelsAreRefusedByName(t *testing.T) {
	var many []series.Label
	for i := range series.MaxLabels + 1 {
		many = append(many, series.Label{Name: fmt.Sprint(i), Value: "x"})
	}
	for want, set := range map[string][]series.Label{
		"at least one": {{Name: "a"}},
		"twice":        {{Name: "a", Value: "1"}, {Name: "a", Value: "2"}},
		"empty":        {{Value: "1"}},
		"UTF-8":        {{Name: "a", Value: "\xff"}},
		"bytes":        {{Name: "a", Value: strings.Repeat("x", series.MaxLabelBytes)}},
		"257 labels":   many,
	} {
		if _, err := series.NewKey(set...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheDocumentedChecksum(t *testing.T) {
	key, _ := series.KeyFromMap(map[string]string{"__name__": "grid_volts", "feeder": "f1"})
	var tally series.Tally
	tally.Add(key, 1, series.Term(1767225600000, series.Bits(230.41)))
	tally.Add(key, 1, series.Term(1767225660000, series.Bits(math.NaN())))
	if got, want := tally.Totals(), (series.Totals{Series: 1, Samples: 2, Checksum: 0x85b188d8ce2debf6}); got != want {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func TestTotalsJoinAnywhere(t *testing.T) {
	for cut := range uint64(20) {
		var whole series.Totals
		var parts [2]series.Totals
		for i := range uint64(20) {
			whole.Add(i, 3, i*i)
			parts[min(1, i/(cut+1))].Add(i, 3, i*i)
		}
		if parts[0].Join(parts[1]); parts[0] != whole {
			t.Errorf("cut after %d: %v, want %v", cut, parts[0], whole)
		}
	}
}

// FuzzKey checks that a valid key has one spelling, and that an invalid one is harmless.
func FuzzKey(f *testing.F) {
	f.Add([]byte("a\x00b\x01\x01\x00"))
	f.Add([]byte("a\x00\x01"))
	f.Add([]byte(series.NoLabels))
	f.Fuzz(func(t *testing.T, raw []byte) {
		key := series.Key(raw)
		_, _, _ = key.String(), key.Hash(), key.AppendJSON(nil)
		if key.Validate() != nil {
			return
		}
		if again, err := series.KeyFromMap(key.Map()); err != nil || !bytes.Equal(again, key) {
			t.Fatalf("%q came back as %q, %v", raw, []byte(again), err)
		}
	})
}
