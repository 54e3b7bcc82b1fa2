package prom

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// DeletePath is Prometheus's endpoint for deleting samples. It takes the parameters of a list of series.
const DeletePath = "/api/v1/admin/tsdb/delete_series"

// maxDeletionBytes limits the text of a deletion's selectors.
const maxDeletionBytes = 128 << 10

var deletionParameters = []string{"match[]", "start", "end"}

func (s *server) serveDelete(w http.ResponseWriter, r *http.Request) {
	err := s.deleteSeries(w, r)
	if err == nil {
		s.outcomes.Record(w, r, "delete_series", http.StatusNoContent, nil)
		w.WriteHeader(http.StatusNoContent)
		return
	}
	s.outcomes.Record(w, r, "delete_series", respond.PrometheusStatus(err), err)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(respond.PrometheusStatus(err))
	_ = json.NewEncoder(w).Encode(outcomeOf(err, false)) // fails only if the client is gone
}

func (s *server) deleteSeries(w http.ResponseWriter, r *http.Request) error {
	form, err := params.Read(w, r, s.ledger)
	if err != nil {
		return err
	}
	for _, name := range deletionParameters {
		if form.IsEmpty(name) { // as from a shell's variable that is not set, which would mean all time
			return fault.New(fault.BadRequest, "%s is empty; to leave the range open on a side, leave its bound out", name)
		}
	}
	if size := len(strings.Join(form.All("match[]"), "")); size > maxDeletionBytes {
		return fault.New(fault.BadRequest, "the selectors take %d bytes, and a deletion's limit is %d; split it",
			size, maxDeletionBytes)
	}
	req, err := s.listRequest(form, stream.Keys, "")
	if err := cmp.Or(err, form.RefuseScope(), form.RefuseUnread()); err != nil || req.Start > req.End { // so would a misspelt bound
		return err
	}
	for _, m := range slices.Concat(req.Selectors...) {
		if !utf8.ValidString(m.Name) || !utf8.ValidString(m.Value) { // JSON would change it on its way
			return fault.New(fault.BadRequest, "match[]: the matcher of %.64q is not UTF-8", m.Name)
		}
	}
	carryOut := func(ctx context.Context) error {
		err := s.delete(ctx, wire.Deletion{Selectors: req.Selectors, Start: req.Start, End: req.End})
		s.log.Warn("an operator deletes samples", "client", r.RemoteAddr, "token", token.NameOf(ctx),
			"selectors", form.All("match[]"), "start", req.Start, "end", req.End, "error", err)
		return err
	}
	if !ticket.IsNeeded(r) {
		return carryOut(r.Context())
	}
	scope := wire.Scope{Selectors: req.Selectors, Start: req.Start, End: req.End}
	text, err := json.Marshal(scope)
	if err != nil {
		return err
	}
	err = s.withTicket(r.Context(), r.Header.Get(writeproto.TicketHeader), write.Edit{
		Scope: scope, IsDeletion: true, Hash: sha256.Sum256(text), Run: carryOut,
	})
	return ticket.Offer(w, r, err, curlData(form))
}

// curlData returns the options that send a deletion's parameters.
func curlData(form *params.Form) string {
	var options []string
	for _, name := range deletionParameters {
		for _, value := range form.All(name) {
			options = append(options, "-d "+ticket.ShellQuote(name+"="+url.QueryEscape(value)))
		}
	}
	return strings.Join(options, " ")
}
