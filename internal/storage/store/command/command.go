package command

import (
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// ErrMalformed means that bytes are not a command of this release.
var ErrMalformed = errors.New("malformed command")

// A Kind says what a command does.
type Kind byte

const (
	// None is the kind of the empty command, which changes nothing.
	None Kind = iota
	// Write adds samples. Where a value is saved already, that one stays.
	Write
	// Replace adds samples in the place of any saved values.
	Replace
	// Delete removes the selected series' samples in a range of time.
	Delete
	// Cutoff hides and refuses the samples before a time.
	Cutoff
	// Purge removes hidden samples for good.
	Purge
	// Mark starts to watch series that seem to have no samples.
	Mark
	// Drop removes from the table those marked series that have not been written since.
	Drop
	// Swept says that the removals up to an index have left no empty series.
	Swept
	// Withdraw has the shard refuse some attempts from now on.
	Withdraw
	// Loss records that an operator has given up damaged samples, which each store drops by itself.
	Loss
	// Refused records which samples of earlier Writes were refused for a conflict.
	Refused
	// Accepted is a Write that its leader has compared with all before it. Its keys are new, and the times of its samples free.
	Accepted
	// Cut deletes the series that go to another shard, or stay with one, when a shard is split.
	Cut
	// Attach adds rows that point into the archive, for series that have nothing in their day.
	Attach
)

// KindOf returns a command's kind.
func KindOf(command []byte) Kind {
	if len(command) == 0 {
		return None
	}
	return Kind(command[0])
}

// HasSamples reports whether a command is a Write, a Replace, an Accepted or an Attach.
func HasSamples(command []byte) bool {
	kind := KindOf(command)
	return kind == Write || kind == Replace || kind == Accepted || kind == Attach
}

// Deletes reports whether a command is a Delete or a Cut.
func Deletes(command []byte) bool {
	kind := KindOf(command)
	return kind == Delete || kind == Cut
}

// WithInteger returns a Cutoff, Purge or Loss for a time, or a Swept for an index.
func WithInteger(kind Kind, n int64) []byte { return binary.AppendVarint([]byte{byte(kind)}, n) }

// Integer undoes WithInteger.
func Integer(command []byte) (int64, error) {
	r := readBody(command)
	n := r.Varint()
	return n, r.err()
}

// WithNumbers returns a Mark, a Refused, or a Drop that follows the Mark at the given index.
func WithNumbers(kind Kind, markIndex uint64, numbers *roaring64.Bitmap) ([]byte, error) {
	numbers.RunOptimize()
	encoded, err := numbers.ToBytes()
	return append(binary.AppendUvarint([]byte{byte(kind)}, markIndex), encoded...), err
}

// Numbers undoes WithNumbers.
func Numbers(command []byte) (markIndex uint64, numbers *roaring64.Bitmap, err error) {
	r := readBody(command)
	markIndex, numbers = r.Uvarint(), roaring64.New()
	if r.Failed || numbers.UnmarshalBinary(r.Rest) != nil {
		return 0, nil, ErrMalformed
	}
	return markIndex, numbers, nil
}

// WithAttempts returns a Withdraw.
func WithAttempts(attempts []withdrawal.Attempt) []byte {
	return withdrawal.Append([]byte{byte(Withdraw)}, attempts...)
}

// Attempts undoes WithAttempts.
func Attempts(command []byte) ([]withdrawal.Attempt, error) {
	attempts, err := withdrawal.Decode(readBody(command).Rest)
	if err != nil {
		return nil, ErrMalformed
	}
	return attempts, nil
}

// A Deletion is the content of a Delete.
type Deletion struct {
	Selectors  []selector.Selector
	Start, End int64
}

// Encode returns the command.
func (d Deletion) Encode() []byte {
	dst := binary.AppendVarint([]byte{byte(Delete)}, d.Start)
	dst = binary.AppendVarint(dst, d.End)
	for _, matchers := range d.Selectors {
		dst = binary.AppendUvarint(dst, uint64(len(matchers)))
		for _, m := range matchers {
			dst = binary.AppendUvarint(dst, uint64(m.Type))
			dst = appendText(dst, m.Name)
			dst = appendText(dst, m.Value)
		}
	}
	return dst
}

// DecodeDeletion undoes Deletion.Encode.
func DecodeDeletion(command []byte) (Deletion, error) {
	if KindOf(command) != Delete {
		return Deletion{}, ErrMalformed
	}
	r := readBody(command)
	d := Deletion{Start: r.Varint(), End: r.Varint()}
	for len(r.Rest) > 0 {
		var matchers selector.Selector
		for n := r.Uvarint(); n > 0 && !r.Failed; n-- {
			m := selector.Matcher{Type: labels.MatchType(r.Uvarint()), Name: string(r.text()), Value: string(r.text())}
			if m.Type < labels.MatchEqual || m.Type > labels.MatchNotRegexp {
				r.Fail()
			}
			matchers = append(matchers, m)
		}
		d.Selectors = append(d.Selectors, matchers)
	}
	return d, r.err()
}

func appendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// A reader takes the fields of a command.
type reader struct{ varint.Reader }

// readBody begins after the command's kind.
func readBody(command []byte) reader { return reader{varint.Reader{Rest: command[1:]}} }

func (r *reader) err() error {
	if r.Failed {
		return ErrMalformed
	}
	return nil
}

func (r *reader) text() []byte { return r.Bytes(r.Uvarint()) }
