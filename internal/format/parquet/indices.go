package parquet

import (
	"encoding/binary"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// Indices are packed in groups, so a group has as many bytes as an index has bits.
	groupRows = 8
	// A run that would take fewer than minRunBytes when packed saves little, and would slow readers.
	minRunBytes = 10
)

// appendIndices appends a page of indices, which are packed but for their long runs.
// It overwrites up to a group after them.
func appendIndices(dst []byte, indices []uint16, width uint) []byte {
	dst = append(dst, byte(width))
	for len(indices) > 0 {
		start, end := findRun(indices, int((minRunBytes+width-1)/width))
		if start > 0 {
			dst = appendPacked(dst, indices[:start], width)
		}
		if end > start {
			dst = runLength{uint32(indices[start]), end - start}.append(dst, int(width))
		}
		indices = indices[end:]
	}
	return dst
}

// findRun returns the first run of at least so many whole groups, or an empty one at the end.
// DuckDB unpacks bit by bit if the rows before are no multiple of a group.
func findRun(indices []uint16, least int) (start, end int) {
	groups := unsafecast.Slice[[2]uint64](indices)
	for probe := least - 1; probe < len(groups); probe += least {
		same := groups[probe]
		if same[0] != same[1] || same[0] != same[0]&0xFFFF*everyShort {
			continue
		}
		for start = probe; start > 0 && groups[start-1] == same; {
			start--
		}
		for end = probe + 1; end < len(groups) && groups[end] == same; {
			end++
		}
		if end-start >= least {
			return start * groupRows, end * groupRows
		}
	}
	return len(indices), len(indices)
}

// appendPacked fills the last group up with zeros, so only the end of a page may have part of one.
func appendPacked(dst []byte, indices []uint16, width uint) []byte {
	groups := (len(indices) + groupRows - 1) / groupRows
	indices = append(indices, make([]uint16, groups*groupRows-len(indices))...)
	dst = binary.AppendUvarint(dst, uint64(groups)<<1|1)
	size := groups * int(width)
	dst = slices.Grow(dst, size+vector.Slack)
	vector.PackShorts(dst[len(dst):cap(dst)], indices, width)
	return dst[:len(dst)+size]
}
