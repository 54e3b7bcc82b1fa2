package varint

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestAgreesWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 200_000 {
		x := random.Uint64() >> (i % 65)
		want := binary.AppendUvarint([]byte{9}, x)
		if got := Append(append(make([]byte, 0, 1+i%13), 9), x); !bytes.Equal(got, want) {
			t.Fatalf("%d is written as %x, want %x", x, got, want)
		}

		src := binary.LittleEndian.AppendUint64(want[1:], random.Uint64())
		src = src[i%2 : i%2+random.IntN(len(src))] // also cut short, or not a varint at all
		wantX, wantSize := binary.Uvarint(src)
		if got, size := Read(src); got != wantX || size != wantSize {
			t.Fatalf("%x is read as %d of %d bytes, want %d of %d", src, got, size, wantX, wantSize)
		}
		if n := int64(x); !bytes.Equal(Append(nil, Zigzag(n)), binary.AppendVarint(nil, n)) || Unzigzag(Zigzag(n)) != n {
			t.Fatalf("%d has the zigzag %d", n, Zigzag(n))
		}
	}
}
