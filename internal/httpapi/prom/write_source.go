package prom

import (
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// A messageSource is a remote write request as a write.Source. A large one is saved in several writes.
//
// A request spends nearly all its time waiting for its shards. So once it has been read to its end,
// it keeps at most its compressed body, which is a fifth of the message.
type messageSource struct {
	ledger  *flow.Ledger
	tally   *receipt
	quota   *token.SeriesQuota
	version writeproto.Version
	// body is empty unless the request can be read again.
	body, message block
	// memory covers both, decodingBytes, and the writes.
	memory                  *flow.Reservation
	decodingBytes           int64
	bodyBytes, messageBytes int
	scopeMemory             *flow.Reservation

	request writeproto.Request
	decoder *writeproto.Decoder // nil after the last series
	reads   int
	given   int // series, in the last Read
}

// prepaid returns what is reserved for a write.
func (m *messageSource) prepaid() int64 {
	return m.memory.Bytes() - m.body.size() - m.message.size() - m.decodingBytes
}

func (m *messageSource) Read(add func(series.Key, *chunk.Samples) bool) {
	m.reads, m.given = m.reads+1, 0
	for more := true; more; {
		key, samples, err := m.decoder.Next()
		switch {
		case err == nil:
			m.given++
			more = add(key, samples)
		case errors.Is(err, io.EOF):
			m.tally.ignoredExemplars, m.decoder = m.decoder.IgnoredExemplars, nil
			return
		default:
			m.tally.refuse(err)
		}
	}
}

// scope returns what a replacement may change. It must come before the first Read.
func (m *messageSource) scope() wire.Scope {
	preview := messageSource{decoder: m.decoder, tally: new(receipt)}
	scope := write.ScopeOf(preview.Read, func(bytes int64) (err error) {
		m.scopeMemory.Release()
		m.scopeMemory, err = m.ledger.Reserve(flow.Background, bytes)
		return err
	})
	m.decoder = writeproto.NewDecoder(m.request)
	return scope
}

func (m *messageSource) Quota() *token.SeriesQuota { return m.quota }

func (m *messageSource) Shrink(bytes int64, mayReread bool) {
	if !mayReread {
		m.body.release()
	}
	if m.decoder == nil {
		m.request = writeproto.Request{} // which points into the message
		m.message.release()
		_ = m.memory.Resize(min(m.memory.Bytes(), m.body.size()+bytes)) // shrinking cannot fail
	}
}

// CanReread counts only on memory that queries cannot take.
func (m *messageSource) CanReread() bool {
	return m.reads == 0 && len(m.body.bytes) > 0 && m.rereadBytes() <= m.ledger.Own(flow.Calls)
}

func (m *messageSource) rereadBytes() int64 { return blockSize(m.messageBytes) + m.decodingBytes }

func (m *messageSource) Reread(add func(series.Key)) error {
	memory, err := m.ledger.Reserve(flow.Calls, m.rereadBytes())
	if err != nil {
		return err
	}
	defer memory.Release()
	message, err := decodeSnappy(m.body.bytes, m.messageBytes)
	if err != nil {
		return err
	}
	defer message.release()
	request, err := writeproto.Survey(m.version, message.bytes)
	if err != nil {
		return err
	}
	for decoder, left := writeproto.NewDecoder(request), m.given; left > 0; {
		if key, _, err := decoder.Next(); err == nil {
			add(key)
			left--
		} else if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
	}
	return nil
}

func (m *messageSource) release() {
	m.body.release()
	m.message.release()
	m.memory.Release()
	m.scopeMemory.Release()
}
