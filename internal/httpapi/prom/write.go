package prom

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// shownRefusals is how many reasons a response gives.
const shownRefusals = 10

// writeLimits are a server's limits on one write request.
type writeLimits struct {
	// The most that a request may take compressed, and decompressed.
	body, message int
	symbols       int
	// ordinary is the largest request that is not bulk.
	ordinary int
	// saving is the most that a request reserves for the coordinator. One that needs more is saved in several writes.
	saving int64
}

// writeLimitsFor lowers the limits on small budgets. The largest request, with what it
// needs to be saved, must fit the Background pool, and an ordinary one the Saving pool's own bytes.
func writeLimitsFor(ledger *flow.Ledger) writeLimits {
	const mebibyte, bytesPerSymbol = 1 << 20, 32
	bulk := int(ledger.Limit(flow.Background))
	message := min(128, bulk*3/5/mebibyte) * mebibyte
	return writeLimits{
		body: min(message, bulk*2/5/mebibyte*mebibyte), message: message, symbols: message / bytesPerSymbol,
		ordinary: min(8*mebibyte, int(ledger.Own(flow.Saving)/2)), saving: int64(min(16*mebibyte, bulk/5)),
	}
}

// A receipt is what has become of a write request so far.
type receipt struct {
	saved, conflicts int
	// expired counts the samples that lay before a retention cutoff, and cutoff is the latest of those.
	expired  int
	cutoff   int64
	refusals int
	reasons  []string

	ignoredExemplars bool
}

func (r *receipt) refuse(reason error) {
	r.refusals++
	if len(r.reasons) < shownRefusals {
		r.reasons = append(r.reasons, reason.Error())
	}
}

// err returns the answer to a request that was worked through: nil if all was saved.
func (r *receipt) err() error {
	if r.refusals == 0 {
		return nil
	}
	if more := r.refusals - len(r.reasons); more > 0 {
		r.reasons = append(r.reasons, fmt.Sprintf("and %d more", more))
	}
	return fault.New(fault.BadRequest, "%d samples were saved, and the rest refused:\n%s",
		r.saved, strings.Join(r.reasons, "\n"))
}

// A saveFunc is Coordinator.Save for one kind.
type saveFunc func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error)

func (s *server) serveWrite(w http.ResponseWriter, r *http.Request) {
	s.receive(w, r, "write", func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error) {
		return s.save(ctx, wire.Samples, source, prepaid)
	})
}

// receive answers a remote write request, whose samples go to save.
func (s *server) receive(w http.ResponseWriter, r *http.Request, endpoint string, save saveFunc) {
	var tally receipt
	reader := newBodyReader(w, r)
	err := offerTicket(w, r, s.write(reader, save, &tally), "--data-binary @${FILE:?set it to the file with the body}")

	// Given any of these counts, Prometheus 3 logs an error for each exemplar that they leave out.
	if err != nil || !tally.ignoredExemplars {
		w.Header().Set(writeproto.WrittenHeader, strconv.Itoa(tally.saved))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	}
	if tally.conflicts > 0 {
		w.Header().Set(writeproto.ConflictsHeader, strconv.Itoa(tally.conflicts))
	}
	if tally.expired > 0 {
		w.Header().Set(writeproto.ExpiredHeader, strconv.Itoa(tally.expired))
		w.Header().Set(writeproto.EarliestHeader, strconv.FormatInt(tally.cutoff, 10))
	}
	status := writeStatus(err)
	s.conclude(w, r, endpoint, status, err)
	if err == nil {
		w.WriteHeader(status)
		return
	}
	if reason := fault.ReasonOf(err); reason == fault.Uncompared {
		w.Header().Set(writeproto.ReasonHeader, string(reason))
	}
	reader.discard()
	http.Error(w, err.Error(), status)
}

// writeStatus gives 503 to all that may work the next time. Prometheus drops its
// samples on any 4xx, and by default even on 429.
func writeStatus(err error) int {
	if errors.Is(err, write.ErrWithdrawn) {
		return statusOf(err)
	}
	switch status := statusOf(err); status {
	case http.StatusOK:
		return http.StatusNoContent
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusPreconditionRequired:
		return status
	default:
		return http.StatusServiceUnavailable
	}
}

func (s *server) write(reader *bodyReader, save saveFunc, tally *receipt) error {
	ctx, began := reader.request.Context(), time.Now()
	refuse := (*params.Form).RefuseMisplaced
	isReplacement := reader.request.URL.Path == writeproto.ReplacePath
	if isReplacement { // which is Sluice's own
		refuse = (*params.Form).RefuseUnread
	}
	if err := refuse(params.OfURL(reader.request)); err != nil {
		return err
	}
	version, err := writeproto.VersionOf(reader.request.Header.Get("Content-Type"))
	if err != nil {
		return reject(http.StatusUnsupportedMediaType, "%v", err)
	}
	source := &messageSource{ledger: s.ledger, tally: tally, quota: token.SenderOf(ctx).Series(), version: version}
	defer source.release()
	if err := s.openMessage(reader, source); err != nil {
		return err
	}
	if !isReplacement || !needsTicket(reader.request) {
		return carryOut(ctx, save, source)
	}
	return s.withTicket(ctx, reader.request.Header.Get(writeproto.TicketHeader), write.Edit{
		Scope: source.scope(), Hash: sha256.Sum256(source.message.bytes), BodyBytes: source.bodyBytes, Upload: time.Since(began),
		Run: func(ctx context.Context) error { return carryOut(ctx, save, source) },
	})
}

