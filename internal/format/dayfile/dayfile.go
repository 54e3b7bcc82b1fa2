package dayfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Version numbers the format.
const Version = 1

const (
	magic = "sluiceDF"
	// The footer has the day, the number of sections, a checksum of the directory and those two, the version and the magic.
	footerBytes    = 8 + 4 + uncheckedBytes
	uncheckedBytes = 4 + 4 + len(magic)

	// A block of rows is compressed by itself. It ends with the row that reaches blockBytes.
	blockBytes    = 128 << 10
	maxBlockBytes = blockBytes + series.MaxKeyBytes + 64
	// A section ends with the block that takes its index to sectionIndexBytes. That bounds the memory
	// of both ends, and a full shard's day has about fifty, so its whole index takes few requests.
	sectionIndexBytes    = 1 << 20
	maxSectionIndexBytes = sectionIndexBytes + maxBlockBytes + 1<<10

	maxChunkBytes = 1<<16 - 1
)

// Flags in a row's count.
const (
	contested = 1 << iota
	hasNaNs
	flagBits = iota
)

// ErrDamaged is wrapped by every error for bytes that are not what was written.
var ErrDamaged = errors.New("the day file is damaged")

// Info is what a reader must know of a file beforehand.
type Info struct {
	Bytes int64 `json:"bytes"`
	// TailBytes covers the last index, the directory and the footer. So a small file's rows take one read.
	TailBytes int `json:"tail_bytes"`
	// Checksum is the footer's. It depends on every byte of the file.
	Checksum uint32 `json:"checksum"`
}

// A Row describes one piece.
type Row struct {
	Key series.Key
	chunk.Summary
	// File says which of an Index's files has the chunk.
	File   int
	Offset int64
	Size   int
	// Checksum is the chunk's CRC-32C.
	Checksum uint32
}

// A section is an entry of the directory. Its chunks begin where the index of the one before ends.
type section struct {
	IndexAt              int64
	IndexBytes, Checksum uint32
}

const sectionBytes = 8 + 4 + 4

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func damaged(what string) error { return fmt.Errorf("%w: %s", ErrDamaged, what) }
