package transport

import (
	"context"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestASmallGrantBringsNewsOfWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, child, _, _ := valvedPair(t, false)
		child.Foreground().Note()
		child.HandleStreams(func(ctx context.Context, out *Outbound, _ []byte) error {
			frame := flow.NewBuffer(1)
			frame.Bytes = append(frame.Bytes, 0)
			out.Credit().Spend(frame)
			out.Send(frame, 0)
			<-ctx.Done()
			return nil
		})
		grant := flow.Grant{Bytes: 4 << 10, Frame: 4 << 10}
		in := parent.Open(child.cfg.Self, nil, grant)
		defer in.Close()
		synctest.Wait()
		frame, ok, err := in.Poll()
		if !ok {
			t.Fatalf("the stream has no frame: %v", err)
		}
		frame.Release()
		in.Grant(grant)
		if synctest.Wait(); parent.Foreground().Left() == 0 {
			t.Error("the parent never heard of the writes")
		}
	})
}
