package replica

import "testing"

// TestTicketsCatchMutants takes out each rule that stops a late edit.
func TestTicketsCatchMutants(t *testing.T) {
	const same, byLabels = "TestATicketEndsWithAnEditOfTheSameSamples", "TestATicketEndsWithADeletionByOtherLabelsOnlyIfASeriesHasBoth"
	const once, recent = "TestATicketWorksOnceAndBriefly", "../store/edits_recent.go"
	const split = "TestATicketOutlastsASplitButNoEditOfTheNewHalf"
	catchMutants(t, map[string][]string{
		"a ticket is checked only on arrival": {same, "../../write/stale.go", "r.permit != nil && !r.isOver()", "false"},
		"a store forgets replacements":        {same, "../store/write.go", "w.store.recentEdits.add(w.edit)", ""},
		"deletions meet only by their text":   {byLabels, recent, "return set.meetsFilter(t.Filter)", "return false, nil"},
		"a swept table is believed":           {byLabels, recent, ", e.generation != set.view.Generation():", ":"},
		"a forgotten edit counts as none":     {"TestATicketEndsWhenLaterEditsAreForgotten", recent, "r.after <= index", "true"},
		"a new half inherits no edits":        {split, "../../write/permit.go", "p.wasClearAtCut(ctx, origin, question.Cut) && ", ""},
		"a new half hides its edits":          {split, "edited.go", "after = cut", ""},
		"a ticket works twice":                {once, "../../write/ticket_book.go", "b.remove(i)\n", "\n"},
		"a ticket never expires":              {once, "../../write/ticket_book.go", " && time.Now().Before(t.expires)", ""},
	})
}
