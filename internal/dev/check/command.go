package check

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const bulkRange = 4 * 24 * hour

func (c *checker) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.cfg.Program, args...)
	cmd.Env = append(os.Environ(), "SLUICE_TOKEN="+c.cfg.Token, "SLUICE_CA_FILE="+c.cfg.CAFile)
	if c.bucket != nil {
		cmd.Env = append(cmd.Env, c.bucket.environment()...)
	}
	return cmd
}

// operate runs a command that has no trailer, on all roots.
func (c *checker) operate(ctx context.Context, r *rand.Rand, args ...string) outcome {
	output, err := c.command(ctx, slices.Concat(args, serverFlags(r, c.roots))...).CombinedOutput()
	if c.history.Info("command", "args", args, "error", err, "output", string(output)); err != nil {
		err = fmt.Errorf("sluice %q: %w: %s", args, err, output[max(0, len(output)-1000):])
	}
	return outcomeOf(err)
}

// printedTrailer runs a command that prints a trailer, and returns its totals.
func (c *checker) printedTrailer(ctx context.Context, args ...string) (wire.Totals, error) {
	output, err := c.command(ctx, args...).CombinedOutput()
	if line := lastLine(output); err == nil && line.Trailer != nil {
		return line.Trailer.Totals, nil
	}
	return wire.Totals{}, fmt.Errorf("sluice %q gave no trailer: %s (%w)", args, output, err)
}

// lastLine returns the zero Line if the last line is no JSON.
func lastLine(output []byte) wire.Line {
	output = bytes.TrimSpace(output)
	line, _ := wire.ParseLine(output[bytes.LastIndexByte(output, '\n')+1:])
	return line
}

func (c *checker) reference(ctx context.Context, q wire.Query) (wire.Totals, error) {
	s := c.cfg.Synthetic
	args := []string{"reference", fmt.Sprint("--synthetic-series=", s.Series), fmt.Sprint("--seed=", s.Seed)}
	if s.Noise {
		args = append(args, "--synthetic-values=noise")
	}
	return c.printedTrailer(ctx, append(args, q.Flags()...)...)
}

// loadGenerated returns the generated series of the record, once they have matched the reference.
func (c *checker) loadGenerated(ctx context.Context, r *rand.Rand) ([]*record.Series, error) {
	want, err := c.reference(ctx, c.generated())
	if err != nil {
		return nil, err
	}
	if want.Samples > maxSamples {
		return nil, fmt.Errorf("the record would hold %d generated samples, and the limit is %d: generate fewer series", want.Samples, maxSamples)
	}
	var series []*record.Series
	err = c.persist(ctx, "reading the generated series", func(ctx context.Context) outcome {
		var digest wire.Digest
		series = nil
		o := c.fetch(ctx, "the first export", pick(r, c.roots), c.generated(), 0, func(s wire.Series) {
			digest.Add(s)
			series = append(series, record.Given(s))
		})
		if o.trailer != nil {
			c.tally.Require(record.Reference, digest.Totals() == want, "the generated series make %+v, but the reference %+v", digest.Totals(), want)
		}
		return o
	})
	return series, err
}

// serverFlags names all of some servers, in a random order.
func serverFlags(r *rand.Rand, servers []string) (flags []string) {
	for _, i := range r.Perm(len(servers)) {
		flags = append(flags, "--server="+servers[i])
	}
	return flags
}

// runExport runs `sluice export` on all roots, where it must go on around the faults that the tree tolerates.
func (c *checker) runExport(ctx context.Context, r *rand.Rand, flags []string, read func(io.Reader)) outcome {
	o := c.superviseExport(ctx, r, flags, func(_ *os.Process, stdout io.Reader) { read(stdout) })
	if ctx.Err() == nil {
		c.requireAvailable(fmt.Sprintf("sluice export %q", flags), o)
	}
	return o
}

// superviseExport runs `sluice export` on all roots, and judges whether its exit status agrees with its last line.
func (c *checker) superviseExport(ctx context.Context, r *rand.Rand, flags []string, meanwhile func(*os.Process, io.Reader)) outcome {
	args := slices.Concat([]string{"export"}, flags, serverFlags(r, c.roots))
	var stderr bytes.Buffer
	cmd := c.command(ctx, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return outcome{err: err}
	}
	meanwhile(cmd.Process, stdout)
	stdout.Close()
	err = cmd.Wait()
	c.history.Info("command", "args", args, "status", cmd.ProcessState.ExitCode(), "stderr", stderr.String())
	if ctx.Err() != nil {
		return outcome{err: ctx.Err()}
	}
	last := lastLine(stderr.Bytes())
	o := outcome{trailer: last.Trailer, failure: last.Failure, err: err}
	want, known := map[string]int{"complete": 0, "partial": 3}[o.kind()]
	if !known {
		want = 1
	} else if bytes.Contains(stderr.Bytes(), []byte("an override has accepted a loss")) {
		want = 3
	}
	c.tally.Require(record.Explicit, o.kind() != "cut" && cmd.ProcessState.ExitCode() == want, "sluice %q ended with %v: %s", args, err, &stderr)
	if bytes.Contains(stderr.Bytes(), []byte("ranges again")) {
		c.tally.Count("resumed exports that found changed ranges", 1)
	}
	if o.trailer != nil && bytes.Count(stderr.Bytes(), []byte("\n")) > 1 {
		c.tally.Count("commands that finished after a warning", 1)
	}
	return o
}

