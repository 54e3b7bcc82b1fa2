package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

func (s *server) serveWrite(w http.ResponseWriter, r *http.Request) {
	s.receive(w, r, "write", func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error) {
		return s.save(ctx, wire.Samples, source, prepaid)
	})
}

// receive answers a remote write request, whose samples go to save.
func (s *server) receive(w http.ResponseWriter, r *http.Request, endpoint string, save saveFunc) {
	var tally receipt
	reader, format := body.NewReader(w, r), &remoteWrite{maxSymbols: s.limits.message / bytesPerSymbol}
	err := s.write(r, reader, format, save, &tally)
	err = ticket.Offer(w, r, err, "--data-binary @${FILE:?set it to the file with the body}")

	// Given any of these counts, Prometheus 3 logs an error for each exemplar that they leave out.
	if err != nil || !format.ignoredExemplars {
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
	status := statusOf(err)
	s.outcomes.Record(w, r, endpoint, status, err)
	if err == nil {
		w.WriteHeader(status)
		return
	}
	if reason := fault.ReasonOf(err); reason == fault.Uncompared {
		w.Header().Set(writeproto.ReasonHeader, string(reason))
	}
	reader.Discard()
	http.Error(w, err.Error(), status)
}

// write checks a remote write request, and saves its samples.
func (s *server) write(r *http.Request, reader *body.Reader, format *remoteWrite, save saveFunc, tally *receipt) (err error) {
	ctx, began := r.Context(), time.Now()
	refuse := (*params.Form).RefuseMisplaced
	isReplacement := r.URL.Path == writeproto.ReplacePath
	if isReplacement { // which is Sluice's own
		refuse = (*params.Form).RefuseUnread
	}
	if err := refuse(params.OfURL(r)); err != nil {
		return err
	}
	if format.version, err = writeproto.VersionOf(r.Header.Get("Content-Type")); err != nil {
		return respond.Reject(http.StatusUnsupportedMediaType, "%v", err)
	}
	m := &message{ledger: s.ledger, tally: tally, quota: token.SenderOf(ctx).Series(), format: format}
	defer m.release()
	if err := s.readMessage(reader, m); err != nil {
		return err
	}
	if !isReplacement || !ticket.IsNeeded(r) {
		return m.saveAll(ctx, save)
	}
	scope, err := m.scope()
	if err != nil {
		return err
	}
	return s.withTicket(ctx, r.Header.Get(writeproto.TicketHeader), write.Edit{
		Scope: scope, Hash: sha256.Sum256(m.content.Bytes), BodyBytes: m.bodyBytes, Upload: time.Since(began),
		Run: func(ctx context.Context) error { return m.saveAll(ctx, save) },
	})
}

// bytesPerSymbol is how much of the limit on a message's size each symbol of version 2 uses up.
const bytesPerSymbol = 32

// remoteWrite is the format of one remote write request.
type remoteWrite struct {
	version    writeproto.Version
	maxSymbols int
	// ignoredExemplars is set once a decoder has reached the end of a message with exemplars.
	ignoredExemplars bool
}

func (f *remoteWrite) decodingBytes(messageBytes int) int64 {
	switch f.version {
	case writeproto.Chunks:
		return writeproto.DecoderBytes + writeproto.ChunkDecoderBytes
	case writeproto.V2:
		return writeproto.DecoderBytes + writeproto.SymbolBytes*int64(min(f.maxSymbols, messageBytes/2))
	default:
		return writeproto.DecoderBytes
	}
}

func (f *remoteWrite) savingBytes(messageBytes int) int64 {
	const least = 128 << 10
	if f.version == writeproto.V2 { // its labels are references
		return least + 12*int64(messageBytes)
	}
	return least + 6*int64(messageBytes)
}

func (f *remoteWrite) open(content []byte) (decoder, error) {
	request, err := writeproto.Survey(f.version, content)
	switch {
	case err != nil:
		return nil, fault.New(fault.BadRequest, "%v", err)
	case request.Chunks > writeproto.MaxChunks:
		return nil, respond.Reject(http.StatusRequestEntityTooLarge,
			"the request has %d chunks; the limit is %d; send smaller requests", request.Chunks, writeproto.MaxChunks)
	case request.Symbols > f.maxSymbols:
		return nil, respond.Reject(http.StatusRequestEntityTooLarge,
			"the request has %d symbols; this server's limit is %d; send smaller requests", request.Symbols, f.maxSymbols)
	}
	decoder := writeproto.NewDecoder(request)
	return func() (series.Key, *chunk.Samples, error) {
		key, samples, err := decoder.Next()
		if err != nil && errors.Is(err, io.EOF) {
			f.ignoredExemplars = decoder.IgnoredExemplars
		}
		return key, samples, err
	}, nil
}
