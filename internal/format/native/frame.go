package native

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// Magic begins every stream and file. The version follows it, as one byte.
	Magic = "\x89SLUICE"
	// Version is the newest version. Version 2 added Packed frames and version 2 of chunks.
	Version = 2
	// VersionParameter names the newest version that a request's client reads. Without it, that is 1.
	VersionParameter = "native_version"
	// ContentType is the format's media type.
	ContentType = "application/vnd.sluice.native"

	// HeartbeatInterval is how often an idle stream shows that its server lives.
	HeartbeatInterval = 100 * time.Millisecond
	// MaxStripes is how many connections one stream may use.
	MaxStripes = 12
)

// The HTTP headers that go with a native stream.
const (
	// HeartbeatHeader, on a request, asks for heartbeats before the first frame too.
	// They are "102 Processing" responses, unless its value is HeartbeatsInBody.
	HeartbeatHeader = "Sluice-Heartbeat"
	// HeartbeatsInBody passes through any proxy. The first heartbeat makes the status 200, whatever follows.
	HeartbeatsInBody = "body"
	// WarningsHeader, on a request, asks for Warning frames.
	WarningsHeader = "Sluice-Warnings"
	// StripeHeader, on a response, holds the id with which more connections can join it.
	StripeHeader = "Sluice-Stripe"
	// ResendHeader, on a response, says that a frame whose connection is stuck can be asked for again.
	ResendHeader = "Sluice-Resend"
	// ClusterHeader, on a response, names the cluster.
	ClusterHeader = "Sluice-Cluster"
	// ZoneHeader, on a response, has the digest of the rules that its zone follows.
	ZoneHeader = "Sluice-Tz-Digest"
)

// Kind says what a frame holds.
type Kind uint32

const (
	// Records holds whole stream records.
	Records Kind = iota + 1
	// Heartbeat is empty. It bears the number of the next frame, and takes none itself.
	Heartbeat
	// End holds the trailer or the error, as a line of JSON. It is the last frame.
	End
	// Query holds the query's id, and takes no number. It goes only to clients that ask for HeartbeatsInBody.
	Query
	// Packed holds records with shortened headers and keys. ReadFrame returns it as Records.
	Packed
	// Warning holds one of the trailer's warnings, ahead of the records that it concerns, and takes no number.
	// It goes only to clients that send WarningsHeader.
	Warning
)

const (
	// HeaderBytes is the size of a frame without its payload.
	HeaderBytes = 20
	atLength    = 4
	atSequence  = 8
	atCRC       = 16

	maxRecordsBytes = flow.MaxBuffer
	maxQueryBytes   = 64
	maxWarningBytes = 4 << 10
	maxEndBytes     = 64 << 20
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrForeign means that the data begins with another preamble.
	ErrForeign = errors.New("the data is not in Sluice's native format")
	// ErrDamaged means that bytes were changed on their way.
	ErrDamaged = errors.New("a frame is damaged")
)

// Preamble returns the start of a stream in a version.
func Preamble(version int) []byte { return append([]byte(Magic), byte(version)) }

// AppendHeader appends the header that goes before payload.
func AppendHeader(dst []byte, kind Kind, sequence uint64, payload []byte) []byte {
	start := len(dst)
	dst = le.AppendUint32(dst, uint32(kind))
	dst = le.AppendUint32(dst, uint32(len(payload)))
	dst = le.AppendUint64(dst, sequence)
	return le.AppendUint32(dst, checksum(dst[start:], payload))
}

// AppendFrame appends a whole frame.
func AppendFrame(dst []byte, kind Kind, sequence uint64, payload []byte) []byte {
	return append(AppendHeader(dst, kind, sequence, payload), payload...)
}

func checksum(header, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, payload)
}

// A Frame is a frame that has been read and checked.
type Frame struct {
	Kind     Kind
	Sequence uint64
	// WireBytes is the size that the frame had in the stream.
	WireBytes int
	// Records is the payload of that kind. The frame's holder releases it.
	Records *flow.Buffer
	// Ending is the payload of an End frame, for result.ParseEnding.
	Ending []byte
	// QueryID is the payload of a Query frame.
	QueryID []byte
	// Warning is the payload of that kind.
	Warning []byte
}

// ReadPreamble reads the start of a stream.
func ReadPreamble(r io.Reader) error {
	var preamble [len(Magic) + 1]byte
	if _, err := io.ReadFull(r, preamble[:]); err != nil {
		return cut(err)
	}
	if string(preamble[:len(Magic)]) != Magic {
		return ErrForeign
	}
	if version := preamble[len(Magic)]; version == 0 || version > Version {
		return fmt.Errorf("%w: it is in version %d, and this program reads up to version %d",
			ErrForeign, version, Version)
	}
	return nil
}

// ReadFrame reads the next frame. It returns io.EOF only between two frames.
func ReadFrame(r io.Reader) (Frame, error) {
	var header [HeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return Frame{}, err
	}
	frame := Frame{Kind: Kind(le.Uint32(header[:])), Sequence: le.Uint64(header[atSequence:])}
	var payload []byte
	switch length := le.Uint32(header[atLength:]); {
	case (frame.Kind == Records || frame.Kind == Packed) && length <= maxRecordsBytes:
		frame.Records = flow.NewBuffer(int(length))
		frame.Records.Bytes = frame.Records.Bytes[:length]
		payload = frame.Records.Bytes
	case frame.Kind == End && length <= maxEndBytes:
		frame.Ending = make([]byte, length)
		payload = frame.Ending
	case frame.Kind == Query && length <= maxQueryBytes:
		frame.QueryID = make([]byte, length)
		payload = frame.QueryID
	case frame.Kind == Warning && length <= maxWarningBytes:
		frame.Warning = make([]byte, length)
		payload = frame.Warning
	case frame.Kind != Heartbeat || length != 0:
		return Frame{}, fmt.Errorf("%w: it claims kind %d and %d bytes", ErrDamaged, frame.Kind, length)
	}
	if _, err := io.ReadFull(r, payload); err != nil {
		return Frame{}, cut(err)
	}
	if checksum(header[:atCRC], payload) != le.Uint32(header[atCRC:]) {
		return Frame{}, fmt.Errorf("%w: its CRC does not match", ErrDamaged)
	}
	frame.WireBytes = HeaderBytes + len(payload)
	if frame.Kind != Packed {
		return frame, nil
	}
	defer frame.Records.Release()
	records, err := unpack(payload)
	return Frame{Kind: Records, Sequence: frame.Sequence, WireBytes: frame.WireBytes, Records: records}, err
}

func cut(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
