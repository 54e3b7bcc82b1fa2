// Package memory_test puts loads that have crashed other systems on real processes,
// each capped at 64 MiB. Even the small sizes are more than a node could hold whole.
//
// At full size: go test ./internal/dev/e2e/memory -v -full -parallel 2 -timeout 30m
package memory_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

var full = flag.Bool("full", false, "use 20 million samples, 2 million series, a 1 GB result and a stall of 30 s")

func TestMain(m *testing.M) { e2e.Main(m) }

func sized(small, large int) int {
	if *full {
		return large
	}
	return small
}

const generated = `{source="synthetic"}`

// A load writes what it needs under a name of its own, and checks every answer.
type load func(ctx context.Context, r *rig) error

func loads() map[string]load {
	return map[string]load{
		"one long series":   oneLongSeries,
		"many short series": manyShortSeries,
		"a stalled reader":  stalledReader,
		"large label sets":  largeLabelSets,
		"broad expressions": broadExpressions,
		"a flood of writes": floodOfWrites,
	}
}

func TestEachLoadAlone(t *testing.T) {
	for name, load := range loads() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.run(name, load)
			r.report("to the end")
			r.RequireAlive()
			r.AwaitIdle()
		})
	}
}

func TestAllLoadsTogether(t *testing.T) {
	r := newRig(t)
	r.shared = true
	if err := smallWrite(t.Context(), r); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	for name, load := range loads() {
		running.Go(func() { r.run(name, load) })
	}
	var beside sync.WaitGroup
	ended := make(chan struct{})
	for name, small := range map[string]load{"small writes": smallWrite, "small queries": smallQuery} {
		beside.Go(func() { r.run(name, repeated(name, small, ended)) })
	}
	running.Wait()
	close(ended)
	beside.Wait()
	r.report("all together")
	r.RequireAlive()
	r.AwaitIdle()
}

var dashboard = family{name: "dashboard", series: 10, samples: 60}

func smallWrite(ctx context.Context, r *rig) error {
	return r.write(ctx, dashboard, writeproto.FullBytes, 1)
}

func smallQuery(ctx context.Context, r *rig) error {
	_, err := r.export(ctx, dashboard.name, dashboard.trailer(nil))
	return err
}

// repeated runs a load five times a second, until ended is closed, and logs how long it took to its end.
func repeated(name string, once load, ended <-chan struct{}) load {
	return func(ctx context.Context, r *rig) error {
		for whole := new(waits); ; {
			began := time.Now()
			if err := once(ctx, r); err != nil {
				return err
			}
			whole.add(time.Since(began), 0)
			select {
			case <-ended:
				r.t.Logf("%s, each to its end: %s", name, whole.quantiles())
				return nil
			case <-time.After(200 * time.Millisecond):
			}
		}
	}
}

// roundTrip writes f and exports it.
func roundTrip(ctx context.Context, r *rig, f family) error {
	want := f.trailer(nil)
	if err := r.write(ctx, f, writeproto.FullBytes, 4); err != nil {
		return err
	}
	if !r.shared {
		r.report("writing " + f.name)
	}
	began := time.Now()
	firstByte, err := r.export(ctx, f.name, want)
	if r.t.Logf("%+v: first byte after %v, both formats after %v", f, firstByte, time.Since(began)); !r.shared {
		r.report("exporting " + f.name)
	}
	return err
}

func oneLongSeries(ctx context.Context, r *rig) error {
	return roundTrip(ctx, r, family{name: "long", series: 1, samples: sized(5_000_000, 20_000_000)})
}

func manyShortSeries(ctx context.Context, r *rig) error {
	most := sized(250_000, 2_000_000)
	return errors.Join(
		roundTrip(ctx, r, family{name: "some", series: most / 10, samples: 1, padding: 270}),
		roundTrip(ctx, r, family{name: "tenfold", series: most, samples: 1, padding: 270}))
}

func largeLabelSets(ctx context.Context, r *rig) error {
	return roundTrip(ctx, r, family{name: "wide", series: sized(4500, 20_000), samples: 10, padding: 16 << 10})
}

func stalledReader(ctx context.Context, r *rig) error {
	body, err := r.open(ctx, "native", generated)
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.CopyN(io.Discard, body, 1e6); err != nil {
		return err
	}
	half := time.Duration(sized(3, 15)) * time.Second
	time.Sleep(half)
	if r.shared {
		time.Sleep(half)
		return readToTrailer(body, r.generated)
	}
	r.AwaitIdle("mid-0", "leaf-0", "leaf-1") // the query is parked
	first := r.report("the first half of the stall")
	time.Sleep(half)
	for role, peak := range r.report("the second half") {
		const idleGrowth = 2 << 20 // garbage of heartbeats and probes
		if peak.Held() > first[role].Held()+idleGrowth {
			r.t.Errorf("the memory of a %s grew from %+v to %+v", role, first[role], peak)
		}
	}
	// On a machine that other tests share, a node may really be slow.
	if status := r.Sluice("status").Succeeded().Stdout; *full && !strings.Contains(status, "Suspects: none") {
		r.t.Errorf("a healthy node was blamed:\n%s", status)
	}
	return readToTrailer(body, r.generated)
}

// broadExpressions has expressions that no index narrows, and some as large as the limits allow.
func broadExpressions(ctx context.Context, r *rig) error {
	f := family{name: "searched", series: sized(20_000, 500_000), samples: 1, padding: 100}
	if err := r.write(ctx, f, writeproto.FullBytes, 4); err != nil {
		return err
	}
	var list []string
	for n := range 5000 {
		list = append(list, id(3*n))
	}
	for _, pattern := range []string{
		".+", ".*7.*", ".*nothing.*", "(.*[13579]){3}.*", `(?i)\pN+[\pL0-4]`, `[\pL0-7]{1,40}`, "([0-4]?[0-8]?){100}", strings.Join(list, "|"), strings.Join(list[:300], ".?|"),
	} {
		want := f.trailer(regexp.MustCompile("^(?:" + pattern + ")$").MatchString)
		if _, err := r.export(ctx, `{__name__=~".*earch.*",padding!~".*[g-z].*",id=~`+strconv.Quote(pattern)+"}", want); err != nil {
			return err
		}
	}
	// A short expression may compile to megabytes. Many at once must wait their turn.
	const costly = `[\pL0]{0,50}`
	want, crowd := f.trailer(regexp.MustCompile("^"+costly+"$").MatchString), *r
	crowd.shared = true
	var group errgroup.Group
	for range 40 {
		group.Go(func() error {
			_, err := crowd.export(ctx, f.name+"{id=~`"+costly+"`}", want)
			return err
		})
	}
	return group.Wait()
}

// floodOfWrites sends bodies near the size limit, more at once than the root's whole memory, beside exports.
func floodOfWrites(ctx context.Context, r *rig) error {
	f := family{name: "flood", series: sized(6000, 60_000), samples: 1440}
	written := make(chan struct{})
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(written)
		return r.write(groupCtx, f, 9<<20, 32)
	})
	for range 3 {
		group.Go(func() error {
			for {
				body, err := r.open(groupCtx, "native", generated)
				if err == nil {
					err = readToTrailer(body, r.generated)
				}
				if err != nil {
					return fmt.Errorf("an export beside the writes: %w", err)
				}
				select {
				case <-written:
					return nil
				default:
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := r.export(ctx, f.name, f.trailer(nil))
	return err
}
