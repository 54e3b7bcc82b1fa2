package ingest

import (
	"context"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// A format is what a protocol contributes to a write: how its messages are decoded, and what that costs.
type format interface {
	// begin reads enough of a body to know the size of its message.
	begin(*body.Reader, *flow.Ledger, limits) (*body.Encoded, error)
	// decodingBytes returns the memory that a decoder needs, beside a message of that size.
	decodingBytes(messageBytes int) int64
	// savingBytes returns enough for the coordinator to take a whole message, even one of series
	// with few labels. Most of it is given back as soon as the message has been read.
	savingBytes(messageBytes int) int64
	// open checks a decompressed message. Its error refuses the whole request.
	open(content []byte) (decoder, error)
}

// A decoder returns a message's next series, which is valid until the next call, and io.EOF
// after the last. Any other error refuses one series, and the next call goes on behind it.
type decoder func() (series.Key, *chunk.Samples, error)

// A message is the content of a request, as a write.Source. A large one is saved in several writes.
//
// A request spends nearly all its time waiting for its shards. So once it has been read to its end,
// it keeps at most its compressed body, which is a fifth of the content.
type message struct {
	ledger   *flow.Ledger
	tally    *receipt
	quota    *token.SeriesQuota
	format   format
	allowed  writeScope
	encoding body.Encoding
	// compressed is empty unless the request can be read again.
	compressed, content body.Block
	// memory covers both, decodingBytes, and the writes.
	memory                  *flow.Reservation
	decodingBytes           int64
	bodyBytes, contentBytes int
	scopeMemory             *flow.Reservation

	next  decoder // nil after the last series
	reads int
	given int // series, in the last Read
}

// open returns a decoder of m's content, which keeps to the sender's scope.
func (m *message) open(content []byte) (decoder, error) {
	next, err := m.format.open(content)
	if err != nil {
		return nil, err
	}
	next = m.allowed.apply(next)
	if f, ok := m.format.(inventiveFormat); ok && !m.allowed.isUnlimited {
		next = skipMadeUp(next, f)
	}
	return next, nil
}

// saveAll saves all of m, one write after the other. What is refused for good is no error, but counted in m.tally.
func (m *message) saveAll(ctx context.Context, save saveFunc) error {
	for m.next != nil {
		switch result, err := save(ctx, m, m.prepaid()); {
		case err == nil:
			m.tally.add(result)
		case fault.Is(err, fault.MemoryBudget), errors.Is(err, write.ErrWithdrawn):
			return err
		default: // whatever its code, the sender must not drop the samples
			return fault.New(fault.Unavailable, "%v", err).Because(fault.ReasonOf(err))
		}
	}
	return nil
}

// prepaid returns what is reserved for a write.
func (m *message) prepaid() int64 {
	return m.memory.Bytes() - m.compressed.Size() - m.content.Size() - m.decodingBytes
}

func (m *message) Read(add func(series.Key, *chunk.Samples) bool) {
	m.reads, m.given = m.reads+1, 0
	for more := true; more; {
		key, samples, err := m.next()
		switch {
		case err == nil:
			m.given++
			m.tally.checkClock(key, samples)
			more = add(key, samples)
		case errors.Is(err, io.EOF):
			m.next = nil
			return
		default:
			m.tally.leaveOut(err)
		}
	}
}

// scope returns what a replacement may change. It must come before the first Read.
func (m *message) scope() (_ wire.Scope, err error) {
	preview := message{next: m.next, tally: &receipt{horizon: series.MaxTime}}
	scope := write.ScopeOf(preview.Read, func(bytes int64) (err error) {
		m.scopeMemory.Release()
		m.scopeMemory, err = m.ledger.Reserve(flow.Background, bytes)
		return err
	})
	m.next, err = m.open(m.content.Bytes)
	return scope, err
}

func (m *message) Quota() *token.SeriesQuota { return m.quota }

func (m *message) Shrink(bytes int64, mayReread bool) {
	if !mayReread {
		m.compressed.Release()
	}
	if m.next == nil {
		m.content.Release()
		_ = m.memory.Resize(min(m.memory.Bytes(), m.compressed.Size()+bytes)) // shrinking cannot fail
	}
}

// CanReread counts only on memory that queries cannot take.
func (m *message) CanReread() bool {
	return m.reads == 0 && len(m.compressed.Bytes) > 0 && m.rereadBytes() <= m.ledger.Own(flow.Calls)
}

func (m *message) rereadBytes() int64 { return body.BlockSize(m.contentBytes) + m.decodingBytes }

func (m *message) Reread(add func(series.Key)) error {
	memory, err := m.ledger.Reserve(flow.Calls, m.rereadBytes())
	if err != nil {
		return err
	}
	defer memory.Release()
	content, err := m.encoding(m.compressed.Bytes, m.contentBytes)
	if err != nil {
		return err
	}
	defer content.Release()
	next, err := m.open(content.Bytes)
	if err != nil {
		return err
	}
	for left := m.given; left > 0; {
		if key, _, err := next(); err == nil {
			add(key)
			left--
		} else if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
	}
	return nil
}

func (m *message) release() {
	m.compressed.Release()
	m.content.Release()
	m.memory.Release()
	m.scopeMemory.Release()
}