// pipedExport reads `sluice export`, slowly enough that it has to change roots now and then.
func (c *checker) pipedExport(ctx context.Context, r *rand.Rand) {
	q := c.largeQuery(r)
	flags := q.Flags()
	if !q.Partial { // key ranges lose their shards each on its own
		flags = append(flags, fmt.Sprint("--parallel=", pick(r, []int{1, 1, 3})), splitAfter(r))
	}
	c.audited("piped", "all roots", q, func(name string, take func(wire.Series)) outcome {
		return c.pipe(ctx, r, name, flags, take)
	})
}

// pipe runs `sluice export` to a pipe, and requires that both its outputs tell of the same end.
func (c *checker) pipe(ctx context.Context, r *rand.Rand, name string, flags []string, take func(wire.Series)) outcome {
	var printed outcome
	said := c.runExport(ctx, r, append(flags, "--format=ndjson"), func(stdout io.Reader) {
		printed = c.consume(name, throttled{ctx, stdout, 16 << 20, &c.ending}, take)
	})
	if ctx.Err() == nil {
		agree := said.trailer == nil && printed.trailer == nil ||
			said.trailer != nil && printed.trailer != nil && said.trailer.Totals == printed.trailer.Totals
		c.tally.Require(record.Explicit, agree, "%s: standard error says %v, but standard output %v", name, said, printed)
	}
	printed.failure = said.failure
	return printed
}

// bulkExport exports far more generated samples than the tree's windows hold, and compares with the reference.
// It may kill the client on the way, and resume from the files.
func (c *checker) bulkExport(ctx context.Context, r *rand.Rand) {
	if !c.generates() {
		return
	}
	q := c.generated()
	q.Start = q.End - bulkRange
	if r.IntN(3) == 0 {
		q.PromQL, q.Match, q.Step = fmt.Sprintf(pick(r, costlyQueries()), q.Match[0]), nil, 2*minute
	}
	format, out := pick(r, []string{"none", "native", "parquet", "arrow", "csv"}), ""
	flags := append(q.Flags(), "--format="+format, fmt.Sprint("--parallel=", pick(r, []int{1, 1, 4})), splitAfter(r))
	if format != "none" {
		out = filepath.Join(c.cfg.Dir, "bulk", "export")
		defer os.RemoveAll(filepath.Dir(out))
		flags = append(flags, "--out", out, "--resume")
		short, cancel := context.WithTimeout(ctx, time.Duration(r.IntN(1500))*time.Millisecond)
		defer cancel()
		c.runExport(short, r, slices.Clone(flags), discard)
	}
	c.runInBulk(ctx, r, "bulk exports", q, flags, out)
}

// bulkTasks has the servers write so much to the bucket that every task fills its large windows many times.
func (c *checker) bulkTasks(ctx context.Context, r *rand.Rand) {
	if !c.generates() {
		return
	}
	q, folder := c.generated(), fmt.Sprintf("%s-%016x", c.run, r.Uint64())
	q.Start = q.End - 4*bulkRange
	out := c.bucket.url(folder)
	c.runInBulk(ctx, r, "bulk exports in the cluster", q, append(q.Flags(), "--out", out, "--in-cluster", fmt.Sprint("--parallel=", 1+r.IntN(4))), out)
	if _, err := c.bucket.take(ctx, folder); ctx.Err() == nil {
		c.tally.Require(record.Published, err == nil, "%s: %v", out, err)
	}
}

// runInBulk compares an export of generated series with the reference, and with its files if it has an out.
func (c *checker) runInBulk(ctx context.Context, r *rand.Rand, kind string, q wire.Query, flags []string, out string) {
	o := c.runExport(ctx, r, flags, discard)
	if c.tally.Count(kind+": "+o.kind(), 1); o.trailer == nil {
		return
	}
	c.tally.Count("samples read in bulk", int(o.trailer.Samples))
	want, err := c.reference(ctx, q)
	if ctx.Err() == nil {
		c.tally.Require(record.Reference, o.trailer.Totals == want, "sluice export %q gave %v, but the reference %+v, %v", flags, o, want, err)
	}
	if out != "" {
		if stored, err := c.printedTrailer(ctx, "verify", out); ctx.Err() == nil {
			c.tally.Require(record.Resumed, stored == o.trailer.Totals, "sluice export %q gave %v, but its files hold %+v, %v", flags, o, stored, err)
		}
	}
}

// partialBulkExport loses shards in the middle of long series, and requires that the gaps hold just the samples that are lacking.
func (c *checker) partialBulkExport(ctx context.Context, r *rand.Rand) {
	if c.tolerable.Load() || !c.generates() {
		return
	}
	q := c.generated()
	q.Start = q.End - bulkRange
	flags := append(q.Flags(), "--format=none", "--allow-partial", "--shard-wait=50ms")
	o := c.runExport(ctx, r, flags, discard)
	if o.kind() != "partial" {
		return
	}
	samples := o.trailer.Samples
	for _, gap := range o.trailer.Missing {
		c.countGap(gap)
		rest := q
		rest.Shard, rest.ShardCount, rest.From = &gap.Shard, cmp.Or(gap.ShardCount, c.cfg.Shards), gap.Position
		fetched := c.runExport(ctx, r, append(rest.Flags(), "--format=none"), discard)
		if fetched.trailer == nil {
			return
		}
		samples += fetched.trailer.Samples
	}
	if want, err := c.reference(ctx, q); ctx.Err() == nil {
		c.tally.Require(record.Gaps, samples == want.Samples, "sluice export %q gave %v, and %d samples with its gaps, but the reference %+v, %v", flags, o, samples, want, err)
	}
}

func discard(stdout io.Reader) { _, _ = io.Copy(io.Discard, stdout) }

// splitAfter has --parallel cut even a small export, at its start or on its way.
func splitAfter(r *rand.Rand) string { return "--split-after=" + pick(r, []string{"0", "1ms"}) }
