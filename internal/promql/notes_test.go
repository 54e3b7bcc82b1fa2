package promql

import (
	"fmt"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestPlansThatShareAResultListEachNoteOnce(t *testing.T) {
	const query = "sum(rate(kw[10m])) + quantile(2, kw)"
	compile := func() *Plan {
		plan, err := Compile(stream.Query{PromQL: query}, selector.Unlimited())
		if err != nil {
			t.Fatal(err)
		}
		return plan
	}
	warnings, infos := compile().Notes().AsStrings(query, 0, 0)
	if len(infos) != 1 {
		t.Fatalf("alone, the query has the remarks %q", infos)
	}
	want, shared := fmt.Sprint(warnings, infos), compile()
	var members sync.WaitGroup
	for range 20 {
		own := compile()
		members.Go(func() {
			own.TakeNotesOf(shared, query)
			if got := fmt.Sprint(own.Notes().AsStrings(query, 0, 0)); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
	members.Wait()
}
