package wire

import (
	"bytes"
	"testing"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
)

func FuzzAck(f *testing.F) {
	f.Add(Ack{}.Append(nil))
	f.Add(Ack{quorum.Voter{View: quorum.View{1, 2, 3}}, []Conflict{{1, -2, 3}}, 4, -5}.Append(nil))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if ack, err := ParseAck(encoded); err == nil && !bytes.Equal(ack.Append(nil), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, ack)
		}
	})
}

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

func FuzzHeaders(f *testing.F) {
	f.Add(append(AppendView(nil, quorum.View{1, 2, 3}), "batch"...))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if view, rest, err := CutView(encoded); err == nil && !bytes.Equal(append(AppendView(nil, view), rest...), encoded) {
			t.Fatalf("%x reads as the view %v", encoded, view)
		}
		if room, rest, err := CutWriteHeader(encoded); err == nil && !bytes.Equal(append(AppendWriteHeader(nil, room), rest...), encoded) {
			t.Fatalf("%x reads as room for %d", encoded, room)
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
