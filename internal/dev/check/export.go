package check

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// An outcome is how a response ended.
type outcome struct {
	trailer  *wire.Trailer
	failure  *wire.Failure
	err      error // the response did not end in good order
	samples  int
	position wire.Position
}

// outcomeOf returns that of a request which has no trailer to give.
func outcomeOf(err error) outcome {
	if err != nil {
		return outcome{err: err}
	}
	return outcome{trailer: &wire.Trailer{Status: "complete"}}
}

func (o outcome) kind() string {
	switch {
	case o.trailer != nil:
		return o.trailer.Status
	case o.failure != nil:
		return o.failure.Code
	}
	return "cut"
}

func (o outcome) String() string {
	return fmt.Sprintf("%s after %d samples (trailer %+v, failure %+v, %v)", o.kind(), o.samples, o.trailer, o.failure, o.err)
}

// consume reads ndjson to its end, and hands on each line of samples.
func (c *checker) consume(name string, body io.Reader, take func(wire.Series)) (o outcome) {
	for lines := bufio.NewReaderSize(body, 64<<10); ; {
		text, err := lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			o.err = err
			return o
		}
		if len(text) == 0 {
			return o
		}
		line, malformed := wire.ParseLine(text)
		switch {
		case malformed != nil && err != nil: // half a line, and a clean end
			return o
		case malformed != nil || o.trailer != nil || o.failure != nil:
			c.tally.Broken(record.Explicit, "%s: %.300q follows %v: %v", name, text, o, malformed)
			return outcome{err: errors.New("malformed")}
		case line.Series != nil:
			o.samples += len(line.Series.Samples)
			take(*line.Series)
		default:
			o.trailer, o.failure = line.Trailer, line.Failure
		}
	}
}

// fetch runs an export over HTTP, at no more than so many bytes a second unless that is 0, and judges how it ends.
func (c *checker) fetch(ctx context.Context, name, server string, q wire.Query, rate int, take func(wire.Series)) outcome {
	response, err := c.api.postQuery(ctx, server+"/api/v1/export", q)
	if err != nil {
		return outcome{err: err}
	}
	defer response.Body.Close()
	o := c.consume(name, throttled{ctx, response.Body, rate, &c.ending}, take)
	visible := o.err != nil || o.trailer != nil
	if response.StatusCode != http.StatusOK {
		statuses := map[string]int{"memory_budget": 429, "internal": 500, "shard_unavailable": 503, "unavailable": 503}
		visible = o.err != nil || o.failure != nil && statuses[o.failure.Code] == response.StatusCode
	}
	c.tally.Require(record.Explicit, visible, "%s: status %d and a clean end, with %v", name, response.StatusCode, o)
	if o.kind() == "shard_unavailable" {
		c.tally.Require(record.Gaps, len(o.failure.Shards) > 0, "%s names no shard: %v", name, o)
	}
	return o
}

type throttled struct {
	ctx   context.Context
	body  io.Reader
	rate  int
	hurry *atomic.Bool
}

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.body.Read(p)
	if t.rate > 0 && !t.hurry.Load() {
		lab.Sleep(t.ctx, time.Duration(n)*time.Second/time.Duration(t.rate))
	}
	return n, err
}

// export is fetch, with the result judged against the record.
func (c *checker) export(ctx context.Context, purpose, server string, q wire.Query, rate int) outcome {
	began := time.Now()
	o := c.audited(purpose, server, q, func(name string, take func(wire.Series)) outcome {
		return c.fetch(ctx, name, server, q, rate, take)
	})
	c.requireServed(ctx, purpose+" export on "+server, server, began, o)
	return o
}

// requireServed is requireAvailable for a request that was not given up, to a server that has met no fault since.
func (c *checker) requireServed(ctx context.Context, name, server string, since time.Time, o outcome) {
	if ctx.Err() == nil && c.lab != nil && c.lab.Unharmed(server, since) {
		c.requireAvailable(name, o)
	}
}

// audited passes a response through an audit, and writes its outcome to the history.
func (c *checker) audited(purpose, server string, q wire.Query, respond func(name string, take func(wire.Series)) outcome) outcome {
	name, began := purpose+" export on "+server, time.Now()
	audit := c.record.Audit(name, q)
	o := respond(name, audit.Add)
	if o.position = audit.Position(); o.trailer != nil {
		audit.End(*o.trailer)
	} else {
		audit.Cut()
	}
	c.history.Info("export", "purpose", purpose, "server", server, "sent", audit.Began(), "ms", time.Since(began).Milliseconds(),
		"query", q.Flags(), "outcome", o.String())
	c.tally.Count("exports: "+o.kind(), 1)
	c.tally.Count("samples read", o.samples)
	return o
}

// requireAvailable allows no failure but the documented ones while faults are within what the tree routes around.
func (c *checker) requireAvailable(name string, o outcome) {
	if c.tolerable.Load() {
		fine := slices.Contains([]string{"complete", "memory_budget"}, o.kind())
		c.tally.Require(record.Available, fine, "%s at %v: %v", name, time.Now(), o)
	}
}

// persist repeats an attempt until it gives a complete result, which it must once faults have ended.
func (c *checker) persist(ctx context.Context, what string, attempt func(context.Context) outcome) error {
	patient, cancel := context.WithTimeout(ctx, c.cfg.Patience)
	defer cancel()
	for last := (outcome{}); ; {
		o := attempt(patient)
		if patient.Err() == nil {
			last = o
		}
		if o.kind() == "complete" {
			c.tally.Checked(1, record.Recovers)
			return nil
		}
		if lab.Sleep(patient, 200*time.Millisecond); ctx.Err() != nil {
			return ctx.Err()
		} else if patient.Err() != nil {
			c.tally.Broken(record.Recovers, "%s: %v", what, last)
			return fmt.Errorf("%s did not complete in %v: %v", what, c.cfg.Patience, last)
		}
	}
}
