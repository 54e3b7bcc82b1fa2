package store

import "testing"

func TestLabelFiltersCatchMutants(t *testing.T) {
	const file, follow = "labelfilter/labelfilter.go", "TestLabelFiltersFollowTheTable"
	requireCaught(t, map[string][]string{
		"the memtable has no filter":    {follow, file, "count > 0 {", "count < 0 {"},
		"a filter lacks the new series": {follow, file, "!found || f.series < p.series", "!found"},
		"halving loses labels": {"TestLabelFiltersKeepToTheirShareOfMemory", "labelfilter/bloom.go",
			" | b[2*i+1][w].Load()", ""},
		"filters take any memory":   {"TestLabelFiltersKeepToTheirShareOfMemory", file, "budgetShare = 20", "budgetShare = 1"},
		"a damaged table is denied": {"TestADamagedTableRulesNothingOut", file, "if f.Damaged.Load() {", "if f == nil {"},
	})
}
