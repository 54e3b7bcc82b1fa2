package crc

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestDerivedChecksumsEqualThoseOfTheData(t *testing.T) {
	data := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	table := crc32.MakeTable(crc32.Castagnoli)
	whole := crc32.Checksum(data, table)
	for cut := range len(data) + 1 {
		front, tail := crc32.Checksum(data[:cut], table), crc32.Checksum(data[cut:], table)
		tailBytes := int64(len(data) - cut)
		if got := Join(front, tail, tailBytes); got != whole {
			t.Fatalf("joined at %d: got %08x, want %08x", cut, got, whole)
		}
		if got := Tail(whole, front, tailBytes); got != tail {
			t.Fatalf("the tail from %d: got %08x, want %08x", cut, got, tail)
		}
	}
}
