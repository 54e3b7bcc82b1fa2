// Package protofield walks Protocol Buffers messages in place. Generated decoders
// allocate for every element, by amounts that cannot be reserved beforehand.
//
// A [Scanner] trusts no input and copies nothing. For example, the decoder of remote write steps through a request's
// series with one Scanner, and through each series' labels and samples with another.
package protofield

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed says that some bytes are not a message.
var ErrMalformed = errors.New("malformed protobuf")

// A Tag is a field's number times eight, plus its wire type. A known number with
// another type is an unknown field, as it is to the reference implementation.
type Tag uint64

// The wire types that the Prometheus protocols use.
const (
	Varint  = Tag(protowire.VarintType)
	Fixed64 = Tag(protowire.Fixed64Type)
	Bytes   = Tag(protowire.BytesType)
)

// A Scanner steps through the fields of one message.
type Scanner struct {
	Tag    Tag
	Number uint64 // a Varint's or Fixed64's value
	Bytes  []byte // a Bytes field's content, in the message's memory

	rest   []byte
	broken bool
}

// Scan returns a scanner that stands before the first field of message.
func Scan(message []byte) Scanner { return Scanner{rest: message} }

// Next moves to the next field. After it returns false, Err says why.
func (s *Scanner) Next() bool {
	b := s.rest
	// Most fields are short texts and messages, whose tag takes a byte, and whose length one or two.
	if len(b) >= 3 && b[0] < 0x80 && Tag(b[0]&7) == Bytes && b[0] >= 8 && b[1]&b[2] < 0x80 {
		start, size := 2, int(b[1])
		if size >= 0x80 {
			start, size = 3, size&0x7F|int(b[2])<<7
		}
		if end := start + size; end <= len(b) {
			s.Tag, s.Bytes, s.rest = Tag(b[0]), b[start:end], b[end:]
			return true
		}
	}
	return len(b) > 0 && s.nextOfAnyForm()
}

func (s *Scanner) nextOfAnyForm() bool {
	number, kind, n := protowire.ConsumeTag(s.rest)
	if n >= 0 {
		s.Tag, s.rest = Tag(protowire.EncodeTag(number, kind)), s.rest[n:]
		switch kind {
		case protowire.VarintType:
			s.Number, n = protowire.ConsumeVarint(s.rest)
		case protowire.Fixed64Type:
			s.Number, n = protowire.ConsumeFixed64(s.rest)
		case protowire.BytesType:
			s.Bytes, n = protowire.ConsumeBytes(s.rest)
		case protowire.Fixed32Type:
			_, n = protowire.ConsumeFixed32(s.rest)
		default: // groups, which proto3 does not have
			n = -1
		}
	}
	if n < 0 {
		s.rest, s.broken = nil, true
		return false
	}
	s.rest = s.rest[n:]
	return true
}

// Err returns ErrMalformed if the scan stopped before the message's end.
func (s *Scanner) Err() error {
	if s.broken {
		return ErrMalformed
	}
	return nil
}
