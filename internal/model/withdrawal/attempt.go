// Package withdrawal names the requests that a client may take back, and records which it has.
//
// A frozen server, or a proxy that hides the client's hang-up, can hold a request for any time. If the client
// sent it elsewhere and went on, the first copy could undo whatever was done next. So the client names each
// attempt, and withdraws one that got no answer before it makes the next. The withdrawal is an entry in
// every shard's log, and a leader appends nothing for an attempt that its log has withdrawn.
//
// A withdrawn attempt must be refused for ever, by a [List] of bounded size. So names have epochs. For example, when
// its list is full of names like epoch:1:k3, a shard ends epoch 1, forgets those names, and refuses all of that epoch.
// Clients then go on with [NewName] of epoch 2.
package withdrawal

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// FirstEpoch is the epoch in which a new cluster begins.
	FirstEpoch = 1
	// AttemptBytes is the size of an encoded Attempt.
	AttemptBytes = 16

	maxNameBytes = 64
	epochPrefix  = "epoch:"
)

// An Attempt stands for its name. The zero Attempt is that of a request which has no name.
type Attempt struct {
	// Epoch lets shards forget withdrawals: see List. It is 0 if the name has none.
	Epoch uint64
	// Hash is that of the name. A collision can refuse an attempt, but never let one pass.
	Hash uint64
}

// NewName returns the name for a new attempt.
func NewName(epoch uint64) string { return fmt.Sprint(epochPrefix, epoch, ":", rand.Text()) }

// Parse reads a name, which may be any text. One of the form epoch:N:TEXT has an epoch.
func Parse(name string) (Attempt, error) {
	if name == "" || len(name) > maxNameBytes {
		return Attempt{}, fault.New(fault.BadRequest, "an attempt's name takes 1 to %d bytes", maxNameBytes)
	}
	sum := sha256.Sum256([]byte(name))
	a := Attempt{Hash: max(1, binary.LittleEndian.Uint64(sum[:]))}
	if rest, ok := strings.CutPrefix(name, epochPrefix); ok {
		number, _, _ := strings.Cut(rest, ":")
		if epoch, err := strconv.ParseUint(number, 10, 63); err == nil {
			a.Epoch = epoch
		}
	}
	return a, nil
}

// IsBefore reports whether the attempt has an epoch, and an earlier one than the given.
func (a Attempt) IsBefore(epoch uint64) bool { return a.Epoch != 0 && a.Epoch < epoch }

// Compare orders attempts by epoch.
func Compare(a, b Attempt) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Hash, b.Hash))
}

// Append appends the encoded attempts to dst.
func Append(dst []byte, attempts ...Attempt) []byte {
	for _, a := range attempts {
		dst = binary.LittleEndian.AppendUint64(dst, a.Epoch)
		dst = binary.LittleEndian.AppendUint64(dst, a.Hash)
	}
	return dst
}

// Decode undoes Append.
func Decode(src []byte) ([]Attempt, error) {
	if len(src)%AttemptBytes != 0 {
		return nil, fault.New(fault.BadRequest, "%d bytes are no list of attempts", len(src))
	}
	attempts := make([]Attempt, 0, len(src)/AttemptBytes)
	for ; len(src) > 0; src = src[AttemptBytes:] {
		attempts = append(attempts, Attempt{binary.LittleEndian.Uint64(src), binary.LittleEndian.Uint64(src[8:])})
	}
	return attempts, nil
}
