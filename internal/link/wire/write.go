package wire

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

// Encoded sizes.
const (
	WriteHeaderBytes = 4
	ConflictBytes    = 4 + 8 + 8
	viewBytes        = quorum.Size * 8
	ackHeaderBytes   = viewBytes + 4 + 8
)

var le = binary.LittleEndian

func malformed(what string) error { return fault.New(fault.BadRequest, "malformed %s", what) }

// AppendWriteHeader begins a Write call, whose Ack may list maxConflicts conflicts.
func AppendWriteHeader(dst []byte, maxConflicts int) []byte {
	return le.AppendUint32(dst, uint32(maxConflicts))
}

// CutWriteHeader splits a Write call.
func CutWriteHeader(request []byte) (maxConflicts int, batch []byte, err error) {
	if len(request) < WriteHeaderBytes {
		return 0, nil, malformed("write")
	}
	return int(le.Uint32(request)), request[WriteHeaderBytes:], nil
}

// AppendView appends view to dst.
func AppendView(dst []byte, view quorum.View) []byte {
	for _, epoch := range view {
		dst = le.AppendUint64(dst, uint64(epoch))
	}
	return dst
}

// CutView splits a view off the front of src.
func CutView(src []byte) (view quorum.View, rest []byte, err error) {
	if len(src) < viewBytes {
		return view, nil, malformed("view")
	}
	for i := range view {
		view[i] = quorum.Epoch(le.Uint64(src[i*8:]))
	}
	return view, src[viewBytes:], nil
}

// A Conflict is a sample of a batch for which the replica holds another value.
type Conflict struct {
	Series int // the index in the batch
	Time   int64
	Held   uint64
}

// An Ack says that every sample of a batch is on the voter's disk, but for the conflicts and the expired.
type Ack struct {
	Voter     quorum.Voter
	Conflicts []Conflict
	// Omitted counts the conflicts beyond what the writer had room for.
	Omitted int
	// Cutoff is the replica's retention cutoff. It has not stored the samples before that.
	Cutoff int64
}

// Append appends the encoded Ack to dst.
func (a Ack) Append(dst []byte) []byte {
	dst = AppendView(dst, a.Voter.View)
	dst = le.AppendUint32(dst, uint32(a.Omitted))
	dst = le.AppendUint64(dst, uint64(a.Cutoff))
	for _, c := range a.Conflicts {
		dst = le.AppendUint64(le.AppendUint64(le.AppendUint32(dst, uint32(c.Series)), uint64(c.Time)), c.Held)
	}
	return dst
}

// ParseAck reads what Ack.Append wrote.
func ParseAck(src []byte) (Ack, error) {
	if len(src) < ackHeaderBytes || (len(src)-ackHeaderBytes)%ConflictBytes != 0 {
		return Ack{}, malformed("acknowledgement")
	}
	view, src, err := CutView(src)
	if err != nil {
		return Ack{}, err
	}
	ack := Ack{Voter: quorum.Voter{Present: true, View: view}, Omitted: int(le.Uint32(src))}
	ack.Cutoff = int64(le.Uint64(src[4:]))
	for src = src[12:]; len(src) > 0; src = src[ConflictBytes:] {
		ack.Conflicts = append(ack.Conflicts, Conflict{int(le.Uint32(src)), int64(le.Uint64(src[4:])), le.Uint64(src[12:])})
	}
	return ack, nil
}
