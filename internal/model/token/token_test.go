package token

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func TestCopiesAgreeInAnyOrderAndKeepARevocation(t *testing.T) {
	revoked, raised := Token{Hash: "a", Revoked: time.Unix(1, 0)}, Token{Hash: "b", Revision: 2, Limits: Limits{MaxExports: 1}}
	records := Set{{Hash: "a"}, revoked, {Hash: "a", Revision: 5}, {Hash: "b", Limits: Limits{MaxExports: 9}}, {Hash: "b", Revision: 2}, raised}
	for range 100 {
		r := NewRegistry()
		for _, i := range rand.Perm(len(records)) {
			r.Unite(records[i : i+1])
		}
		if got, digest := r.Known(); digest != (Set{revoked, raised}).Digest() {
			t.Fatalf("got %v", got)
		}
	}
}

func TestANameIsFreeOnlyOnceItIsRevoked(t *testing.T) {
	set := Set{{Name: "old", Hash: "a", Revoked: time.Unix(1, 0)}, {Name: "used", Hash: "b"}}
	for _, c := range []struct {
		name   string
		hash   Hash
		length int // or 0, for a refusal
	}{{"old", "c", 3}, {"used", "b", 2}, {"used", "c", 0}, {"old", "a", 0}, {"other", "b", 0}} {
		if got, err := set.Add(Token{Name: c.name, Hash: c.hash}); (err != nil) != (c.length == 0) || err == nil && len(got) != c.length {
			t.Errorf("%v: got %v, %v", c, got, err)
		}
	}
}

func TestBadTokensAreRefused(t *testing.T) {
	secret := NewSecret()
	for i, spoil := range []func(*Token){
		func(*Token) {},
		func(t *Token) { t.Name = "" },
		func(t *Token) { t.Name = "grants:admin" },
		func(t *Token) { t.Name = secret },
		func(t *Token) { t.Rights = nil },
		func(t *Token) { t.Rights = Rights{Read, "delete"} },
		func(t *Token) { t.MaxNewSeries = -1 },
		func(t *Token) { t.Hash = Hash(secret) },
	} {
		token := Token{Name: "ada@planning", Hash: HashOf(secret), Rights: Rights{Read}}
		spoil(&token)
		if err := token.Validate(); (err == nil) != (i == 0) || err != nil && strings.Contains(err.Error(), secret) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestNoHourHasMoreNewSeriesThanTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 20
		quota := newAccount(Token{Limits: Limits{MaxNewSeries: limit}}).Series()
		var begun []time.Time
		for range 5000 {
			time.Sleep(rand.N(time.Second << rand.N(9)))
			if rand.N(500) == 0 {
				time.Sleep(rand.N(3 * time.Hour))
			}
			_, ok := quota.Take()
			age := 24 * time.Hour
			if len(begun) >= limit {
				age = time.Since(begun[len(begun)-limit])
			}
			if ok && age < time.Hour || !ok && age > time.Hour+time.Minute {
				t.Fatalf("allowed = %v, with %d series in the last %v", ok, limit, age)
			}
			if ok {
				begun = append(begun, time.Now())
			}
		}
	})
}

func TestAJobsQueriesShareAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota := newAccount(Token{Hash: "a", Limits: Limits{MaxExports: 1}}).Queries()
		first, second := quota.TryEnter("night", Part{}), quota.TryEnter("night", Part{})
		first()
		if _, err := quota.Enter(t.Context(), "", Part{}); !fault.Is(err, fault.MemoryBudget) {
			t.Fatalf("beside the job: %v", err)
		}
		time.AfterFunc(placeWait/2+time.Millisecond, func() {
			if second(); quota.TryEnter("", Part{}) != nil {
				t.Error("a new query has passed the one that waits")
			}
		})
		if _, err := quota.Enter(t.Context(), "", Part{}); err != nil || quota.TryEnter("", Part{}) != nil {
			t.Errorf("after the job, two queries run or none: %v", err)
		}
	})
}

func TestARevocationEndsReads(t *testing.T) {
	r := NewRegistry()
	r.Unite(Set{{Hash: "a"}})
	ctx, stop := r.Account("a").UntilRevoked(t.Context())
	defer stop()
	r.Unite(Set{{Hash: "a", Revoked: time.Now()}})
	if <-ctx.Done(); !fault.Is(context.Cause(ctx), fault.Unauthorized) {
		t.Errorf("got %v", context.Cause(ctx))
	}
}
