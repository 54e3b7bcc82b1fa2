package export

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// An export is one request's way from the engine's result to the response.
// It is a result.Frames that keeps the trailer.
type export struct {
	*server
	response http.ResponseWriter
	out      *respond.Writer
	// waiting sends heartbeats until the first frame.
	waiting *heartbeat
	// inBand says that the client takes heartbeats, its query's id and any error as frames.
	inBand   bool
	warns    bool // the client takes Warning frames
	version  int  // of the native format
	stripeID string
	// ctx ends with the request, or when the query is cancelled.
	ctx    context.Context
	cancel context.CancelCauseFunc

	source    backend.Source // nil if the request was refused
	state     result.State
	overrides stream.OverrideSet
	sent      atomic.Int64

	format, match string
	req           stream.Query
	plan          *promql.Plan // nil for raw samples
	// lineBytes is extra memory for the retry of a request that was refused because its ndjson lines are long.
	lineBytes int64
}

func (s *server) serveExport(w http.ResponseWriter, r *http.Request) {
	began := time.Now()
	e := &export{server: s, response: w, out: respond.NewBulkWriter(w, r)}
	e.ctx, e.cancel = context.WithCancelCause(r.Context())
	defer e.cancel(nil)

	err := e.run(r)
	e.summarize(r, time.Since(began), err)
	switch {
	case err == nil:
	case e.out.Written() == 0:
		respond.Error(w, err)
	case e.inBand:
		// The client reads the error from the last frame, which a proxy might drop if the response were cut.
	default:
		e.out.Abort()
	}
}

func (e *export) run(r *http.Request) error {
	send, err := e.admit(r)
	if err != nil && e.out.Written() > 0 { // a heartbeat has already sent the HTTP status
		return cmp.Or(err, e.write(e.out, native.AppendFrame(nil, native.End, 0, result.ErrorLine(err))))
	}
	if err != nil {
		return err
	}
	defer e.source.Close()
	queryCtx := e.source.Context()
	defer context.AfterFunc(queryCtx, func() { e.cancel(context.Cause(queryCtx)) })()
	defer e.out.Interrupt(e.ctx)()
	return send()
}

// admit opens the request's query, and returns the function that sends its format.
func (e *export) admit(r *http.Request) (send func() error, err error) {
	if r.Method == http.MethodHead {
		return nil, fault.New(fault.BadRequest, "use GET or POST")
	}
	form, err := params.Read(e.response, r, e.Ledger)
	if err != nil {
		return nil, err
	}
	e.match = fmt.Sprintf("%.200q", form.All("match[]")[:min(len(form.All("match[]")), 4)])

	if form.Get("query") != "" {
		e.match = fmt.Sprintf("%.400q", form.Get("query"))
	}

	// The state keeps two keys.
	who := query.Client{Address: r.RemoteAddr, Overhead: 2 * typicalKeyBytes, Overrides: &e.overrides}
	var heartbeatFrame func()
	switch format := cmp.Or(form.Get("format"), "ndjson"); format {
	case "ndjson":
		e.lineBytes = e.Ledger.TicketOf(e.ctx).Extra
		e.format, send, who.Overhead = format, e.sendText, who.Overhead+textBytes+e.lineBytes
	case "native":
		e.format, send, heartbeatFrame = format, e.sendNative, func() { e.sendHeartbeat(0) }
		e.stripeID, e.inBand = rand.Text(), r.Header.Get(native.HeartbeatHeader) == native.HeartbeatsInBody
		e.warns = r.Header.Get(native.WarningsHeader) != ""
		if e.version, err = nativeVersion(form); err != nil {
			return nil, err
		}
		if e.version == 1 {
			who.Overhead += version1Bytes
		}
	case "arrow":
		stream, bytes, err := e.newArrowExport(form)
		if err != nil {
			return nil, err
		}
		e.format, send, who.Overhead = format, stream.send, who.Overhead+bytes
	default:
		return nil, fault.New(fault.BadRequest, "format is %.64q, and not ndjson, arrow or native; sluice export writes the others", format)
	}
	who.Purpose = "export " + e.format
	if e.req, e.plan, err = form.ExportPlan(e.Topology, r.Header.Get(result.ShardCountHeader)); err != nil {
		return nil, err
	}
	form.Allow(native.VersionParameter) // which other formats need not read
	who.Scope, err = form.Scope()
	if err := cmp.Or(err, e.Cancelled.Check(form.Get("continues")), form.RefuseUnread()); err != nil {
		return nil, err
	}
	who.Plan, who.Continues = e.plan, !e.req.After.IsZero()
	if e.plan != nil && e.plan.Zone != nil {
		if who.Continues && e.req.ZoneRules == "" && form.Get("tz_digest") == "" {
			return nil, fault.New(fault.BadRequest, "servers may have different rules for the zone %q, so a request with after needs those "+
				"that the series before it followed; add tz_digest, with the first answer's header %s", e.req.Zone, native.ZoneHeader)
		}
		e.response.Header().Set(native.ZoneHeader, e.plan.Zone.Digest())
	}
	e.waiting = newHeartbeat(e.response, r, heartbeatFrame)
	e.waiting.during(func() { e.source, err = e.open(e.ctx, e.req, who) })
	return send, e.explain(err)
}

