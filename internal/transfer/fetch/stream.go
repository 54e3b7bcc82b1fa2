package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// ErrWrongTrailer means that what arrived is not what the server says that it sent.
var ErrWrongTrailer = errors.New("the result does not match its trailer")

// errTurned ends a response with a gap that another server can fill.
var errTurned = errors.New("another server reaches the shard")

// A Stream is one export's frames, as result.Frames. When a response breaks, it
// asks for the rest, so its reader sees each record once. It checks frames, order
// and each response's trailer; the reader checks the samples, with a result.Decoder.
//
// A shard with a gap stays out of later responses, even if it has come back: its
// data then ends exactly where the trailer says.
type Stream struct {
	query    Query
	attempts *attempts
	response *response
	state    result.State // Tally covers the present response, and the rest all of them
	skipped  []int        // the shards that the present response leaves out
	gaps     []byte       // Gap records that the reader has yet to see
	queryID  string       // of the last response that had one
	cutoff   int64        // the latest retention cutoff that a server has named
	warnings []string
	err      error

	wireBytes atomic.Int64
}

// Open returns the stream of query, less the shards that are already missing.
// It begins at the lane-th server, so that parallel streams spread over them.
func (c *Client) Open(query Query, missing []result.MissingShard, lane int) *Stream {
	state := result.State{Position: query.After.Clone(), Missing: missing}
	return &Stream{query: query, attempts: c.newAttempts(lane), state: state, cutoff: series.MinTime}
}

// An Origin says where a result comes from.
type Origin struct {
	Cluster string `json:"cluster"`
	// WholeFrom is the query's start, or a later one if the result skips expired time.
	WholeFrom int64 `json:"whole_from_ms"`
	// Warnings are the servers'.
	Warnings []string `json:"warnings,omitempty"`
}

// Origin returns what is known so far. It has the cluster once Next has returned a frame or io.EOF.
func (s *Stream) Origin() Origin { return Origin{s.query.Cluster, s.start(), s.warnings} }

// WarningPrefix begins a message to Config.Notify that passes a server's warning on.
const WarningPrefix = "warning: "

// Warn passes the servers' warnings on to Config.Notify.
func (c *Client) Warn(warnings []string) {
	for _, warning := range warnings {
		c.config.Notify(WarningPrefix + warning)
	}
}

// Heed is Warn for what a server has just said.
func (c *Client) Heed(warnings []string) {
	if slices.ContainsFunc(warnings, result.NamesLoss) {
		c.metLoss.Store(true)
	}
	c.Warn(warnings)
}

// HasMetLoss reports whether any export has read a shard from before a loss that no operator has acknowledged.
func (c *Client) HasMetLoss() bool { return c.metLoss.Load() }

// Next returns the next frame, or io.EOF once the result is whole. Calls must
// not overlap, and ctx must be the same in all.
func (s *Stream) Next(ctx context.Context) (*flow.Buffer, error) {
	for s.err == nil {
		frame, err := s.advance(ctx)
		if err == nil {
			return frame, nil
		}
		accepted := s.response != nil
		s.Close()
		switch {
		case err == io.EOF: //nolint:errorlint // only advance's own io.EOF means whole
			s.err = err
		case errors.Is(err, errTurned):
		case s.followCutoff(err):
			s.err = s.checkCutoff(ctx)
		case accepted:
			s.err = s.attempts.failed(ctx, brokenAnswerError{err})
		default:
			s.err = s.attempts.failed(ctx, err)
		}
	}
	return nil, s.err
}

func (s *Stream) followCutoff(err error) (ok bool) {
	s.cutoff, ok = s.attempts.client.FollowCutoff(s.query, s.cutoff, err)
	return ok
}

func (s *Stream) checkCutoff(ctx context.Context) (err error) {
	rest := s.query
	rest.Unchecked = stream.UnionOfShards(rest.Unchecked, s.state.MissingShards())
	s.query.Unchecked, err = s.attempts.client.CheckCutoff(ctx, rest, s.cutoff)
	return err
}

func (s *Stream) start() int64 { return s.query.StartFrom(s.cutoff) }

// TakeWireBytes returns the size of the frames that have arrived since its last call. Any goroutine may call it.
func (s *Stream) TakeWireBytes() int64 { return s.wireBytes.Swap(0) }

// Done gives a frame back, from any goroutine.
func (s *Stream) Done(frame *flow.Buffer) { frame.Release() }

// Rest returns the query for what Next has not returned yet.
func (s *Stream) Rest() Query {
	rest := s.query
	rest.After = s.state.Position.Clone()
	return rest
}