// carryOut saves a request, and returns its answer.
func carryOut(ctx context.Context, save saveFunc, source *messageSource) error {
	switch err := saveAll(ctx, save, source, source.tally); {
	case err == nil:
		return source.tally.err()
	case fault.Is(err, fault.MemoryBudget), errors.Is(err, write.ErrWithdrawn):
		return err
	default: // whatever its code, the sender must not drop the samples
		return fault.New(fault.Unavailable, "%v", err).Because(fault.ReasonOf(err))
	}
}

// openMessage reads a request into m. The write queues once, for all the memory that it will need.
func (s *server) openMessage(reader *bodyReader, m *messageSource) error {
	limits := s.writeLimits
	body, err := s.begin(reader, limits.message)
	if err != nil {
		return err
	}
	defer body.release()

	m.bodyBytes = min(body.most, body.decodedLen)
	m.messageBytes, m.decodingBytes = body.decodedLen, writeproto.DecoderBytes
	if m.version == writeproto.Chunks {
		m.decodingBytes += writeproto.ChunkDecoderBytes
	}
	if m.version == writeproto.V2 {
		m.decodingBytes += writeproto.SymbolBytes * int64(min(limits.symbols, body.decodedLen/2))
	}
	pool, work := s.poolFor(body, m)
	if pool == flow.Saving {
		if err := body.readAhead(); err != nil {
			return err
		}
	}
	message, err := body.expand(pool, work)
	if err != nil {
		return err
	}
	m.message, m.memory = message.detach(), message.memory
	if pool == flow.Saving {
		m.body = body.detach()
	}

	request, err := writeproto.Survey(m.version, m.message.bytes)
	if err != nil {
		return fault.New(fault.BadRequest, "%v", err)
	}
	if request.Chunks > writeproto.MaxChunks {
		return reject(http.StatusRequestEntityTooLarge,
			"the request has %d chunks; the limit is %d; send smaller requests", request.Chunks, writeproto.MaxChunks)
	}
	if request.Symbols > limits.symbols {
		return reject(http.StatusRequestEntityTooLarge,
			"the request has %d symbols; this server's limit is %d; send smaller requests", request.Symbols, limits.symbols)
	}
	m.request, m.decoder = request, writeproto.NewDecoder(request)
	return nil
}

// poolFor returns where a request is saved, and what it needs there beside its message. An ordinary
// request fits its pools' own bytes, so it never waits for queries, which may hold the rest for hours.
func (s *server) poolFor(body *compressed, m *messageSource) (pool flow.Pool, work int64) {
	saving := min(savingBytes(m.version, body.decodedLen), s.writeLimits.saving)
	kept := body.size() + m.decodingBytes
	room := s.ledger.Own(flow.Saving) - blockSize(body.decodedLen) - kept
	if max(body.most, body.decodedLen) <= s.writeLimits.ordinary && body.size() <= s.ledger.Own(flow.Bodies) && room >= saving/8 {
		return flow.Saving, kept + min(saving, room)
	}
	// Such a body is read only after the wait. It is freed before the work begins, so the two share memory.
	return flow.Background, max(body.size(), m.decodingBytes+saving)
}

// savingBytes returns enough for the coordinator to take a whole message, even one of series with few labels.
// Most of it is given back as soon as the message is read.
func savingBytes(version writeproto.Version, messageBytes int) int64 {
	const least = 128 << 10
	if version == writeproto.V2 { // its labels are references
		return least + 12*int64(messageBytes)
	}
	return least + 6*int64(messageBytes)
}

// saveAll saves all of source, one write after the other.
func saveAll(ctx context.Context, save saveFunc, source *messageSource, tally *receipt) error {
	for source.decoder != nil {
		result, err := save(ctx, source, source.prepaid())
		if err != nil {
			return err
		}
		tally.saved += result.Saved
		tally.conflicts += result.Conflicts
		if result.Expired > 0 && (tally.expired == 0 || result.Cutoff > tally.cutoff) {
			tally.cutoff = result.Cutoff
		}
		tally.expired += result.Expired
		for _, refusal := range result.Refusals {
			tally.refuse(errors.New(refusal.String()))
		}
		tally.refusals += result.Refused - len(result.Refusals)
	}
	return nil
}
