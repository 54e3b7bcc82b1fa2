package query

import (
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/query/admission"
)

func TestIdleStreamsLeaveALeafRoomForOtherQueries(t *testing.T) {
	knownbug.Expect(t, "the idle streams have left no room", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const streams, floor = 12, 1 << 20
			ledger := flow.NewLedger(64 << 20)
			var tables admission.Tables
			// Each stream grows as far as it may, and then does no work, as behind a slow reader.
			for place := range int64(streams) {
				claim, err := tables.Admit(ledger, place+1, 0)
				if err != nil {
					t.Fatal(err)
				}
				run := &streamRun{Engine: &Engine{cfg: Config{Ledger: ledger}}, ctx: t.Context(), req: streamJob{tables: claim}}
				run.out = struct{ feed.Outlet }{} // which is never called
				env := run.newEnv(ledger.Empty(flow.Large), ledger.Empty(flow.Overdraft), 1, 1, 0)
				for bytes := int64(0); bytes < env.TableBytes; {
					if env.Reserve(bytes, true) == nil {
						bytes += operatorFloor
					} else if !env.AwaitTable() {
						break
					}
				}
			}
			if free := ledger.Free(flow.Large); free < floor {
				t.Errorf("the idle streams have left no room: %d bytes are free", free)
			}
		})
	})
}
