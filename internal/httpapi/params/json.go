package params

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// What decoding JSON takes. A test compares these rates with the heap, for the largest of the messages' elements.
const (
	// jsonCopies is for each byte, which becomes three if it is not UTF-8.
	jsonCopies = 8
	// elementBytes is for each member and element, however short: a struct in a slice that grows by copying.
	elementBytes = 320
)

// ReserveJSON takes the memory that decoding a client's message needs, and that its result holds.
func ReserveJSON(ledger *flow.Ledger, message []byte) (*flow.Reservation, error) {
	elements := 0
	for _, sign := range []byte(",[{") {
		elements += bytes.Count(message, []byte{sign})
	}
	return ledger.Reserve(flow.Forms, int64(jsonCopies*len(message)+elementBytes*elements))
}

// ShrinkJSON gives back what ReserveJSON took only for decoding. Text that is UTF-8 does not grow.
func ShrinkJSON(memory *flow.Reservation, message []byte) {
	if utf8.Valid(message) {
		_ = memory.Resize(memory.Bytes() - (jsonCopies-1)*int64(len(message))) // shrinking cannot fail
	}
}

// ReadJSON decodes r's body, which may have no unknown field, nor its URL a parameter. The caller releases the reservation.
func ReadJSON(w http.ResponseWriter, r *http.Request, ledger *flow.Ledger, into any) (*flow.Reservation, error) {
	if err := OfURL(r).RefuseUnread(); err != nil {
		return nil, err
	}
	size := r.ContentLength
	if size < 0 || size > MaxFormBytes {
		size = MaxFormBytes
	}
	reading, err := reserve(r.Context(), ledger, flow.Forms, formCopies*size)
	if err != nil {
		return nil, err
	}
	defer reading.Release()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, size))
	if refusal, ok := errors.AsType[*fault.Error](err); ok {
		return nil, refusal
	} else if err != nil {
		return nil, badRequest("the body, which may have %d bytes: %v", MaxFormBytes, err)
	}
	memory, err := ReserveJSON(ledger, body)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		memory.Release()
		return nil, badRequest("the body: %.200v", err)
	}
	return memory, nil
}
