package prom

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

const (
	listFlushBytes = 32 << 10
	// listBytes is a list's buffer: JSON may spell each byte of a label in six.
	listBytes = flow.MaxBuffer / 4
)

// listing returns the handler of an endpoint that lists names.
func (s *server) listing(endpoint string, content stream.Content) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		l := &list{out: respond.NewCompressor(w, r, s.ledger), content: content}
		defer l.out.Release()
		ctx, cancel, form, err := s.readForm(w, r, 0)
		defer cancel()
		if err == nil {
			err = s.list(ctx, r, form, l)
		}
		s.outcomes.Record(w, r, endpoint, respond.PrometheusStatus(err), err)

		outcome := outcomeOf(err, l.truncated).warn(l.ignored)
		outcome.Warnings = result.WithOverrides(outcome.Warnings, l.overrides.All())
		if err == nil {
			outcome.Warnings = append(outcome.Warnings, l.coverage.report(l.out)...)
		}
		ending, _ := json.Marshal(outcome) // it holds only text and numbers
		switch {
		case err == nil && l.text == nil:
			l.text = []byte(listOpening)
		case err == nil:
		case l.out.HasBegun():
			l.text = nil
		default:
			w.WriteHeader(respond.PrometheusStatus(err))
			_, _ = w.Write(ending) // fails only if the client is gone
			return
		}
		l.text = slices.Concat(l.text, []byte("],"), ending[1:])
		sendRest(ctx, l.out, cap(l.text), func() { l.out.End(l.text, err != nil) })
	}
}

func (s *server) list(ctx context.Context, r *http.Request, form *params.Form, l *list) error {
	form.Allow("lookback_delta", "tz") // Grafana adds a data source's parameters to every call
	req, err := s.listRequest(form, l.content, r.PathValue("name"))
	if err != nil {
		return err
	}
	if l.limit, err = limitOf(form); err != nil {
		return err
	}
	scope, err := form.Scope()
	if err := cmp.Or(err, l.coverage.read(form, &req), form.RefuseMisplaced()); err != nil || req.Start > req.End {
		return err
	}
	l.ignored = form.Ignored()
	if err := s.cancelled.Check(r.Header.Get(result.ContinuesHeader)); err != nil {
		return err
	}
	who := query.Client{Address: r.RemoteAddr, Scope: scope, Purpose: "listing", Overhead: listBytes, Overrides: &l.overrides}
	return s.withoutMissing(ctx, &l.coverage, l.out, req, func(req stream.Query) error {
		source, err := s.open(ctx, req, who)
		if err != nil {
			return err
		}
		defer source.Close()
		defer l.out.Interrupt(source.Context())()
		l.out.Header().Set(result.QueryHeader, source.ID())
		if err = l.copy(ctx, source); err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

func (s *server) listRequest(form *params.Form, content stream.Content, label string) (req stream.Query, err error) {
	selectors, err := form.Selectors()
	if err != nil {
		return req, err
	}
	if len(selectors) == 0 {
		if content == stream.Keys {
			return req, fault.New(fault.BadRequest, "no match[] parameter provided")
		}
		if selectors, err = form.Narrow(selector.Selector{}); err != nil {
			return req, err
		}
	}
	start, err := listTime(form, "start", series.MinTime)
	if err != nil {
		return req, err
	}
	end, err := listTime(form, "end", series.MaxTime)
	if err != nil {
		return req, err
	}
	if end < start {
		return req, fault.New(fault.BadRequest, "end lies before start")
	}
	label = unescapeName(label)
	if !utf8.ValidString(label) || len(label) > series.MaxLabelBytes {
		return req, fault.New(fault.BadRequest, "invalid label name %.64q", label)
	}
	req = s.request(selectors, start, end)
	req.Content, req.Label = content, label
	return req, nil
}

// unescapeName undoes Prometheus's way to put any name into a path, and leaves any other name as it is.
// Prometheus's own function does not read the six digits that it writes from U+100000 on.
func unescapeName(name string) string {
	rest, isEscaped := strings.CutPrefix(name, "U__")
	if !isEscaped || strings.Count(rest, "_")%2 != 0 {
		return name
	}
	var plain strings.Builder
	for {
		text, escape, found := strings.Cut(rest, "_")
		if plain.WriteString(text); !found {
			return plain.String()
		}
		escape, rest, _ = strings.Cut(escape, "_")
		code, err := strconv.ParseUint(cmp.Or(escape, "5f"), 16, 31) // __ is an underscore
		if err != nil || !utf8.ValidRune(rune(code)) {
			return name
		}
		plain.WriteRune(rune(code))
	}
}

// listTime reads a bound. For "no bound", Prometheus's clients send its least or greatest time, in either spelling.
// No other number stands for that, since times in nanoseconds are greater still.
func listTime(form *params.Form, name string, otherwise int64) (int64, error) {
	// In seconds, as clients round them, or else as the least and the greatest milliseconds in 64 bits.
	seconds, _ := strconv.ParseFloat(form.Get(name), 64)
	isEndless := math.Abs(math.Abs(seconds)-9223309901257974) <= 2 || math.Abs(math.Abs(seconds)-math.MaxInt64/1000) <= 2
	switch text := form.Get(name); {
	case text == "-292273086-05-16T16:47:06Z", isEndless && seconds < 0:
		return series.MinTime, nil
	case text == "292277025-08-18T07:12:54.999999999Z", isEndless:
		return series.MaxTime, nil
	}
	return form.Time(name, otherwise)
}

const listOpening = `{"data":[`

// A list writes the envelope's data, up to its closing bracket.
type list struct {
	elements

	out     *respond.Compressor
	content stream.Content

	text      []byte // not sent yet
	overrides stream.OverrideSet
	coverage  coverage
	ignored   string // the warning of params.Form.Ignored
}

func (l *list) copy(ctx context.Context, source backend.Source) error {
	buffer := flow.NewBuffer(listBytes)
	defer buffer.Release()
	l.text, l.count = buffer.Bytes, 0
	l.text = append(l.text, listOpening...)
	for record, err := range backend.Records(ctx, source) {
		if err == nil && record.Kind() == stream.Name {
			err = l.add(record.Key())
		} else if err == nil {
			l.coverage.note(record)
		}
		if err != nil {
			return err
		}
		if l.truncated {
			break
		}
	}
	l.text = slices.Clone(l.text) // it is sent with the ending, so that a short list has its shards in the header
	return nil
}

func (l *list) add(name series.Key) error {
	if !l.admit(&l.text) {
		return nil
	}
	if l.content == stream.Keys {
		l.text = name.AppendJSON(l.text)
	} else {
		l.text = name.AppendFieldJSON(l.text)
	}
	if len(l.text) < listFlushBytes {
		return nil
	}
	return l.flush()
}

func (l *list) flush() error {
	err := l.coverage.send(l.out, l.text)
	l.text = l.text[:0]
	return err
}
