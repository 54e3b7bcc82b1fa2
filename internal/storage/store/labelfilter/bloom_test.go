package labelfilter

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFilterShrinksToItsLabelsAndKeepsThem(t *testing.T) {
	const labels, tries = 43_000, 2_000_000
	r, b := rand.New(rand.NewPCG(1, 2)), newBloom(64<<17)
	hashes := make([]uint64, labels)
	for i := range hashes {
		hashes[i] = r.Uint64()
		b.add(hashes[i])
	}
	for b.canHalve() && b.isSparse() {
		b = b.halved()
	}
	if slices.ContainsFunc(hashes, func(hash uint64) bool { return !b.mayHave(hash) }) {
		t.Error("the filter has lost a label")
	}
	passed := 0
	for range tries {
		if b.mayHave(r.Uint64()) {
			passed++
		}
	}
	if t.Logf("%.2f bytes a label let %d of %d through", float64(b.bytes())/labels, passed, tries); b.bytes() > 2*labelBytes*labels || passed > tries/5000 {
		t.Error("the filter is too large or too coarse")
	}
}
