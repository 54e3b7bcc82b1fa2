package token

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestOneJobsNameDoesNotLiftTheLimitOfExports(t *testing.T) {
	const unbounded = "a token with one place runs 10,000 queries"
	knownbug.Expect(t, unbounded, func(t *testing.T) {
		quota := newAccount(Token{Limits: Limits{MaxExports: 1}}).Queries()
		for range 10_000 {
			if quota.TryEnter("night") == nil {
				return
			}
		}
		t.Error(unbounded)
	})
}
