package export

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

// AnswerJSON sends what ask returns, and until then the heartbeats that r asks for.
// It returns ask's error if the status can still tell of it.
func AnswerJSON(w http.ResponseWriter, r *http.Request, ask func() (any, error)) error {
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
	newHeartbeat(w, r, space).during(func() { answer, err = ask() })
	if r.Context().Err() != nil { // a client that is still there is to ask another server
		err = fault.New(fault.Unavailable, "the request was cut: %v", context.Cause(r.Context()))
	}
	switch {
	case err == nil:
		_ = json.NewEncoder(out).Encode(answer)
	case out.Written() == 0:
		return err
	default:
		_, _ = out.Write(result.ErrorLine(err))
	}
	return nil
}
