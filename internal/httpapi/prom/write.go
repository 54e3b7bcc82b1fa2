package prom

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

const (
	// maxWriteBytes limits a decompressed request. Small budgets lower it.
	maxWriteBytes = 128 << 20
	// bytesPerSymbol sets the limit on a 2.0 request's symbols from that on its size.
	bytesPerSymbol = 32
	// ordinaryBytes is the largest request that is not bulk. Small budgets lower it.
	ordinaryBytes = 8 << 20
	// shownRefusals is how many reasons a response gives.
	shownRefusals = 10
)

// A receipt is what has become of a write request so far.
type receipt struct {
	saved int
	// expired counts the samples that lay before a retention cutoff, and cutoff is the latest of those.
	expired  int
	cutoff   int64
	refusals int
	reasons  []string

	ignoredExemplars bool
}

func (r *receipt) refuse(reason error) {
	r.refusals++
	if r.refusals <= shownRefusals {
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

func (s *server) serveWrite(w http.ResponseWriter, r *http.Request) { s.receive(w, r, "write", s.save) }

func (s *server) serveReplace(w http.ResponseWriter, r *http.Request) {
	s.receive(w, r, "replace", func(ctx context.Context, batch []write.Series, prepaid int64) (write.Result, error) {
		result, err := s.replace(ctx, batch, prepaid)
		start, end := series.MaxTime, series.MinTime
		for _, one := range batch {
			start, end = min(start, slices.Min(one.Times)), max(end, slices.Max(one.Times))
		}
		s.log.Warn("an operator replaces samples", "client", r.RemoteAddr,
			"first_series", fmt.Sprintf("%.300s", batch[0].Key.String()), "series", len(batch), "start", start, "end", end,
			"samples", result.Saved, "error", err)
		return result, err
	})
}

// receive answers a remote write request, whose samples go to save.
func (s *server) receive(w http.ResponseWriter, r *http.Request, endpoint string, save saveFunc) {
	var tally receipt
	reader := newBodyReader(w, r)
	err := s.write(reader, save, &tally)

	// Given any of these counts, Prometheus 3 logs an error for each exemplar that they leave out.
	if err != nil || !tally.ignoredExemplars {
		w.Header().Set(writeproto.WrittenHeader, strconv.Itoa(tally.saved))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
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
	reader.discard()
	http.Error(w, err.Error(), status)
}

// writeStatus gives 503 to all that may work the next time. Prometheus drops its
// samples on any 4xx, and by default even on 429.
func writeStatus(err error) int {
	switch status := statusOf(err); status {
	case http.StatusOK:
		return http.StatusNoContent
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType:
		return status
	default:
		return http.StatusServiceUnavailable
	}
}

func (s *server) write(reader *bodyReader, save saveFunc, tally *receipt) error {
	ctx := reader.request.Context()
	if err := params.RefuseOthers(reader.request.URL.Query()); err != nil {
		return err
	}
	version, err := writeproto.VersionOf(reader.request.Header.Get("Content-Type"))
	if err != nil {
		return reject(http.StatusUnsupportedMediaType, "%v", err)
	}
	limit := min(maxWriteBytes, int(s.ledger.Limit(flow.Work)/2)>>20<<20)
	body, err := s.begin(reader, limit)
	if err != nil {
		return err
	}
	defer body.release()

	// The write queues once, for all the memory that it will need.
	size, maxSymbols := s.batchSize(version, body.decodedLen), limit/bytesPerSymbol
	decoding := batchBytes(size)
	if version == writeproto.V2 {
		decoding += writeproto.SymbolBytes * int64(min(maxSymbols, body.decodedLen/2))
	}
	class := flow.Background
	if int64(max(body.most, body.decodedLen)) <= min(ordinaryBytes, s.ledger.Limit(flow.Work)/11) {
		class = flow.Work
	}
	message, err := body.decompress(class, decoding+s.savingBytes(size))
	if err != nil {
		return err
	}
	defer message.release()

	request, err := writeproto.Survey(version, message.bytes)
	if err != nil {
		return fault.New(fault.BadRequest, "%v", err)
	}
	if request.Symbols > maxSymbols {
		return reject(http.StatusRequestEntityTooLarge,
			"the request has %d symbols; this server's limit is %d; send smaller requests", request.Symbols, maxSymbols)
	}
	b := s.batches.get(size)
	defer s.batches.put(b)
	switch err := s.saveAll(ctx, save, writeproto.NewDecoder(request), b, &message, decoding, tally); {
	case err == nil:
		return tally.err()
	case fault.Is(err, fault.MemoryBudget):
		return err
	default: // whatever its code, the sender must not drop the samples
		return fault.New(fault.Unavailable, "%v", err)
	}
}

// saveAll writes all that decoder gives, one batch after the other. Of what message has
// reserved beyond its bytes, decoding bytes are for decoder and b, and the rest is for the coordinator.
func (s *server) saveAll(
	ctx context.Context, save saveFunc, decoder *writeproto.Decoder, b *batch, message *block, decoding int64,
	tally *receipt,
) error {
	for last := false; !last; {
		last = b.fill(decoder, tally)
		tally.ignoredExemplars = decoder.IgnoredExemplars
		if len(b.series) == 0 {
			if err := ctx.Err(); err != nil {
				return err
			}
			continue
		}
		if last { // a request spends most of its time waiting for its shards, and needs less for that
			*decoder = writeproto.Decoder{}
			message.shrink(decoding + int64(write.Bytes(s.shards, len(b.series), b.samples())))
		}
		result, err := save(ctx, b.series, message.surplus()-decoding)
		if err != nil {
			return err
		}
		tally.saved += result.Saved
		if result.Expired > 0 && (tally.expired == 0 || result.Cutoff > tally.cutoff) {
			tally.cutoff = result.Cutoff
		}
		tally.expired += result.Expired
		if result.Refused > 0 {
			tally.refuse(errors.New(result.String()))
		}
	}
	return nil
}
