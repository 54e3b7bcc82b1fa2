package series

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func TestTheLoopsOverWordsAgreeWithThoseOverLabels(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var key, text []byte
		for range 2 * r.IntN(8) {
			field := strings.Repeat("x", r.IntN(80>>r.IntN(6))) + string(rune(r.IntN(300))) + strings.Repeat("é", r.IntN(3))
			key, text = AppendField(key, field), append(append(text, field...), 0xFF)
		}
		if k := Key(key); k.Hash() != xxhash.Sum64(text) || !bytes.Equal(k.AppendJSON(nil), k.appendAnyJSON(nil)) {
			t.Fatalf("%q has the hash %x, and is %s", key, k.Hash(), k.AppendJSON(nil))
		}
	}
}
