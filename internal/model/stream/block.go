package stream

import (
	"github.com/zeebo/xxh3"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Block stands for some consecutive pieces of a stream. It is what a witness sends in place of their digests.
//
// Its hash covers what Record.Agrees compares, for each piece in turn. So a reader that makes an equal Block from the data
// replica's next pieces knows that the witness has the same pieces, and nothing between them. Pieces are cut at the same
// places on all replicas, so a Block does not depend on how a replica's files are laid out.
//
// The witness alone decides where a block ends. The reader can pass none of its pieces on until it has seen the last, and
// may have to copy the others meanwhile. A block therefore ends once its pieces could fill MaxHeldBytes.
type Block struct {
	Pieces int
	Hash   uint64
}

const (
	// MaxHeldBytes is what all but the last piece of a block take at most, unless their chunks are unusually large.
	MaxHeldBytes = 4 << 10
	// heldSampleBytes is what a random float takes in a chunk, with a time that jitters.
	heldSampleBytes = 10
	// blockBytes is the size of a block in a record: the uint8 number of its pieces, and the uint64 hash.
	blockBytes     = 1 + 8
	maxBlockPieces = 255
	// maxBlocksBytes lets a Blocks record with a usual key fit the smallest frames.
	maxBlocksBytes = 160 * blockBytes
)

// Add extends b by a Piece or a Digest.
func (b *Block) Add(r Record) {
	b.Pieces, b.Hash = b.Pieces+1, series.Mix(b.Hash^xxh3.Hash(r[atCount:r.keyEnd()]))
}

// A BlockList is the rest of a Blocks record's body.
type BlockList []byte

// Blocks returns those of a Blocks record. There is at least one.
func (r Record) Blocks() BlockList { return r.Chunk() }

// Cut splits the first block off a list that is not empty.
func (l BlockList) Cut() (first Block, rest BlockList) {
	return Block{Pieces: int(l[0]), Hash: le.Uint64(l[1:])}, l[blockBytes:]
}

// A BlockWriter turns a run of digests into Blocks records. The zero value is ready.
type BlockWriter struct {
	list      []byte
	open      Block
	heldBytes int // of the open block
	pieces    int
	last      series.Cursor
}

// Add takes the stream's next digests, which lie end to end.
func (w *BlockWriter) Add(digests []byte) {
	var last Record
	for len(digests) > 0 {
		size := Record(digests).keyEnd()
		last, digests = digests[:size], digests[size:]
		w.open.Add(last)
		w.heldBytes += size + heldSampleBytes*int(le.Uint16(last[atCount:]))
		if w.pieces++; w.heldBytes > MaxHeldBytes || w.open.Pieces == maxBlockPieces {
			w.endBlock()
		}
	}
	if last != nil {
		w.last.Set(last.Position())
	}
}

func (w *BlockWriter) endBlock() {
	if w.open.Pieces > 0 {
		w.list = le.AppendUint64(append(w.list, byte(w.open.Pieces)), w.open.Hash)
	}
	w.open, w.heldBytes = Block{}, 0
}

// IsEmpty reports whether no digest has come since the last record.
func (w *BlockWriter) IsEmpty() bool { return w.pieces == 0 }

// IsFull reports whether it is time for a record.
func (w *BlockWriter) IsFull() bool { return len(w.list) >= maxBlocksBytes }

// AppendBlocks appends a Blocks record for the digests since the last one, of which there must be some.
func (w *BlockWriter) AppendBlocks(dst []byte) Record {
	w.endBlock()
	record := appendRecord(dst, Blocks, w.last.Key, chunk.Summary{Count: w.pieces, MinTime: w.last.Time, MaxTime: w.last.Time}, w.list)
	w.list, w.pieces = w.list[:0], 0
	return record
}
