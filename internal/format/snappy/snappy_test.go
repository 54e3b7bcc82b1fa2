package snappy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
)

// blocks returns some with every kind of element, at many lengths and offsets.
func blocks() [][]byte {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	all := [][]byte{{}, {0}, {8, 3 << 2, 'a', 'b', 'c', 'd', 3<<2 | farCopy, 4, 0, 0, 0}}
	all = append(all, []byte{10, 1 << 2, 'a', 'b', nearCopy, 2, nearCopy, 0}) // S2 repeats an offset with 0
	for _, size := range []int{1, 60, 200, 3000, 20_000, 150_000} {
		var text []byte
		for len(text) < size {
			noise := make([]byte, 1+random.IntN(1<<random.IntN(10)))
			_, _ = source.Read(noise)
			text = append(text, noise...)
			offset := 1 + random.IntN(min(len(text), 1<<random.IntN(18)))
			for range random.IntN(1 << random.IntN(9)) {
				text = append(text, text[len(text)-offset])
			}
		}
		all = append(all, s2.EncodeSnappy(nil, text), s2.EncodeSnappyBest(nil, text))
	}
	return all
}

func checkLikeTheLibrary(t *testing.T, block []byte) {
	size, _ := s2.DecodedLen(block)
	if size > 1<<20 {
		return
	}
	want, wantErr := s2.Decode(nil, block)
	const margin = 128
	memory := bytes.Repeat([]byte{'?'}, margin+size+margin)
	got, err := Decode(memory[margin:margin], block)
	if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
		t.Fatalf("%.100x: got %d bytes and %v, want %d and %v", block, len(got), err, len(want), wantErr)
	}
	if bytes.Count(memory[:margin], []byte("?"))+bytes.Count(memory[margin+size:], []byte("?")) != 2*margin {
		t.Fatalf("%.100x: it wrote beyond the content", block)
	}
}

func TestSoundAndDamagedBlocksGiveWhatTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, block := range blocks() {
		checkLikeTheLibrary(t, block)
		for range min(len(block), 300) {
			at := random.IntN(len(block))
			checkLikeTheLibrary(t, block[:at])
			damaged := bytes.Clone(block)
			damaged[at] ^= 1 << random.IntN(8)
			checkLikeTheLibrary(t, damaged)
		}
	}
}

// Decode would hide a decoder that refused everything.
func TestPlainSnappyNeedsNoLibrary(t *testing.T) {
	if !hasAssembly {
		t.Skip("this processor leaves all to the library")
	}
	text := bytes.Repeat([]byte("volts"), 20)
	for i := range 1000 {
		text = fmt.Appendf(text, "device=meter-%d,feeder=f%d,", i*7919, i/10)
	}
	const header = 3
	if got := make([]byte, len(text)); !decodeAll(got, s2.EncodeSnappy(nil, text)[header:]) || !bytes.Equal(got, text) {
		t.Error("the block was refused, or decoded wrongly")
	}
}

func FuzzDecode(f *testing.F) {
	for _, block := range blocks() {
		if len(block) < 4000 {
			f.Add(block)
		}
	}
	f.Fuzz(checkLikeTheLibrary)
}
