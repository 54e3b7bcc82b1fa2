package zstdframe

import (
	"slices"

	"github.com/klauspost/compress/huff0"

	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// longSizes, in the header of some literals, says that their sizes have the most bits.
	longSizes = 3 << 2
	// Fewer bytes than minCoded don't repay a code's description.
	minCoded = 128
	// A code must save one part in so many, since it costs every reader time.
	mustSave = 32
	// flat is the number of equally frequent bytes of which a code saves just that.
	flat = 215
	// A code is built from sampleBytes, which are taken sampleRun at a time.
	sampleBytes, sampleRun = 8 << 10, 16
)

// A Huffman codes literals. It keeps its code for as long as that does about as well as at first,
// so each kind of bytes should have its own. The zero value has no code yet.
type Huffman struct {
	builder     huff0.Scratch
	description []byte
	code        vector.Code
	// ratio is what the code made of the bytes that it was built for, and zero if there is none.
	ratio float64
}

// Forget makes what h writes next depend on nothing before.
func (h *Huffman) Forget() { h.ratio = 0 }

// append appends a block's section of literals (section 3.1.1.3.1), unless that would save too little.
func (h *Huffman) append(dst, p []byte) (_ []byte, ok bool) {
	const tolerance = 1.02
	if len(p) < minCoded {
		return dst, false
	}
	if h.ratio > 0 {
		if out, ratio := h.appendStreams(dst, p); ratio <= min(tolerance*h.ratio, 1) {
			return out, true
		}
	}
	// The sample may lack a byte, and then all are counted.
	for _, stride := range [...]int{max(len(p)/sampleBytes, 1) * sampleRun, sampleRun} {
		if !h.build(count(p, stride)) {
			break
		}
		if out, ratio := h.appendStreams(dst, p); ratio < 1 {
			h.ratio = ratio
			return out, true
		}
	}
	h.Forget()
	return dst, false
}

// count counts sampleRun bytes of every stride, and the last few.
func count(p []byte, stride int) (counts [256]uint32) {
	var others [256]uint32 // a second counter halves the wait where a byte repeats
	for ; len(p) >= stride; p = p[stride:] {
		run := (*[sampleRun]byte)(p)
		for i := 0; i < sampleRun; i += 2 {
			counts[run[i]]++
			others[run[i+1]]++
		}
	}
	for _, b := range p {
		counts[b]++
	}
	for b, n := range others {
		counts[b] += n
	}
	return counts
}

// build makes a code, and reports whether it is worth using.
func (h *Huffman) build(counts [256]uint32) bool {
	total, squares, distinct := 0, 0, 0
	for _, n := range counts {
		total, squares, distinct = total+int(n), squares+int(n)*int(n), distinct+int(min(n, 1))
	}
	switch {
	case total*total/squares > flat: // no code has fewer bits a byte than the logarithm of that
		return false
	case distinct == 1: // a code needs two
		counts[min(counts[0], 1)]++
	case distinct > len(counts)/2: // the others are likely to come, and cost little
		for b, n := range counts {
			counts[b] = max(n, 1)
		}
	}
	h.builder.TableLog = vector.MaxCodeBits
	if h.builder.BuildCTable(&counts) != nil || h.builder.EstimateSize(&counts) > total-total/mustSave {
		return false
	}
	var err error
	var lengths [256]uint8
	if h.description, err = h.builder.AppendTable(h.description[:0]); err != nil || !h.builder.TableBits(&lengths) {
		return false
	}
	h.assign(&lengths)
	return true
}

// assign gives out codes in rising order: the longest first, and among equals by byte (section 4.2.1.3).
func (h *Huffman) assign(lengths *[256]uint8) {
	var counts, next [vector.MaxCodeBits + 1]uint16
	for _, length := range lengths {
		counts[length]++
	}
	for length := vector.MaxCodeBits; length > 1; length-- {
		next[length-1] = (next[length] + counts[length]) / 2
	}
	clear(h.code[:])
	for b, length := range lengths {
		if length > 0 {
			h.code[b] = uint16(length)<<vector.LengthShift | next[length]
			next[length]++
		}
	}
}

// appendStreams returns their size over that of p too. That is above 1 if a byte has no code.
func (h *Huffman) appendStreams(dst, p []byte) (_ []byte, ratio float64) {
	const streams, headerBytes, failed = 4, 5, 2
	start := len(dst)
	dst = append(append(dst, make([]byte, headerBytes)...), h.description...)
	sizes := len(dst) // of all streams but the last
	dst = append(dst, make([]byte, 2*(streams-1))...)
	for i, each := 0, (len(p)+streams-1)/streams; i < streams; i++ {
		dst = slices.Grow(dst, vector.PackedBytes(each, vector.MaxCodeBits)+vector.Slack)
		size := vector.PackCodes(dst[len(dst):cap(dst)], p[i*each:min((i+1)*each, len(p))], &h.code)
		if size == 0 {
			return dst, failed
		}
		if dst = dst[:len(dst)+size]; i < streams-1 {
			le.PutUint16(dst[sizes+2*i:], uint16(size))
		}
	}
	header := compressed | longSizes | uint64(len(p))<<4 | uint64(len(dst)-start-headerBytes)<<22
	le.PutUint32(dst[start:], uint32(header))
	dst[start+4] = byte(header >> 32)
	return dst, float64(len(dst)-start) / float64(len(p))
}
