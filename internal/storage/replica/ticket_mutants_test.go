package replica

import "testing"

// TestTicketsCatchMutants takes out each rule that stops a late edit.
func TestTicketsCatchMutants(t *testing.T) {
	const same, byLabels = "TestATicketEndsWithAnEditOfTheSameSamples", "TestATicketEndsWithADeletionByOtherLabelsOnlyIfASeriesHasBoth"
	const once, recent = "TestATicketWorksOnceAndBriefly", "../store/edits_recent.go"
	catchMutants(t, map[string][]string{
		"a ticket is checked only on arrival": {same, "../../write/stale.go", "r.permit != nil && !r.isOver()", "false"},
		"a store forgets replacements":        {"TestAReplicaTellsOfReplacementsSinceATicket", "../store/write.go", "w.store.recentEdits.add(w.edit)", ""},
		"deletions meet only by their text":   {byLabels, recent, "return set.meetsFilter(t.Filter)", "return false, nil"},
		"a swept table is believed":           {byLabels, recent, ", e.generation != set.view.Generation():", ":"},
		"a forgotten edit counts as none":     {"TestATicketEndsWhenLaterEditsAreForgotten", recent, "r.after <= index", "true"},
		"a ticket never expires":              {once, "../../write/ticket_book.go", " && time.Now().Before(t.expires)", ""},
	})
}

// TestIntentsCatchMutants takes out each rule that keeps an edit from changing later writes, or the two from starving each other.
func TestIntentsCatchMutants(t *testing.T) {
	const failed, late = "TestAnEditThatHasFailedChangesNoLaterWrite", "TestAnUnansweredEditChangesNothingThatWasConfirmedSinceItsTicket"
	const server, book, screening = "../../write/intent.go", "intent/book.go", "intent/screening.go"
	catchMutants(t, map[string][]string{
		"a call names no intent":           {failed, server, "return c.queue.kind.IsEdit() &&", "return false &&"},
		"a ticket stands for no intent":    {late, "../../write/ticket.go", "ctx = context.WithValue(ctx, declarationsKey{}, grant.Intents)", ""},
		"a write ends no intent":           {late, screening, "s.book.End(in.id)", ""},
		"a write shortens no deletion":     {late, screening, "in.end.Store(in.leastEnd)", ""},
		"a deletion is not made again":     {"TestADeletionSparesAWriteOfItsOwnRound", "round.go", "p.request.Kind == wire.Delete &&", "false &&"},
		"a write that waits is unscreened": {"TestAnEditSparesAWriteThatWaitedInTheLeaderWhenItBegan", "intents.go", "p.showItems(missed)", ""},
		"the shard says what is live":      {"TestALiveSeriesThatLagsBehindItsShardIsDeleted", "intents.go", "min(ofSeries, ofShard)", "max(ofSeries, ofShard)"},
		"an intent outlasts its term":      {late, book, " && in.term == term", ""},
		"a new half needs no intent":       {"TestATicketEndsWithASplit", server, "s.request.declared != nil && !isDeclared", "isDeclared && false"},
		"an attachment is no write":        {"TestALateDeletionSparesADayThatWasRestoredSinceItsTicket", "archive.go", "p.screenAttachment(s, offered)", ""},
		"a live write is deferred":         {"TestALiveSeriesIsDeletedWithoutDelayingItsWrites", screening, "times.Start > in.leastEnd", "false"},
		"the newest sample is in memory":   {"TestAShortenedDeletionMissesNoSampleFromBeforeItsTicket", "../store/screen.go", "version.TimesOf(v.Segments)", "version.NoTimes"},
		"no write is deferred":             {"TestRepeatsStarveNoDeletion", screening, "s.mayDefer && s.book.mayHold()", "false"},
		"writes are deferred for ever":     {"TestUnusedTicketsStarveNoWrite", screening, "now.Sub(b.holdingSince) > maxHold", "false"},
		"a series has no times of its own": {"TestReplacementsOfOtherTimesOfASeriesEndNoTicket", server, "scope.TimesOf(i)", "scope.Start, scope.End+0*int64(i)"},
	})
}
