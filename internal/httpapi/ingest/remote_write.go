package ingest

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func (s *server) serveWrite(w http.ResponseWriter, r *http.Request) {
	s.serveRemoteWrite(w, r, "write", (*params.Form).RefuseMisplaced, s.write)
}

// serveRemoteWrite answers a request with a message of remote write. refuse checks its parameters, and save works through it.
func (s *server) serveRemoteWrite(w http.ResponseWriter, r *http.Request, endpoint string,
	refuse func(*params.Form) error, save func(*http.Request, *body.Reader, format, *receipt) error,
) {
	tally := receipt{listsAllBelow: true}
	reader, format := body.NewReader(w, r), &remoteWrite{maxSymbols: s.limits.message / bytesPerSymbol}
	err := cmp.Or(refuse(params.OfURL(r).AllowExtraLabels()), format.readVersion(r))
	if err == nil {
		err = save(r, reader, format, &tally)
	}
	err = ticket.Offer(w, r, cmp.Or(err, tally.err()), "--data-binary @${FILE:?set it to the file with the body}")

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
	s.conclude(w, r, reader, endpoint, &tally, status, err)
	if err == nil {
		w.WriteHeader(status)
		return
	}
	if reason := fault.ReasonOf(err); reason == fault.Uncompared {
		w.Header().Set(writeproto.ReasonHeader, string(reason))
	}
	http.Error(w, err.Error(), status)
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

func (f *remoteWrite) readVersion(r *http.Request) (err error) {
	if f.version, err = writeproto.VersionOf(r.Header.Get("Content-Type")); err != nil {
		return respond.Reject(http.StatusUnsupportedMediaType, "%v", err)
	}
	return nil
}

func (*remoteWrite) begin(reader *body.Reader, ledger *flow.Ledger, l limits) (*body.Encoded, error) {
	return body.BeginSnappy(reader, ledger, l.body, l.message)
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
	if f.version == writeproto.V2 { // its labels are references
		return leastSavingBytes + 12*int64(messageBytes)
	}
	return leastSavingBytes + 6*int64(messageBytes)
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
