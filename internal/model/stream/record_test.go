package stream_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var (
	key     = series.Key("a\x00b\x00")
	summary = chunk.Summary{Count: 2, MinTime: -5, MaxTime: 7, Sum: 9, NaNSum: 11, Contested: true}
)

func TestAPieceAgreesOnlyWithItsOwnDigest(t *testing.T) {
	piece := stream.AppendPiece(nil, key, summary, []byte("chunk"))
	if piece.Summary() != summary || !bytes.Equal(piece.Key(), key) || string(piece.Chunk()) != "chunk" {
		t.Fatalf("read back %+v %q %q", piece.Summary(), piece.Key(), piece.Chunk())
	}
	otherNaN := summary
	otherNaN.NaNSum++
	if !piece.Agrees(stream.AppendDigest(nil, key, summary)) ||
		piece.Agrees(stream.AppendDigest(nil, key, otherNaN)) ||
		piece.Agrees(stream.AppendDigest(nil, series.Key("a\x00c\x00"), summary)) {
		t.Error("wrong agreement")
	}
}

func FuzzCut(f *testing.F) {
	f.Add([]byte(stream.AppendGap(stream.AppendPiece(nil, key, summary, []byte("chunk")), 7, series.Cursor{})))
	var blocks stream.BlockWriter
	blocks.Add(stream.AppendDigest(nil, key, summary))
	f.Add([]byte(blocks.AppendBlocks(nil)))
	f.Fuzz(func(t *testing.T, records []byte) {
		first, rest, err := stream.Cut(records)
		if err != nil {
			return
		}
		if len(first)+len(rest) != len(records) || len(first) != stream.HeaderBytes+len(first.Key())+len(first.Chunk()) || !first.Agrees(first) {
			t.Fatalf("cut %d bytes into %d and %d", len(records), len(first), len(rest))
		}
		if first.Kind() == stream.Gap {
			first.Shard()
		}
		for list := first.Blocks(); first.Kind() == stream.Blocks && len(list) > 0; {
			_, list = list.Cut()
		}
	})
}
