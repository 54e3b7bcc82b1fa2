package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	demoMatch  = `{plan="p07"}`
	demoShare  = 50 // demoMatch picks one series in so many
	demoVictim = "leaf-1"
)

// A demo is one run of `sluice demo`.
type demo struct {
	out    io.Writer
	meter  *meter
	series int64 // that the export has

	dir   string
	spec  cluster.Spec
	state *cluster.State
	query fetch.Query
}

func newDemoCommand() *cobra.Command {
	var d demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Export from a small cluster while one of its servers is killed",
		Long: `Start a small cluster in a temporary folder, export a day of generated series, kill
a leaf server in mid-stream, check the result against the reference, and clean up.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if d.series < 10_000 || d.series > 1e9 {
				return usagef("--series must be from 10000 to 1000000000")
			}
			d.out, d.meter = cmd.OutOrStdout(), newMeter(cmd.ErrOrStderr(), false)
			return d.run(cmd.Context())
		},
	}
	cmd.Flags().Int64Var(&d.series, "series", 100_000*int64(min(runtime.NumCPU(), 10)), "number of series to export")
	return cmd
}

func (d *demo) run(ctx context.Context) (err error) {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if d.dir, err = os.MkdirTemp("", "sluice-demo-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.dir)
	dismiss, err := cluster.DownOnExit(d.dir, program)
	if err != nil {
		return err
	}
	defer dismiss()

	d.spec = cluster.DefaultSpec()
	d.spec.Memory, d.spec.Synthetic.Series = 128<<20, d.series*demoShare
	fmt.Fprintf(d.out,
		"1. Starting a root, %d mids and %d leaves with %s each, and %d storage nodes with %s generated series.\n",
		d.spec.Mids, d.spec.Leaves, humanize.IBytes(uint64(d.spec.Memory)), d.spec.Shards*topology.Replicas,
		humanize.Comma(d.spec.Synthetic.Series))
	warn := func(err error) { d.meter.notify(err.Error()) }
	d.state, err = cluster.Up(ctx, cluster.Options{Dir: d.dir, Program: program, Spec: d.spec, Warn: warn})
	if err != nil {
		return err
	}
	defer func() {
		fmt.Fprintln(d.out, "Stopping the cluster.")
		err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx), d.dir))
	}()
	if err := awaitReady(ctx, d.state, d.dir, time.Minute); err != nil {
		return err
	}
	trailer, err := d.export(ctx)
	if err != nil {
		return err
	}
	d.showSwitch()
	return d.verify(ctx, trailer)
}

func (d *demo) export(ctx context.Context) (result.Trailer, error) {
	const day = 24 * time.Hour
	yesterday := time.Now().UTC().Truncate(day).Add(-day)
	d.query = fetch.Query{
		Match: []string{demoMatch}, Start: yesterday.UnixMilli(), End: yesterday.Add(day).UnixMilli() - 1,
	}
	client, err := fetch.New(fetch.Config{Servers: []string{d.state.URL}, Notify: d.meter.notify})
	if err != nil {
		return result.Trailer{}, err
	}
	defer client.Close()

	fmt.Fprintf(d.out, "2. Exporting %s for %s, and killing a leaf a third of the way in.\n",
		demoMatch, yesterday.Format(time.DateOnly))
	watching, stopWatching := context.WithCancel(ctx)
	var killErr error
	var killer sync.WaitGroup
	killer.Go(func() { killErr = d.killMidway(watching) })
	trailer, err := d.meter.run(ctx, export.Job{Client: client, Query: d.query, Format: "none"})
	took := time.Since(d.meter.began)
	stopWatching()
	killer.Wait()
	if err != nil {
		return trailer, err
	}
	fmt.Fprintf(d.out, "   %s series and %s samples came in %v. The longest pause was %v.\n",
		humanize.Comma(trailer.Series), humanize.Comma(trailer.Samples),
		took.Round(10*time.Millisecond), d.meter.longestPause.Round(time.Millisecond))
	return trailer, killErr
}

func (d *demo) killMidway(ctx context.Context) error {
	for {
		d.meter.mu.Lock()
		done := d.meter.progress.Series
		d.meter.mu.Unlock()
		if done >= d.series/3 {
			d.meter.notify(fmt.Sprintf("sending SIGKILL to %s, after %s series", demoVictim, humanize.Comma(done)))
			return cluster.Signal(d.dir, demoVictim, syscall.SIGKILL)
		}
		select {
		case <-ctx.Done():
			return errors.New("the export ended before the leaf could be killed; give more --series")
		case <-time.After(time.Millisecond):
		}
	}
}

// showSwitch prints what the others have logged about the dead leaf. Any may have stood in for its mid, if that was slow.
func (d *demo) showSwitch() {
	fmt.Fprintf(d.out, "3. What the other servers logged about %s:\n", demoVictim)
	for _, node := range d.state.Nodes {
		if node.Role == topology.Storage || node.Name == demoVictim {
			continue
		}
		log, _ := os.ReadFile(node.Log) // the verdict doesn't rest on it
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, demoVictim) {
				fmt.Fprint(d.out, "   ", line)
			}
		}
	}
}

func (d *demo) verify(ctx context.Context, got result.Trailer) error {
	fmt.Fprintln(d.out, "4. Computing the same export in one process, without the tree.")
	totals, err := reference.Totals(ctx, d.spec.Synthetic, d.query.Match, d.query.Start, d.query.End)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "   cluster:   %s   reference: %s", got.Line(), result.Trailer{Totals: totals}.Line())
	if got.Partial() || got.Totals != totals {
		return errors.New("the export differs from the reference")
	}
	fmt.Fprintln(d.out, "   They are equal: no gap and no duplicate.")
	return nil
}
