package raft

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/continuity"
)

// maxLeaps bounds the list of a shard that restarts in a loop. Beyond it, the oldest but the first are forgotten.
const maxLeaps = 1 << 14

// A Leap says that the committed entry at Index has the term To, and the one before it the term From.
type Leap struct {
	Index uint64 `json:"i,omitzero"`
	From  uint64 `json:"f,omitzero"`
	To    uint64 `json:"t,omitzero"`
}

const leapBytes = 3 * 8

// Leaps holds those of a committed log, also once its entries are trimmed. It is a value, like the Status that it is part of.
type Leaps struct {
	packed string // each Leap, in order
	// forgot is the index up to which leaps may be missing, other than the first.
	forgot uint64
}

// UnknownLeaps stands for those that a message has left out.
var UnknownLeaps = Leaps{forgot: math.MaxUint64}

// NewLeaps returns a list that has every leap after the index forgot.
func NewLeaps(forgot uint64, list ...Leap) Leaps {
	packed, _ := binary.Append(nil, binary.LittleEndian, list) // a Leap has a fixed size
	return Leaps{string(packed), forgot}
}

func (l Leaps) list() []Leap {
	list := make([]Leap, len(l.packed)/leapBytes)
	_, _ = binary.Decode([]byte(l.packed), binary.LittleEndian, list) // it has just that size
	return list
}

func (l Leaps) String() string { return fmt.Sprintf("%v, whole after %d", l.list(), l.forgot) }

// Forgot returns the index up to which leaps may be missing. It is 0 if none is.
func (l Leaps) Forgot() uint64 { return l.forgot }

// Outline returns the entries before and after each leap, and then the log's last committed one.
func (l Leaps) Outline(commit Position) (outline []Position) {
	for _, leap := range l.list() {
		outline = append(outline, Position{Term: leap.From, Index: leap.Index - 1}, Position{Term: leap.To, Index: leap.Index})
	}
	return slices.DeleteFunc(append(outline, commit), Position.IsAdopted)
}

// MayLieWithin reports whether the log may have left another behind after one index, and no later than a second.
// Only a leap does so with saved entries. That of the first entry founds the shard.
func (l Leaps) MayLieWithin(after, through uint64) bool {
	return l.through(through).last().Index > max(after, 1) || after < min(through, l.forgot)
}

// last returns the entry at the last leap, or zero.
func (l Leaps) last() Position {
	if l.packed == "" {
		return Position{}
	}
	leap := []byte(l.packed[len(l.packed)-leapBytes:])
	return Position{Term: binary.LittleEndian.Uint64(leap[16:]), Index: binary.LittleEndian.Uint64(leap)}
}

// AtMost keeps so many leaps: the first, which tells shards apart, and the latest.
func (l Leaps) AtMost(count int) Leaps {
	if len(l.packed) <= count*leapBytes {
		return l
	}
	list := l.list()
	list = slices.Delete(list, 1, 1+len(list)-count)
	return NewLeaps(max(l.forgot, list[1].Index-1), list...)
}

// through returns the leaps up to an index.
func (l Leaps) through(index uint64) Leaps {
	end := len(l.packed)
	for end > 0 && binary.LittleEndian.Uint64([]byte(l.packed[end-leapBytes:end])) > index {
		end -= leapBytes
	}
	return Leaps{l.packed[:end], min(l.forgot, index)}
}

// with adds leaps of the same log.
func (l Leaps) with(more ...Leap) Leaps {
	list := append(l.list(), more...)
	slices.SortStableFunc(list, func(a, b Leap) int { return cmp.Compare(a.Index, b.Index) })
	return NewLeaps(l.forgot, slices.CompactFunc(list, func(a, b Leap) bool { return a.Index == b.Index })...).AtMost(maxLeaps)
}

// recall takes what l has forgotten from the leaps of the same log, as they were when it had committed an index.
func (l Leaps) recall(same Leaps, commit uint64) Leaps {
	if same.forgot >= l.forgot {
		return l
	}
	missing := same.through(l.forgot).list()
	if commit >= l.forgot {
		l.forgot = same.forgot
	}
	return l.with(missing...)
}

// Complete takes what l has forgotten from a list that was saved at another time, if the two share l's second leap.
func (l Leaps) Complete(saved Leaps) Leaps {
	own := l.list()
	if len(own) < len(FewLeaps{}) { // it knows of no gap itself
		l.forgot = saved.forgot
		return l
	}
	if !slices.Contains(saved.list(), own[1]) {
		return l
	}
	l.forgot = saved.forgot
	return l.with(saved.through(own[1].Index).list()...)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l Leaps) MarshalBinary() ([]byte, error) {
	return append(binary.LittleEndian.AppendUint64(nil, l.forgot), l.packed...), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *Leaps) UnmarshalBinary(data []byte) error {
	if len(data)%leapBytes != 8 {
		return errors.New("a list of leaps has the wrong size")
	}
	*l = Leaps{string(data[8:]), binary.LittleEndian.Uint64(data)}
	return nil
}

// FewLeaps holds the first leap and the latest three, and then zeros. That much fits the log's state, which can be
// written on a full disk. Release cbf88cf3 stored no more.
type FewLeaps [4]Leap

// Few returns as many as fit.
func (l Leaps) Few() (few FewLeaps) {
	if l.packed != "" {
		copy(few[:], l.AtMost(len(few)).list())
	}
	return few
}

// Leaps returns what they show. Some are missing only if there was no room, and the terms leave space for one.
func (f FewLeaps) Leaps() Leaps {
	switch count := slices.Index(f[:], Leap{}); {
	case count >= 0:
		return NewLeaps(0, f[:count]...)
	case f[1].From < f[0].To+continuity.MinLeap:
		return NewLeaps(0, f[:]...)
	default:
		return NewLeaps(f[1].Index-1, f[:]...)
	}
}

// MarshalJSON writes only the Few.
func (l Leaps) MarshalJSON() ([]byte, error) { return json.Marshal(l.Few()) }

// UnmarshalJSON implements json.Unmarshaler.
func (l *Leaps) UnmarshalJSON(text []byte) error {
	var few FewLeaps
	err := json.Unmarshal(text, &few)
	*l = few.Leaps()
	return err
}
