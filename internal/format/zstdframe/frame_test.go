package zstdframe

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// randomBytes returns bytes that are skewed, or that repeat at all distances and lengths, or both.
func randomBytes(r *rand.Rand) []byte {
	size := r.IntN(3 * maxBlockBytes >> r.IntN(16))
	skew, base, aligned := r.IntN(9), byte(r.Uint32()), r.IntN(2) == 0
	literals, length, offset := 1<<r.IntN(18), 2<<r.IntN(18), 1<<r.IntN(18)
	var p []byte
	for len(p) < size {
		for range 1 + r.IntN(min(literals, size)) {
			p = append(p, base+byte(r.IntN(1+r.IntN(256>>skew))))
		}
		if r.IntN(50) == 0 { // which a sample may miss
			p = append(p, byte(r.Uint32()))
		}
		back := 1 + r.IntN(min(offset, len(p)))
		if aligned && back >= 8 {
			back &^= 7
		}
		for range r.IntN(min(length, size)) {
			p = append(p, p[len(p)-back])
		}
	}
	return p[:size]
}

// randomFrame returns a frame of all kinds of stretches, some of which use an earlier one's code.
func randomFrame(w *Writer, seed uint64, first []byte) (frame, content []byte) {
	r := rand.New(rand.NewPCG(seed, 0))
	stretches := [][]byte{first}
	for range r.IntN(4) {
		p := randomBytes(r)
		next := bytes.Clone(p[:len(p)>>r.IntN(2)])
		for range r.IntN(1+len(next)) >> r.IntN(12) {
			next[r.IntN(len(next))] = byte(r.IntN(16))
		}
		stretches = append(stretches, p, next)
	}
	w.Begin(len(bytes.Join(stretches, nil)))
	var code Huffman
	var before []byte
	for _, p := range stretches {
		switch kind := r.IntN(9); {
		case len(p) == len(before) && r.IntN(2) == 0:
			w.AddEcho(p, before, &code)
		case kind == 0:
			w.AddRaw(p)
		case kind == 1:
			p = bytes.Repeat([]byte{byte(seed)}, len(p))
			w.AddRepeated(byte(seed), len(p))
		case kind < 5:
			w.AddCoded(p, &code)
		case kind < 7:
			w.AddMatched(p, &code)
		default:
			w.AddWords(p, &code)
		}
		content, before = append(content, p...), p
	}
	return w.End(), content
}

func FuzzTheLibraryReadsFrames(f *testing.F) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		f.Fatal(err)
	}
	defer decoder.Close()
	for seed := range uint64(300) {
		f.Add(seed, bytes.Repeat([]byte("abcabd")[:seed%7], int(seed)))
	}
	var w Writer
	f.Fuzz(func(t *testing.T, seed uint64, first []byte) {
		frame, content := randomFrame(&w, seed, first)
		if got, err := decoder.DecodeAll(frame, nil); err != nil || !bytes.Equal(got, content) {
			t.Fatalf("%d bytes come back as %d others, %v", len(content), len(got), err)
		}
	})
}

// The library describes our Huffman codes, so its decoder is not wholly independent. The reference is.
func TestTheReferenceReadsFrames(t *testing.T) {
	program, err := exec.LookPath("zstd")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("zstd is not installed")
	}
	var w Writer
	var frames, want []byte
	for seed := range uint64(500) {
		frame, content := randomFrame(&w, 1000+seed, nil)
		frames, want = append(frames, frame...), append(want, content...)
	}
	command := exec.CommandContext(t.Context(), program, "--decompress")
	command.Stdin = bytes.NewReader(frames)
	if got, err := command.Output(); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes come back as %d others, %v", len(want), len(got), err)
	}
	if len(frames) > len(want)/2 {
		t.Errorf("%d bytes shrink only to %d", len(want), len(frames))
	}
}

// So many sequences need the longest form of their number.
func TestABlockOfTheShortestMatches(t *testing.T) {
	var content []byte
	for i := range maxBlockBytes / 4 {
		content = append(content, 1, 2, 3, byte(i%251))
	}
	sequences := make([]sequence, len(content)/4-1)
	literals := bytes.Clone(content[:4])
	for i := range sequences {
		sequences[i], literals = sequence{1, 3, 4}, append(literals, content[4*i+7])
	}
	sequences[0].literals = 4
	var w Writer
	w.Begin(len(content))
	block := append(appendUint24(appendBlockHeader(w.frame, 0, 0), raw|longSizes|len(literals)<<4), literals...)
	w.endCompressed(w.sequences.append(block, sequences), content)
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	frame := w.End()
	if got, err := decoder.DecodeAll(frame, nil); err != nil || !bytes.Equal(got, content) || len(frame) > len(content)/3 {
		t.Fatalf("%d bytes come back from %d as %d others, %v", len(content), len(frame), len(got), err)
	}
}
