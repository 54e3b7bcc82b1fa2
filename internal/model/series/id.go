package series

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"
)

// An ID stands for a key in writes, so that the key itself travels only when a series is new.
// It is a keyed hash, so both halves are uniform. Two keys with one ID would be taken for one
// series: among 10^12 keys of one cluster, the chance of any such pair is about 10^-15.
type ID struct{ Lo, Hi uint64 }

// IDBytes is the size of an encoded ID.
const IDBytes = 16

// Append appends the encoded ID to dst.
func (id ID) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, id.Lo)
	return binary.LittleEndian.AppendUint64(dst, id.Hi)
}

// ReadID reads the ID at the front of src, which must hold at least IDBytes.
func ReadID(src []byte) ID {
	return ID{Lo: binary.LittleEndian.Uint64(src), Hi: binary.LittleEndian.Uint64(src[8:])}
}

// A Hasher gives keys their IDs within one cluster. It is safe for concurrent use.
// Stores keep IDs on disk, so the function is part of the disk format.
type Hasher struct{ k0, k1 uint64 }

// NewHasher returns the Hasher of the cluster with the given id.
func NewHasher(cluster string) Hasher {
	secret := sha256.Sum256([]byte(cluster))
	return Hasher{k0: binary.LittleEndian.Uint64(secret[:]), k1: binary.LittleEndian.Uint64(secret[8:])}
}

// ID returns the 128-bit SipHash-2-4 of key.
func (h Hasher) ID(key Key) ID {
	lo, hi := siphash.Hash128(h.k0, h.k1, key)
	return ID{Lo: lo, Hi: hi}
}

// Secret returns SipHash's key.
func (h Hasher) Secret() (k0, k1 uint64) { return h.k0, h.k1 }