// typicalKeyBytes is the largest label set that every deployment must allow.
const typicalKeyBytes = series.MaxLabelBytes / 2

// untallied is an export's frames, for a caller that adds them to the trailer itself.
type untallied struct{ *export }

func (e untallied) Next(ctx context.Context) (*flow.Buffer, error) {
	frame, err := e.source.Next(ctx)
	if err != nil && !backend.IsWhole(err) {
		return nil, fault.From(e.explain(err))
	}
	return frame, err
}

// Next returns the next frame, or io.EOF. Calls must not overlap.
func (e *export) Next(ctx context.Context) (*flow.Buffer, error) {
	frame, err := untallied{e}.Next(ctx)
	if err != nil {
		return nil, err
	}
	var span result.Span
	err = span.AddRecords(frame.Bytes)
	if err == nil {
		err = e.tally(&span)
	}
	if err != nil {
		e.source.Done(frame)
		return nil, err
	}
	return frame, nil
}

// Done gives a frame back.
func (e *export) Done(frame *flow.Buffer) { e.source.Done(frame) }

// tally adds the next stretch of the result to the trailer.
func (e *export) tally(span *result.Span) error {
	before := e.samples()
	err := e.state.Append(span)
	e.metrics.samples.Add(float64(e.samples() - before))
	return err
}

func (e *export) samples() int64 { return e.state.Tally.Closed.Samples + e.state.Tally.Count }

// ending returns the result's last line, given what ended its frames, and the failure if there is one.
func (e *export) ending(err error) ([]byte, error) {
	if backend.IsWhole(err) {
		return e.trailer().Line(), nil
	}
	err = e.explain(err)
	return result.ErrorLine(err), err
}

func (e *export) trailer() result.Trailer {
	trailer := e.state.Trailer()
	trailer.Missing, trailer.Warnings = e.counted(trailer.Missing), e.warnings()
	if e.format == "native" {
		trailer.Computed = e.computed()
	}
	return trailer
}

func (e *export) computed() string {
	return result.Computed(e.req.PromQL, string(e.req.Agg), e.req.Step != 0)
}

func (e *export) counted(gaps []result.MissingShard) []result.MissingShard {
	return result.Counted(gaps, e.clusterOf(e.req).GrownTo())
}

// warnings returns the export's warnings so far.
func (e *export) warnings() []string {
	return result.WithOverrides(e.plan.ExportWarnings(), e.overrides.All())
}

// explain replaces the symptom of a cancellation by its cause.
func (e *export) explain(err error) error {
	if errors.Is(err, context.Canceled) && e.ctx.Err() != nil {
		return context.Cause(e.ctx)
	}
	return err
}

// setHeaders prepares a streamed response.
func (s *server) setHeaders(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds heartbeats back, and spools results to its disk
	w.Header().Set(native.ClusterHeader, s.Topology.Snapshot().Cluster)
}

// write sends parts to one of the export's connections.
func (e *export) write(out *respond.Writer, parts ...[]byte) error {
	var err error
	for _, part := range parts {
		if err == nil {
			var n int
			n, err = out.Write(part)
			e.sent.Add(int64(n))
			e.metrics.bytes.Add(float64(n))
		}
	}
	if err == nil {
		err = out.Flush()
	}
	switch {
	case err == nil:
		return nil
	case out.Stalled(err):
		return fault.New(fault.Cancelled, "the client stopped reading for %v", respond.StallLimit)
	case e.ctx.Err() != nil:
		return context.Cause(e.ctx)
	default:
		return fault.New(fault.Cancelled, "the client left: %v", err)
	}
}

// summarize logs and counts an export that has ended.
func (e *export) summarize(r *http.Request, took time.Duration, err error) {
	trailer := e.state.Trailer()
	outcome := trailer.Status()
	detail := []any{"checksum", fmt.Sprintf("%016x", trailer.Checksum), "missing_shards", len(trailer.Missing)}
	if err != nil {
		outcome, detail = string(fault.From(err).Code), []any{"error", err.Error()}
	}
	if e.source != nil {
		detail = append(detail, "id", e.source.ID())
	}
	e.metrics.exports.WithLabelValues(outcome).Inc()
	e.metrics.seconds.Observe(took.Seconds())
	e.Log.Info("export", append([]any{
		"outcome", outcome, "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "format", e.format, "match", e.match,
		"start", time.UnixMilli(e.req.Start).UTC(), "end", time.UnixMilli(e.req.End).UTC(),
		"series", trailer.Series, "samples", trailer.Samples, "bytes", e.sent.Load(), "seconds", took.Seconds(),
	}, detail...)...)
}
