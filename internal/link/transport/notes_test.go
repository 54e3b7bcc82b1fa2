package transport

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestASparseSeriesIsReportedWithTheNextFrame(t *testing.T) {
	root, storage := pair(t)
	storage.HandleStreams(func(ctx context.Context, out *Outbound, _ []byte) error {
		for i := range 3 {
			if i > 0 {
				out.Sparse(15 * time.Minute)
			}
			frame := flow.NewBuffer(1024)
			frame.Bytes = frame.Bytes[:1]
			out.Credit().Spend(frame)
			out.Send(frame, 0)
		}
		<-ctx.Done() // so no end message tells
		return nil
	})
	in := root.Open(storage.cfg.Self, nil, flow.Grant{Bytes: 3 * 1024, Frame: 1024})
	defer in.Close()
	for want := []time.Duration{0, 15 * time.Minute, 0}; len(want) > 0; {
		switch _, ok, err := in.Poll(); {
		case err != nil:
			t.Fatal(err)
		case ok:
			if got := in.TakeNotes().Sparse; got != want[0] {
				t.Fatalf("got %v; want %v", got, want)
			}
			want = want[1:]
		default:
			<-in.Ready()
		}
	}
}
