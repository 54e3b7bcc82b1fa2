package token

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func TestOneJobsNameDoesNotLiftTheLimitOfExports(t *testing.T) {
	key := func(i int) series.Key { return series.Key{byte(i >> 8), byte(i)} }
	for name, c := range map[string]struct {
		part     func(i int) Part
		perPlace int
	}{
		"whole exports":       {func(int) Part { return Part{} }, 3},
		"ranges that overlap": {func(i int) Part { return Part{After: key(i)} }, 3},
		"ranges that widen":   {func(i int) Part { return Part{After: key(1000 - i), Through: key(1001 + i)} }, 3},
		"ranges side by side": {func(i int) Part { return Part{After: key(i), Through: key(i + 1)} }, 80},
		"days of a shard":     {func(int) Part { return Part{Kind: Light} }, 36},
		"tasks":               {func(int) Part { return Part{Kind: Task} }, 256},
	} {
		quota := newAccount(Token{Hash: "a", Limits: Limits{MaxExports: 2}}).Queries()
		var running []func()
		for i := range 1000 {
			if leave := quota.TryEnter("night", c.part(i)); leave != nil {
				running = append(running, leave)
			}
		}
		for _, leave := range running {
			leave()
		}
		if len(running) != 2*c.perPlace || quota.taken != 0 || len(quota.jobs) != 0 {
			t.Errorf("%s: two places run %d, and %d stay taken", name, len(running), quota.taken)
		}
	}
}

func TestANewLimitCountsTheQueriesThatRun(t *testing.T) {
	account := newAccount(Token{Hash: "a"})
	if quota := account.Queries(); quota != nil {
		quota.TryEnter("", Part{})
	}
	if account.update(Token{Hash: "a", Limits: Limits{MaxExports: 1}}); account.Queries().TryEnter("", Part{}) != nil {
		t.Error("a second query runs")
	}
}
