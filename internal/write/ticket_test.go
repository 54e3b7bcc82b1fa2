package write

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

func (f *fakeCluster) replacing(all []Series) Edit {
	return Edit{
		Scope: ScopeOf(sliceSource(all).Read, func(int64) error { return nil }),
		Run:   func(ctx context.Context) error { _, err := f.Replace(ctx, all); return err },
	}
}

// offer returns a new ticket, or none if the edit has taken effect.
func (f *fakeCluster) offer(e Edit, ticket string) string {
	err := f.WithTicket(f.t.Context(), ticket, e)
	if refusal, ok := errors.AsType[*TicketError](err); ok {
		return refusal.Ticket
	} else if err != nil {
		f.t.Errorf("neither an effect nor a ticket: %v", err)
	}
	return ""
}

func TestATicketLastsForASlowUpload(t *testing.T) {
	const upload = 23 * time.Second
	for bytes, seen := range map[int]time.Duration{1500 << 10: 0, 10 << 10: upload} { // a proxy has buffered the first
		withCluster(t, 1, func(f *fakeCluster) {
			e := f.replacing(scrape(0, 1, 1, 1))
			e.BodyBytes, e.Upload = bytes, seen
			ticket := f.offer(e, "")
			if time.Sleep(upload); f.offer(e, ticket) != "" {
				t.Errorf("%d bytes are refused", bytes)
			}
		})
	}
}

// Sixteen requests of an import share 1 Mbit/s, behind a proxy that buffers them.
func TestATicketOfANamedAttemptLastsForAnUploadOnASharedLink(t *testing.T) {
	for _, bytes := range []int{70 << 10, 212 << 10, 1 << 20} {
		withCluster(t, 1, func(f *fakeCluster) {
			ctx, e := WithAttempt(f.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch}), f.replacing(scrape(0, 1, 1, 1))
			e.BodyBytes = bytes
			refusal, ok := errors.AsType[*TicketError](f.WithTicket(ctx, "new", e))
			if !ok {
				t.Fatal("its first request gets no ticket")
			}
			time.Sleep(time.Duration(16*bytes) * time.Second / 125_000)
			if err := f.WithTicket(ctx, refusal.Ticket, e); err != nil {
				t.Errorf("%d bytes get %v", bytes, err)
			}
		})
	}
}

func TestATicketOfANamedAttemptWorksOnce(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		ctx, e := WithAttempt(f.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch}), f.replacing(scrape(0, 1, 1, 1))
		refusal, ok := errors.AsType[*TicketError](f.WithTicket(ctx, "new", e))
		if !ok || f.shards[0].entries > 0 {
			t.Fatalf("its first request gets no ticket, and has made %d entries", f.shards[0].entries)
		}
		if first, second := f.WithTicket(ctx, refusal.Ticket, e), f.WithTicket(ctx, refusal.Ticket, e); first != nil || second == nil {
			t.Errorf("with the ticket it gets %v, and then %v", first, second)
		}
	})
}

// Such a leader knows no intents, and one may take the lead at any time during an upgrade.
func TestEditsGoOnBesideALeaderOfTheLastRelease(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		e := f.replacing(scrape(0, 1, 1, 1))
		ticket := f.offer(e, "")
		f.change(0, func(s *fakeShard) { s.knowsNoIntents = true })
		if ticket = f.offer(e, ticket); ticket == "" {
			t.Fatal("a ticket counts although nobody has its intent")
		}
		if ticket, err := f.offer(e, ticket), e.Run(f.t.Context()); ticket != "" || err != nil || f.shards[0].entries != 2 {
			t.Errorf("two edits make %d entries, the ticket %q and the error %v", f.shards[0].entries, ticket, err)
		}
	})
}

func TestAnEditDoesNotBeginAfterItsTicketsTime(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 1, 1))
		ticket, _ := f.deleteWith("", nil)
		time.Sleep(ticketLifetime - time.Second)
		f.requireDeletionRefused(ticket, func() { time.Sleep(2 * time.Second) })
	})
}

func TestOfTicketedEditsOfTheSameSamplesOneIsSavedWhole(t *testing.T) {
	withCluster(t, 4, func(f *fakeCluster) {
		var edits sync.WaitGroup
		tickets, parts := map[*Edit]string{}, []Series{one(f.keyIn(0), 1, 1), one(f.keyIn(1), 1, 1)}
		for first := range parts { // each reaches another shard first
			e := f.replacing(parts)
			e.Run = func(ctx context.Context) error {
				return errors.Join(f.replacing(parts[first:][:1]).Run(ctx), f.replacing(parts[1-first:][:1]).Run(ctx))
			}
			tickets[&e] = f.offer(e, "")
		}
		for e, ticket := range tickets {
			edits.Go(func() { f.offer(*e, ticket) })
		}
		if edits.Wait(); f.shards[0].entries != 1 || f.shards[1].entries != 1 {
			t.Errorf("the shards have %d and %d entries", f.shards[0].entries, f.shards[1].entries)
		}
	})
}