// EndWith makes a series the last, which must lie within Rest. It must not overlap with Next.
func (s *Stream) EndWith(last series.Key) {
	s.Close()
	s.query.Through = last
}

// Close ends the present response, which cancels its query.
func (s *Stream) Close() {
	if s.response != nil {
		s.response.close()
		s.queryID = cmp.Or(s.response.queryID, s.queryID)
		s.response = nil
	}
}

func (s *Stream) advance(ctx context.Context) (*flow.Buffer, error) {
	if s.response == nil {
		if err := s.reopen(ctx); err != nil {
			return nil, err
		}
	}
	frame, err := s.nextFrame(ctx)
	if err != nil {
		return nil, err
	}
	if frame.Kind == native.End {
		return nil, s.finish(frame.Ending)
	}
	if frame.err != nil {
		return nil, frame.err
	}
	return frame.Records, s.state.Append(&frame.span)
}

func (s *Stream) nextFrame(ctx context.Context) (arrival, error) {
	if len(s.gaps) > 0 {
		gap, rest, err := stream.Cut(s.gaps)
		frame := arrival{Frame: native.Frame{Kind: native.Records, Records: flow.NewBuffer(len(gap))}}
		frame.err = frame.span.AddRecords(gap)
		frame.Records.Bytes, s.gaps = append(frame.Records.Bytes, gap...), rest
		return frame, err
	}
	frame, err := s.response.next()
	if err != nil {
		return frame, err
	}
	for _, gap := range frame.span.Missing() {
		if s.attempts.turnFrom(ctx, []int{gap.Shard}) {
			frame.Records.Release()
			return arrival{}, errTurned
		}
	}
	if s.attempts.succeeded(); !frame.span.First().IsZero() {
		s.attempts.opinions = nil
	}
	s.warnings = result.WithWarnings(s.warnings, frame.warnings...)
	s.wireBytes.Add(int64(frame.WireBytes))
	return frame, nil
}

func (s *Stream) reopen(ctx context.Context) (err error) {
	s.query.After, s.state.Tally = s.state.Position.Clone(), series.Tally{}
	s.skipped, s.gaps = nil, nil
	for _, gap := range s.state.Missing {
		s.skipped = append(s.skipped, gap.Shard)
		// A gap can be announced ahead of its position. The shard now stops here instead.
		if !s.query.After.Covers(gap.After) {
			s.gaps = stream.AppendGap(s.gaps, gap.Shard, s.query.After)
		}
	}
	for _, shard := range s.query.Unchecked {
		if !slices.Contains(s.skipped, shard) {
			s.skipped, s.gaps = append(s.skipped, shard), stream.AppendGap(s.gaps, shard, s.query.After)
		}
	}
	rest := s.query
	rest.Start = s.start()
	values := rest.values()
	if s.queryID != "" {
		values.Set("continues", s.queryID)
	}
	if len(s.skipped) > 0 {
		values.Set("skip_shards", list(s.skipped))
	}
	if s.response, err = openResponse(ctx, s.attempts, rest, values); err == nil {
		s.query.Cluster, s.query.zoneDigest = s.response.cluster, cmp.Or(s.query.zoneDigest, s.response.zoneDigest)
	}
	s.attempts.cluster, s.attempts.shardCount = s.query.Cluster, s.query.statedCount(nil)
	return err
}

// finish compares the server's trailer with what came, and returns io.EOF if they agree.
func (s *Stream) finish(ending []byte) error {
	sent, err := result.ParseEnding(ending)
	if err != nil {
		return err
	}
	received := s.state.Trailer()
	received.Missing = slices.DeleteFunc(slices.Clone(received.Missing), func(m result.MissingShard) bool {
		return slices.Contains(s.skipped, m.Shard)
	})
	sameShard := func(a, b result.MissingShard) bool { return a.Shard == b.Shard }
	isUnannounced := func(shard int) bool { return !slices.Contains(received.Unconfirmed, shard) }
	if sent.Totals != received.Totals || slices.ContainsFunc(sent.Unconfirmed, isUnannounced) ||
		!slices.EqualFunc(sent.Missing, received.Missing, sameShard) {
		return fmt.Errorf("%w: %w", ErrWrongTrailer,
			fault.New(fault.Internal, "the server's is %.300q, but what arrived gives %.300q", ending, received.Line()))
	}
	if !s.query.Allows(s.state.Trailer()) {
		return fault.New(fault.Internal, "the server left out shards or did not confirm them, which was not allowed")
	}
	s.warnings = result.WithWarnings(s.warnings, sent.Warnings...)
	s.attempts.client.Heed(s.warnings)
	return io.EOF
}
