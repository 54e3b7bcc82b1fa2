package otlp

import (
	"encoding/json"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/protofield"
)

// An Encoding is the Content-Type of a request, which is also that of its answer.
type Encoding string

// The encodings of OTLP over HTTP.
const (
	Protobuf Encoding = "application/x-protobuf"
	JSON     Encoding = "application/json"
)

// The fields of an ExportMetricsServiceResponse, of its partial success, and of a google.rpc.Status.
// Their generated code is left out, since its packages would bring all of gRPC into the program.
const (
	responsePartial = 1<<3 | protofield.Bytes
	answerNumber    = 1<<3 | protofield.Varint
	answerMessage   = 2<<3 | protofield.Bytes
)

// Success returns the body of a 200. If any points were rejected, it is a partial success with the reason.
func (e Encoding) Success(rejected int, reason string) []byte {
	switch {
	case rejected == 0 && e == JSON:
		return []byte("{}")
	case rejected == 0:
		return nil
	case e == JSON:
		return toJSON(map[string]any{"partialSuccess": map[string]string{"rejectedDataPoints": strconv.Itoa(rejected), "errorMessage": reason}})
	default:
		return protofield.AppendBytes(nil, responsePartial, numberAndMessage(rejected, reason))
	}
}

// Failure returns the body of any other answer. code is one of gRPC's.
func (e Encoding) Failure(code int, reason string) []byte {
	if e == JSON {
		return toJSON(map[string]any{"code": code, "message": reason})
	}
	return numberAndMessage(code, reason)
}

func numberAndMessage(number int, message string) []byte {
	message = strings.ToValidUTF8(message, "\uFFFD") // or the sender could not read the answer
	return protofield.AppendBytes(protofield.AppendVarint(nil, answerNumber, int64(number)), answerMessage, []byte(message))
}

func toJSON(object map[string]any) []byte {
	text, _ := json.Marshal(object) // it holds only text and numbers
	return text
}
