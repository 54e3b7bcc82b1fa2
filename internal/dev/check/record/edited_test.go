package record_test

import (
	"log/slog"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestEditsAreJudged(t *testing.T) {
	const none = record.Absent
	deletion := func(e *record.Edited) { e.Edit(0, 1, none) }
	replacement := func(e *record.Edited) { e.Edit(0, 1, 2) }
	rewrite := func(e *record.Edited) { deletion(e); e.Write(0, 2, 3, 1) }
	refusal := func(e *record.Edited) { deletion(e); e.Write(0, 1, 3, 0) }
	for name, test := range map[string]struct {
		then   func(*record.Edited) // after 1 was saved in both slots
		shown  [2]float64
		broken record.Promise
	}{
		"deleted":                    {deletion, [2]float64{none, 1}, ""},
		"revived":                    {deletion, [2]float64{1, 1}, record.Revised},
		"too much deleted":           {deletion, [2]float64{none, none}, record.Revised},
		"replaced":                   {replacement, [2]float64{2, 1}, ""},
		"the old value":              {replacement, [2]float64{1, 1}, record.Revised},
		"in doubt, without effect":   {func(e *record.Edited) { e.Doubt(0, 2, none) }, [2]float64{1, 1}, ""},
		"in doubt, and late":         {func(e *record.Edited) { e.Doubt(0, 1, 3); deletion(e) }, [2]float64{3, 1}, ""},
		"withdrawn too late":         {func(e *record.Edited) { e.Withdraw(0, 1, 3) }, [2]float64{3, 1}, ""},
		"withdrawn, and late":        {func(e *record.Edited) { e.Withdraw(0, 1, 3); deletion(e) }, [2]float64{3, 1}, record.Revised},
		"written again":              {rewrite, [2]float64{3, 1}, ""},
		"written again, and lost":    {rewrite, [2]float64{none, 1}, record.Revised},
		"refused after a deletion":   {refusal, [2]float64{none, 1}, record.Rewritable},
		"a plain write has replaced": {func(e *record.Edited) { e.Write(0, 1, 3, 1) }, [2]float64{3, 1}, record.Rewritable},
	} {
		tally := record.NewTally(slog.New(slog.DiscardHandler))
		e := record.NewEdited(tally, nil, []int64{0, 1})
		e.Write(0, 2, 1, 2)
		test.then(e)
		var shown []wire.Sample
		for time, value := range test.shown {
			if value != none {
				shown = append(shown, wire.Sample{Time: int64(time), Bits: math.Float64bits(value)})
			}
		}
		e.Judge(name, shown)
		for _, p := range []record.Promise{record.Rewritable, record.Revised} {
			broken := tally.Verdict(p).Violations > 0
			if broken && test.broken == "" || !broken && p == test.broken {
				t.Errorf("%s: %q is broken: %t", name, p, broken)
			}
		}
	}
}

func TestListsOfEditedSeriesAreJudged(t *testing.T) {
	for name, test := range map[string]struct {
		first, end        int // slot 0 has a sample, slot 1 may have one, and slot 2 has none
		isListed, isWrong bool
	}{
		"saved":                   {0, 3, true, false},
		"saved, and left out":     {0, 3, false, true},
		"in doubt":                {1, 3, true, false},
		"in doubt, and left out":  {1, 3, false, false},
		"deleted":                 {2, 3, false, false},
		"deleted, and remembered": {2, 3, true, true},
		"between two samples":     {1, 1, true, true},
	} {
		tally := record.NewTally(slog.New(slog.DiscardHandler))
		e := record.NewEdited(tally, nil, []int64{0, 10, 20})
		e.Write(0, 3, 1, 3)
		e.Doubt(1, 2, record.Absent)
		e.Edit(2, 3, record.Absent)
		e.JudgeListed(name, test.first, test.end, test.isListed)
		if v := tally.Verdict(record.Revised); (v.Violations > 0) != test.isWrong {
			t.Errorf("%s: the verdict is %+v", name, v)
		}
	}
}
