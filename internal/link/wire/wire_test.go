package wire

import (
	"bytes"
	"testing"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
)

func FuzzPage(f *testing.F) {
	f.Add(Page{}.Encode())
	f.Add(Page{[]byte("records"), series.Cursor{Key: series.Key("a\x00b\x00"), Time: -1}}.Encode())
	f.Add(bytes.Repeat([]byte{0xFF}, 12))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := ParsePage(bytes.Clone(encoded)); err == nil && !bytes.Equal(page.Encode(), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, page)
		}
	})
}

func FuzzCells(f *testing.F) {
	f.Add(AppendCells(nil, []digest.Cell{{Start: -1, Digest: digest.Digest{Count: 2, Sum: 3}}, {}}))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if cells, err := ParseCells(encoded); err == nil && !bytes.Equal(AppendCells(nil, cells), encoded) {
			t.Fatalf("%x came back as %v", encoded, cells)
		}
	})
}
