package table

import (
	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A signature is a Bloom filter of one series' labels. In a Fresh table it stands in for
// postings, which would cost several times the memory: most series are ruled out
// without a look at their keys.
type signature [2]uint64

func signatureOf(key series.Key) signature {
	if piece.InSample(key) {
		return signature{}.with(key).with(series.Key(piece.SampleLabel))
	}
	return signature{}.with(key)
}

// with adds the labels in key.
func (s signature) with(key series.Key) signature {
	for len(key) > 0 {
		label, rest := key.CutLabel()
		hash := xxhash.Sum64(label)
		s[0] |= 1<<(hash&63) | 1<<(hash>>6&63)
		s[1] |= 1<<(hash>>12&63) | 1<<(hash>>18&63)
		key = rest
	}
	return s
}

func (s signature) covers(other signature) bool { return other[0]&^s[0]|other[1]&^s[1] == 0 }

// A sieve passes the series that cover any of its signatures. That includes all
// that its filter picks.
type sieve []signature

// maxAlternatives is the size at which a sieve costs as much as the filter itself.
const maxAlternatives = 64

func newSieve(filter selector.Filter, sampled bool) sieve {
	var (
		all  sieve
		base signature
	)
	if sampled {
		base = base.with(series.Key(piece.SampleLabel))
	}
	for _, matchers := range filter {
		alternatives := sieve{base}
		for _, m := range matchers {
			if values := required(m); values != nil && len(values)*len(alternatives) <= maxAlternatives {
				alternatives = alternatives.require(m.Name, values)
			}
		}
		all = append(all, alternatives...)
	}
	return all
}

// require narrows s to the series whose label has one of the values.
func (s sieve) require(name string, values []string) sieve {
	var narrowed sieve
	for _, value := range values {
		label := series.AppendField(series.AppendField(nil, name), value)
		for _, other := range s {
			narrowed = append(narrowed, other.with(label))
		}
	}
	return narrowed
}

func (s sieve) passes(candidate signature) bool {
	for i := range s { //nolint:modernize // a call for each series would double the cost of a scan
		if candidate.covers(s[i]) {
			return true
		}
	}
	return false
}
