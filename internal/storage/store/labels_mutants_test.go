package store

import "testing"

// TestListsCatchMutants shows that each limit on what an inventory claims is needed.
func TestListsCatchMutants(t *testing.T) {
	const exact = "TestAListIsRememberedThroughWritesAndStaysExact"
	requireCaught(t, map[string][]string{
		"evidence outlives a deletion": {exact, "scan/labels_pass.go", "known.basis == p.basis", "true"},
		"evidence heeds only the deletions in its range": {"TestEvidenceKnowsOfADeletionOutsideItsRange", "scan/labels_pass.go",
			"version.WholeDays(s.span)", "s.span"},
		"new series are not read":   {exact, "scan/labels_pass.go", "wanted.First > wanted.Last", "true"},
		"a late sample is not seen": {exact, "scan/labels_pass.go", "i == len(p.doubts)", "true"},
		"a cancelled pass has seen all": {"TestACancelledListLeavesNoWrongInventory", "scan/labels_pass.go",
			" && p.scan.filter.IsExact()", ""},
		"a cancelled scan has all matches": {"TestACancelledListLeavesNoWrongInventory", "scan/matches.go", " && r.scan.filter.IsExact()", ""},
		"a sieved scan has all matches": {"TestAListOfFewSeriesAmongManyEndedOnesLeavesNoWrongInventory", "scan/matches.go",
			"	r.scan, r.rows = nil, nil\n	r.Cursor", "	r.Cursor"},
		"a sieved pass has seen all": {"TestAListOfFewSeriesAmongManyEndedOnesLeavesNoWrongInventory", "scan/labels_pass.go",
			" && !p.scan.isSieved", ""},
		"a range may be shorter than a gap": {"TestAListWithinADayReadsChunksOnlyWhereAGapMayCoverItsRange", "piece/evidence.go",
			"r.End-r.Start+1 >=", "r.End-r.Start+2 >="},
	})
}
