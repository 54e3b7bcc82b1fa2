package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/write"
)

type change func(ctx context.Context, w *write.Coordinator, name string, n int) error

var changes = map[string]change{
	"writes": func(ctx context.Context, w *write.Coordinator, name string, n int) error {
		_, err := w.Write(ctx, []write.Series{point{name, daysAgo(0) + int64(n)}.with(1)})
		return err
	},
	"replacements": func(ctx context.Context, w *write.Coordinator, name string, n int) error {
		_, err := w.Replace(ctx, []write.Series{point{name, daysAgo(0)}.with(float64(n))})
		return err
	},
	"deletions": func(ctx context.Context, w *write.Coordinator, name string, n int) error {
		return w.Delete(ctx, deletion(name, int64(n), int64(n)))
	},
}

func TestADistantServerGoesOnBesideSustainedEdits(t *testing.T) {
	long.Only(t)
	const distance, count = 12 * time.Millisecond, 5
	for _, near := range []string{"replacements", "deletions"} {
		for far, change := range changes {
			t.Run(fmt.Sprint(far, " beside ", near), func(t *testing.T) {
				inShard(t, options{seed: 1, syncTime: 2 * time.Millisecond}, func(s *shard) {
					s.setDistance(s.topology.Tier(1)[1], distance)
					var edits atomic.Int64
					var finished atomic.Bool
					var editor sync.WaitGroup
					editor.Go(func() {
						for !finished.Load() && !s.t.Failed() {
							if err := changes[near](s.t.Context(), s.writers[0], "near", int(edits.Add(1))); err != nil {
								s.t.Errorf("broken promise: the near server's edit: %v", err)
							}
						}
					})
					for n := range count {
						began := time.Now()
						err := change(s.t.Context(), s.writers[1], "far", n)
						if took := time.Since(began); err != nil || took > 20*distance {
							s.t.Errorf("broken promise: the distant server's change %d took %v: %v", n, took, err)
							break
						}
					}
					finished.Store(true)
					editor.Wait()
					if edits.Load() < 2*count {
						s.t.Errorf("only %d edits came between", edits.Load())
					}
				})
			})
		}
	}
}