func TestALargeScopeKeepsEveryKeyIfThereIsMemory(t *testing.T) {
	all := sliceSource(scrape(0, 5000, 1, 1))
	var keys []series.Key
	for _, part := range questionsAbout(ScopeOf(all.Read, func(int64) error { return nil })) {
		if keys = append(keys, part.Keys...); len(part.Selectors) > 0 || len(part.Keys)*len(keyOf(0)) > questionBytes {
			t.Errorf("a question has %d keys and the selectors %v", len(part.Keys), part.Selectors)
		}
	}
	if len(keys) != len(all) {
		t.Errorf("the questions have %d keys", len(keys))
	}
	if scope := ScopeOf(all.Read, func(int64) error { return errors.New("full") }); scope.Keys != nil || len(scope.Selectors) != 1 {
		t.Errorf("without memory it has %d keys and the selectors %v", len(scope.Keys), scope.Selectors)
	}
}

func TestAServerNamesTheShardsThatMayStillGetItsCalls(t *testing.T) {
	withCluster(t, 3, func(f *fakeCluster) {
		f.mustSave(one(f.keyIn(0), 1, 1), one(f.keyIn(1), 1, 1))
		for _, shard := range []int{1, 2} {
			f.change(shard, func(s *fakeShard) { s.frozen = [...]bool{true, true, true} })
		}
		if shards, err := f.Undecided(f.t.Context(), f.grown.Tier(1)[0]); err != nil || len(shards) != 1 || shards[0] != 1 {
			t.Errorf("it names %v: %v", shards, err)
		}
	})
}

// One at a time, they would outlast their tickets.
func TestTicketedEditsOfOtherSeriesRunSideBySide(t *testing.T) {
	withCluster(t, 4, func(f *fakeCluster) {
		wire.HandleJSON(f, wire.EditedSince, func(*topology.Node, wire.EditedRequest) (bool, error) { return false, nil })
		var clients sync.WaitGroup
		for client := range 20 {
			e := f.replacing(scrape(20*client, 20, 1, 1))
			e.Run = func(context.Context) error { time.Sleep(time.Second); return nil }
			clients.Go(func() {
				if f.offer(e, f.offer(e, "")) != "" {
					t.Errorf("client %d is refused twice", client)
				}
			})
		}
		clients.Wait()
	})
}

func TestTicketedEditsRunAloneOnReplicasThatCannotTellThemApart(t *testing.T) {
	withCluster(t, 4, func(f *fakeCluster) {
		var clients sync.WaitGroup
		began := time.Now()
		for client := range 2 {
			e := f.replacing(scrape(20*client, 20, 1, 1))
			e.Run = func(context.Context) error { time.Sleep(time.Second); return nil }
			clients.Go(func() { f.offer(e, f.offer(e, "")) })
		}
		if clients.Wait(); time.Since(began) < 2*time.Second {
			t.Error("they run side by side")
		}
	})
}

func TestLeasesOfTheSameSamplesAreGrantedInOrder(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		var clients sync.WaitGroup
		var turn atomic.Int64
		for client := range int64(20) {
			clients.Go(func() {
				hasRun, _ := f.underLease(f.t.Context(), f.replacing(scrape(0, 1, 1, 1)).Scope, time.Now().Add(ticketLifetime), func() error {
					if got := turn.Add(1) - 1; got != client {
						t.Errorf("client %d has turn %d", client, got)
					}
					time.Sleep(300 * time.Millisecond)
					return nil
				})
				if !hasRun {
					t.Errorf("client %d has no turn", client)
				}
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
	})
}

func TestALeaseWaitsOnlyForThoseThatItMayMeet(t *testing.T) {
	named := func(name string) []selector.Selector { return []selector.Selector{{{Name: "__name__", Value: name}}} }
	key, volts, amps := wire.Scope{Keys: []series.Key{keyOf(0)}}, wire.Scope{Selectors: named("volts")}, wire.Scope{Selectors: named("amps")}
	for i, c := range []struct {
		first, second wire.Scope
		waits         bool
	}{
		{key, key, true},
		{key, volts, true},
		{volts, key, true},
		{volts, volts, true},
		{wire.Scope{}, key, true},
		{key, amps, false},
		{volts, amps, false},
		{key, wire.Scope{Keys: key.Keys, Start: 1, End: 1}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var line leaseLine
			line.join(wire.LeaseRequest{Holder: 1, For: leaseTime / 2, Scope: c.first})
			second := wire.LeaseRequest{Holder: 2, For: leaseTime, Scope: c.second}
			atOnce, _ := line.answer(nil, second)
			time.Sleep(leaseTime / 2)
			if later, _ := line.answer(nil, second); atOnce == c.waits || !later {
				t.Errorf("case %d is granted at once: %t, and after the first has expired: %t", i, atOnce, later)
			}
		})
	}
}

func TestAReplacementWhoseClientHasGivenUpChangesNothing(t *testing.T) {
	for _, answer := range []error{nil, errors.New("the client is gone")} {
		withCluster(t, 1, func(f *fakeCluster) {
			ctx := WithAttempt(f.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch})
			_, err := f.Replace(WithClientCheck(ctx, func(context.Context) error { return answer }), scrape(0, 1, 1, 1))
			if isSaved := f.shards[0].entries > 0; !errors.Is(err, answer) || isSaved != (answer == nil) {
				t.Errorf("after the check's answer %v, the replacement gets %v, and is saved: %t", answer, err, isSaved)
			}
		})
	}
}
