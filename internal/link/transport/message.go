package transport

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/zeebo/xxh3"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// Limits on a message's payload.
const (
	// MaxCallBytes limits a call's request, and its reply.
	MaxCallBytes = 16 << 20
	// maxControlBytes limits whatever arrives without credit or a reservation.
	maxControlBytes = 512 << 10
	// maxErrorText lets an error quote the largest series, and fit a control message once escaped.
	maxErrorText = 64 << 10
)

// kind says what a message is. The comments give its two arguments and its payload.
type kind uint8

const (
	// Either side may send these.
	kindHello kind = iota + 1 // a hello; in the answer, the version agreed, and an error or nothing
	kindPing
	kindPong

	// The dialling side sends these.
	kindOpen   // credit, frame size; the request
	kindCredit // credit, frame size
	kindProbe
	kindCancel
	kindCall // length of the method's name, 1 if the caller's writes are late; the name and the request

	// The listening side sends these.
	kindData   // sequence number, microseconds starved; records
	kindEnd    // sequence number, seconds as for Outbound.Sparse; an error or nothing
	kindNeed   // sequence number, size of that frame
	kindStatus // a count of work done, milliseconds for which writes count as late; the node waited for, or nothing
	kindReply  // 1 if it failed, 1 if the callee is sending a large result; the reply or the error
	kindRented
	kindPacked  // sequence number, size of the records; those, as stream.PackWithNames leaves them
	kindNotes   // sequence number; Notes
	kindGoodbye // its id is the highest of any call that was begun
	kindReceipt
)

func (k kind) isFrame() bool { return k == kindData || k == kindPacked }

// isPaidBySender is true of the payloads that an exchange's owner has reserved memory for.
func (k kind) isPaidBySender() bool { return k.isFrame() || k == kindOpen || k == kindCall }

// A header precedes each payload: kind, length, exchange id, two arguments, and
// the checksum of all that and the payload.
type header struct {
	kind   kind
	length int
	id     uint64
	a, b   uint32
	crc    uint32
}

const headerBytes = 25

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksum = errors.New("a message failed its checksum")
)

// A message waits in a link's queue.
type message struct {
	header
	prefix  string // goes before payload
	payload []byte

	// These, if set, are given back once the message has been written or dropped.
	memory *flow.Reservation
	frame  *flow.Buffer
	credit *flow.Credit // which paid for frame
}

func (m *message) finish() {
	m.memory.Release()
	if m.credit != nil {
		m.credit.Sent(m.frame)
	}
	if m.frame != nil {
		m.frame.Release()
	}
}

// checksum returns a message's checksum, given the CRC of all that precedes its payload. Data payloads are
// nearly all the bytes, so they use XXH3, which is three times as fast. TLS has a stronger check of its own.
func checksum(k kind, crc uint32, payload []byte, isSecure bool) uint32 {
	switch {
	case !k.isFrame():
		return crc32.Update(crc, castagnoli, payload)
	case isSecure:
		return crc
	default:
		return crc ^ uint32(xxh3.Hash(payload))
	}
}

// appendHead appends all of m but its payload.
func (m *message) appendHead(dst []byte, isSecure bool) []byte {
	start := len(dst)
	dst = le.AppendUint32(append(dst, byte(m.kind)), uint32(len(m.prefix)+len(m.payload)))
	dst = le.AppendUint32(le.AppendUint32(le.AppendUint64(dst, m.id), m.a), m.b)
	at := len(dst)
	dst = append(le.AppendUint32(dst, 0), m.prefix...)
	crc := crc32.Update(crc32.Checksum(dst[start:at], castagnoli), castagnoli, dst[at+4:])
	le.PutUint32(dst[at:], checksum(m.kind, crc, m.payload, isSecure))
	return dst
}

// A reader takes messages off one connection. After each header the caller
// reads or skips the payload, so it decides what memory the payload may use.
type reader struct {
	in       io.Reader
	isSecure bool
	raw      [headerBytes]byte
}

// newReader buffers enough to take small messages in one system call.
func newReader(r io.Reader, isSecure bool) *reader {
	return &reader{in: bufio.NewReaderSize(r, 1<<10), isSecure: isSecure}
}

func (r *reader) header() (header, error) {
	if _, err := io.ReadFull(r.in, r.raw[:]); err != nil {
		return header{}, err
	}
	h := header{
		kind: kind(r.raw[0]), length: int(le.Uint32(r.raw[1:])), id: le.Uint64(r.raw[5:]),
		a: le.Uint32(r.raw[13:]), b: le.Uint32(r.raw[17:]), crc: le.Uint32(r.raw[21:]),
	}
	limit := maxControlBytes
	switch h.kind {
	case kindData, kindPacked:
		limit = flow.MaxBuffer
	case kindOpen, kindCall, kindReply:
		limit = MaxCallBytes + maxControlBytes
	default:
	}
	if h.length > limit {
		return header{}, fmt.Errorf("a message of kind %d has %d bytes; the limit is %d", h.kind, h.length, limit)
	}
	return h, nil
}

// fill reads h's payload into dst, which has its length.
func (r *reader) fill(h header, dst []byte) error {
	if _, err := io.ReadFull(r.in, dst); err != nil {
		return err
	}
	if checksum(h.kind, r.headerCRC(), dst, r.isSecure) != h.crc {
		return errChecksum
	}
	return nil
}

func (r *reader) payload(h header) ([]byte, error) {
	payload := make([]byte, h.length)
	return payload, r.fill(h, payload)
}

// skip checks what it drops, since damage to the header may be why nobody wants it.
func (r *reader) skip(h header) error {
	if h.length == 0 {
		return r.fill(h, nil)
	}
	crc, data := r.headerCRC(), xxh3.New()
	scratch := flow.NewBuffer(min(h.length, smallPayload))
	defer scratch.Release()
	for rest := h.length; rest > 0; rest -= smallPayload {
		part := scratch.Bytes[:min(rest, smallPayload)]
		if _, err := io.ReadFull(r.in, part); err != nil {
			return err
		}
		if h.kind.isFrame() {
			_, _ = data.Write(part) // a hash takes all
		} else {
			crc = crc32.Update(crc, castagnoli, part)
		}
	}
	if h.kind.isFrame() && !r.isSecure {
		crc ^= uint32(data.Sum64())
	}
	if crc != h.crc {
		return errChecksum
	}
	return nil
}

func (r *reader) headerCRC() uint32 { return crc32.Checksum(r.raw[:headerBytes-4], castagnoli) }

// encodeError gives err its wire form, naming node as the origin unless it has one.
func encodeError(err error, node string) []byte {
	if err == nil {
		return nil
	}
	e := *fault.From(err)
	if e.Node == "" {
		e.Node = node
	}
	e.Message = e.Message[:min(len(e.Message), maxErrorText)]
	e.Shards = e.Shards[:min(len(e.Shards), 4<<10)]
	encoded, _ := json.Marshal(e) // strings and numbers always marshal
	return encoded
}

func decodeError(payload []byte) error {
	e := new(fault.Error)
	if err := json.Unmarshal(payload, e); err != nil {
		return fault.New(fault.Internal, "unreadable error from a peer: %v", err)
	}
	return e
}
