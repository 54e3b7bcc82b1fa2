package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestATableWaitsOnlyForAnOlderQueryThatWorks(t *testing.T) {
	for isWorking, want := range map[bool]time.Duration{true: turnTime, false: idleTime} {
		synctest.Test(t, func(t *testing.T) {
			var tables Tables
			claim := func(place int64) *TableClaim {
				c, err := tables.Admit(flow.NewLedger(1<<20), place, 0)
				if err != nil {
					t.Fatal(err)
				}
				c.Ask()
				return c
			}
			younger, older, sibling := claim(2), claim(1), claim(1)
			if !older.Ask() || !sibling.Ask() || older.ShouldWait() || younger.Ask() {
				t.Fatal("the turn is not with the streams of the older query")
			}
			sibling.End()
			began := time.Now()
			for younger.ShouldWait() && !younger.Ask() {
				if time.Sleep(time.Second); isWorking {
					older.Worked()
				}
			}
			if waited := time.Since(began); waited != want || !younger.Ask() || older.Ask() || older.ShouldWait() {
				t.Errorf("behind a query that works (%v), the turn has come after %v, or not at all", isWorking, waited)
			}
		})
	}
}
