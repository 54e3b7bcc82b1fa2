package ingest

import (
	"errors"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/body"
)

// leastSavingBytes is what the coordinator may need for the smallest message.
const leastSavingBytes = 128 << 10

// limits are a server's limits on one request, in bytes.
type limits struct {
	// body and message are the most that a request may take compressed, and decompressed.
	body, message int
	// wholeBody is the most for a body that is read whole before its request queues.
	wholeBody int
	// ordinary is the largest request that is not bulk.
	ordinary int
	// saving is the most that a request reserves for the coordinator. One that needs more is saved in several writes.
	saving int64
}

// limitsFor lowers the limits on small budgets. The largest request, with what it needs to be
// saved, must fit the Background pool, and an ordinary one the Saving pool's own bytes.
func limitsFor(ledger *flow.Ledger) limits {
	const mebibyte = 1 << 20
	bulk := int(ledger.Limit(flow.Background))
	message := min(128, bulk*3/5/mebibyte) * mebibyte
	return limits{
		body: min(message, bulk*2/5/mebibyte*mebibyte), message: message,
		wholeBody: min(32*mebibyte, int(ledger.Limit(flow.Bodies))/2/mebibyte*mebibyte),
		ordinary:  min(8*mebibyte, int(ledger.Own(flow.Saving)/2)), saving: int64(min(16*mebibyte, bulk/5)),
	}
}

// readMessage reads a request into m. The request queues once, for all the memory that it will need.
func (s *server) readMessage(reader *body.Reader, m *message) error {
	compressed, err := m.format.begin(reader, s.ledger, s.limits)
	if err != nil {
		return err
	}
	defer compressed.Release()

	err = s.expand(compressed, m)
	if errors.Is(err, body.ErrUnderstated) {
		if err = compressed.Recount(); err == nil {
			err = s.expand(compressed, m)
		}
	}
	if err == nil {
		m.next, err = m.open(m.content.Bytes)
	}
	return err
}

// expand gives m its memory and its content.
func (s *server) expand(compressed *body.Encoded, m *message) error {
	m.bodyBytes, m.contentBytes = min(compressed.MaxLen, compressed.DecodedLen), compressed.DecodedLen
	m.decodingBytes = m.format.decodingBytes(m.contentBytes) + m.allowed.bytes()
	pool, work := s.poolFor(compressed, m)
	if pool == flow.Saving {
		if err := compressed.ReadAhead(); err != nil {
			return err
		}
	}
	content, err := compressed.Expand(pool, work)
	if err != nil {
		return err
	}
	m.content, m.memory, m.encoding = content.Detach(), content.Memory, compressed.Encoding
	if pool == flow.Saving {
		m.compressed = compressed.Detach()
	}
	return nil
}

// poolFor returns where a request is saved, and what it needs there beside its content. An ordinary
// request fits its pools' own bytes, so it never waits for queries, which may hold the rest for hours.
func (s *server) poolFor(compressed *body.Encoded, m *message) (pool flow.Pool, work int64) {
	saving := min(m.format.savingBytes(m.contentBytes), s.limits.saving)
	kept := compressed.WholeSize() + m.decodingBytes
	room := s.ledger.Own(flow.Saving) - body.BlockSize(m.contentBytes) - kept
	isSmall := max(compressed.MaxLen, m.contentBytes) <= s.limits.ordinary && compressed.WholeSize() <= s.ledger.Own(flow.Bodies)
	if isSmall && room >= saving/8 {
		return flow.Saving, kept + min(saving, room)
	}
	// Such a body is read only after the wait. It is freed before the work begins, so the two share memory.
	return flow.Background, max(compressed.WholeSize(), m.decodingBytes+saving)
}
