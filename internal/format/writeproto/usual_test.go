package writeproto

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestTheAssemblyTakesPlainLabelsAndNothingThatItsTwinRefuses(t *testing.T) {
	if !hasAssembly {
		t.Skip("this processor has no assembly")
	}
	random := rand.New(rand.NewPCG(1, 2))
	text := func(most int) string {
		letters := make([]byte, 1+random.IntN(1+random.IntN(most)))
		for i := range letters {
			letters[i] = "aaaaaaab"[random.IntN(8)]
		}
		return string(letters)
	}
	var d, twin Decoder
	read := func(entry []byte) (isTaken bool) {
		keyBytes, labelBytes := copyPlainLabels(d.shortKey[:], entry)
		want, rest := twin.readUsualLabels(entry)
		if keyBytes > 0 && (!bytes.Equal(d.shortKey[:keyBytes], want) || labelBytes != len(entry)-len(rest)) {
			t.Fatalf("%q: got %q from %d bytes, want %q", entry, d.shortKey[:keyBytes], labelBytes, want)
		}
		return keyBytes > 0
	}
	for range 2000 {
		labels := map[string]string{}
		for range 1 + random.IntN(8) {
			labels[text(31)] = text(92)
		}
		key, _ := series.KeyFromMap(labels)
		entry := slices.Grow(protofield.AppendSample(protofield.AppendLabels(nil, key), 1, 1), windowBytes)
		if !read(entry) {
			t.Fatalf("it leaves %v", key)
		}
		for at, old := range entry {
			for _, entry[at] = range []byte{0, 1, old + 1, old - 1, old | 0x80} {
				read(entry)
			}
			entry[at] = old
			read(entry[:at])
		}
	}
}
