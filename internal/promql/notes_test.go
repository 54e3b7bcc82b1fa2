package promql

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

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

func TestNotesThatQuoteLongLabelsAreShortened(t *testing.T) {
	var plan Plan
	var at posrange.PositionRange
	long := strings.Repeat("ø<", 10_000)
	plan.note(annotations.NewPossibleNonCounterInfo(long, at))
	for i := range 2 * maxNotes {
		plan.note(annotations.NewBadBucketLabelWarning("h_bucket", fmt.Sprint(i, long), at))
	}
	warnings, infos := plan.Notes().AsStrings("h_bucket", 0, 0)
	if len(warnings) != maxNotes-1 || len(infos) != 1 {
		t.Fatalf("there are %d warnings and %d remarks", len(warnings), len(infos))
	}
	if all := strings.Join(warnings, "") + infos[0]; len(all) > MaxNotesBytes || !utf8.ValidString(all) {
		t.Fatalf("the notes take %d bytes, or have half a character: %.500q", len(all), all)
	}
	if !strings.Contains(warnings[0], "malformed value") || !strings.Contains(warnings[0], `"h_bucket"`) {
		t.Errorf("%q does not say what is wrong, and where", warnings[0])
	}
}
