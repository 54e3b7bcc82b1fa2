package ingest

import (
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/format/gateway/otlp"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// otlpPath is the one that Prometheus has.
const otlpPath = "/api/v1/otlp/v1/metrics"

type otlpHandler struct{ *server }

// ServeHTTP answers 200 also if points were refused, and counts them in the body. On 400 a sender would report all as lost.
func (h otlpHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var tally receipt
	reader := body.NewReader(w, r)
	encoding, err := otlpEncodingOf(r)
	format := &otlpRequest{encoding: encoding}
	if err = cmp.Or(err, params.OfURL(r).AllowExtraLabels().RefuseMisplaced()); err == nil {
		err = h.write(r, reader, format, &tally)
	}
	if err == nil && tally.leftOut[gateway.Malformed] > 0 { // the points in such a part cannot be counted
		err = tally.err()
	}
	if err != nil {
		h.conclude(w, r, reader, otlpEndpoint, &tally, statusOf(err), err)
		failOTLP(w, encoding, statusOf(err), err)
		return
	}
	h.conclude(w, r, reader, otlpEndpoint, &tally, http.StatusOK, nil)
	var reason string
	if refused := tally.err(); refused != nil {
		reason = refused.Error()
		h.metrics.notePartial(r, tally.reasons[0])
	}
	// The coordinator counts samples, of which a histogram's point has several.
	answerOTLP(w, encoding, http.StatusOK, encoding.Success(min(tally.refusals, format.points), reason))
}

// Refuse implements route.Refuser.
func (otlpHandler) Refuse(w http.ResponseWriter, r *http.Request, err *fault.Error) {
	encoding, _ := otlpEncodingOf(r)
	failOTLP(w, encoding, respond.StatusOf(err), err)
}

// otlpEncodingOf returns JSON beside an error, so that a person can read the answer.
func otlpEncodingOf(r *http.Request) (otlp.Encoding, error) {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if encoding := otlp.Encoding(mediaType); encoding == otlp.Protobuf || encoding == otlp.JSON {
		return encoding, nil
	}
	return otlp.JSON, respond.Reject(http.StatusUnsupportedMediaType,
		"the Content-Type is %.64q; send %s or %s", r.Header.Get("Content-Type"), otlp.Protobuf, otlp.JSON)
}

func failOTLP(w http.ResponseWriter, encoding otlp.Encoding, status int, err error) {
	const invalidArgument, unavailable, unauthenticated = 3, 14, 16 // gRPC's codes
	code := unavailable
	switch status {
	case http.StatusUnauthorized:
		code = unauthenticated
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType:
		code = invalidArgument
	}
	answerOTLP(w, encoding, status, encoding.Failure(code, err.Error()))
}

func answerOTLP(w http.ResponseWriter, encoding otlp.Encoding, status int, answer []byte) {
	w.Header().Set("Content-Type", string(encoding))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = w.Write(answer) // fails only if the client is gone
}

// otlpRequest is the format of one OTLP request.
type otlpRequest struct {
	encoding otlp.Encoding
	// points is set once a decoder has reached the end of the message.
	points   int
	gaveInfo bool
}

func (f *otlpRequest) hasMadeUp() bool { return f.gaveInfo }

// copies is how many times its size a message takes while it is read.
func (f *otlpRequest) copies() int {
	if f.encoding == otlp.JSON {
		return 1 + otlp.JSONCopies
	}
	return 1
}

func (f *otlpRequest) begin(reader *body.Reader, ledger *flow.Ledger, l limits) (*body.Encoded, error) {
	return body.ReadGzip(reader, ledger, l.wholeBody, l.message/f.copies())
}

func (f *otlpRequest) decodingBytes(messageBytes int) int64 {
	return otlp.DecoderBytes + int64((f.copies()-1)*messageBytes)
}

func (f *otlpRequest) savingBytes(messageBytes int) int64 {
	return leastSavingBytes + 12*int64(messageBytes/f.copies()) // points share their resource's attributes
}

func (f *otlpRequest) open(content []byte) (_ decoder, err error) {
	if f.encoding == otlp.JSON {
		if content, err = otlp.FromJSON(content); err != nil {
			return nil, fault.New(fault.BadRequest, "%v", err)
		}
	}
	decoder, err := otlp.NewDecoder(content)
	if err != nil {
		return nil, fault.New(fault.BadRequest, "%v", err)
	}
	return func() (series.Key, *chunk.Samples, error) {
		key, samples, err := decoder.Next()
		if f.gaveInfo = decoder.GaveInfo; err != nil && errors.Is(err, io.EOF) {
			f.points = decoder.Points
		}
		return key, samples, err
	}, nil
}
