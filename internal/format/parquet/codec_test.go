package parquet

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go/format"
)

// The library's reader also takes S2, which extends Snappy and which other readers refuse.
func FuzzPagesAreStrictSnappy(f *testing.F) {
	f.Add([]byte{0})
	f.Add(append(bytes.Repeat([]byte("no eight repeat"), 80), make([]byte, 800)...))
	f.Add(make([]byte, 2*timePageBytes))
	f.Fuzz(func(t *testing.T, page []byte) {
		if len(page) == 0 {
			return
		}
		var wrapped snappyColumn
		wrapped.wrapPage(format.Plain, 1, page)
		for _, stored := range [][]byte{new(snappyColumn).compress(page), wrapped.compressed} {
			if got, err := snappy.DecodeStrict(nil, stored); err != nil || !bytes.Equal(got, page) {
				t.Fatalf("%d bytes come back as %d others, %v", len(page), len(got), err)
			}
		}
	})
}
