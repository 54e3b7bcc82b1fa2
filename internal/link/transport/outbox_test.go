package transport

import (
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestLastFramesWaitForTheirEndsOnlyWhileTheyFitABatch(t *testing.T) {
	topo := small()
	l := newLink(newTestNetwork(t, topo, "storage-0-a"), topo.Nodes[0], "", func() {}) // which nothing drains
	unpaid := 0
	for id := range uint64(100) {
		out, frame := &Outbound{link: l, id: id, credit: flow.NewCredit(flow.Grant{})}, flow.NewBuffer(smallPayload)
		out.ExpectEnd()
		out.credit.Spend(frame)
		out.Send(frame, 0)
		_, queued := out.credit.State()
		if unpaid += smallPayload - queued; id == 0 && (queued > 0 || len(l.outbox.wakeFirst) > 0) {
			t.Error("the first frame does not wait for its end")
		}
		out.end(nil)
	}
	if unpaid > batchBytes {
		t.Errorf("nothing pays for %d bytes on a blocked link", unpaid)
	}
}
