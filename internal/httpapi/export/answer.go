package export

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

// AnswerJSON sends what ask returns, and until then the heartbeats that r asks for.
// An answer with a method WriteJSON is sent piece by piece.
// It returns ask's error if the status can still tell of it.
func AnswerJSON(w http.ResponseWriter, r *http.Request, ask func() (any, error)) error {
	return AnswerJSONEvery(native.HeartbeatInterval, w, r, ask)
}

// AnswerJSONEvery is AnswerJSON with another interval between heartbeats.
func AnswerJSONEvery(interval time.Duration, w http.ResponseWriter, r *http.Request, ask func() (any, error)) error {
	out := respond.NewWriter(w)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds heartbeats back
	// JSON may begin with any number of spaces. Writing fails only if the client is gone.
	space := func() {
		_, _ = io.WriteString(out, " ")
		_ = out.Flush()
	}
	var answer any
	var err error
	waiting := newHeartbeat(w, r, space)
	waiting.interval = interval
	waiting.during(func() { answer, err = ask() })
	err = orCut(r, err)
	switch long, isLong := answer.(interface{ WriteJSON(io.Writer) error }); {
	case err == nil && isLong:
		_ = long.WriteJSON(out)
	case err == nil:
		_ = json.NewEncoder(out).Encode(answer)
	case out.Written() == 0:
		return err
	default:
		_, _ = out.Write(result.ErrorLine(err))
	}
	return nil
}

// orCut returns err, unless the request has been cut. A client that is still there is then to ask another server.
func orCut(r *http.Request, err error) error {
	if r.Context().Err() != nil {
		return fault.New(fault.Unavailable, "the request was cut: %v", context.Cause(r.Context()))
	}
	return err
}
