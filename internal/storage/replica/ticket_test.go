package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// A ticketedEdit is one that gets a ticket. It may name an attempt too.
type ticketedEdit struct {
	scope               wire.Scope
	run                 func(context.Context, *write.Coordinator) error
	isDeletion, isNamed bool
}

func deleting(d wire.Deletion) ticketedEdit {
	scope := wire.Scope{Selectors: d.Selectors, Start: d.Start, End: d.End}
	return ticketedEdit{scope: scope, isDeletion: true, run: func(ctx context.Context, w *write.Coordinator) error { return w.Delete(ctx, d) }}
}

func replacing(all ...write.Series) ticketedEdit {
	scope := write.ScopeOf(func(add func(series.Key, *chunk.Samples) bool) {
		for _, one := range all {
			add(one.Key, &one.Samples)
		}
	}, func(int64) error { return errors.New("no memory for many keys") })
	return ticketedEdit{scope: scope, run: func(ctx context.Context, w *write.Coordinator) error { _, err := w.Replace(ctx, all); return err }}
}

func editsOf(p point) map[string]ticketedEdit {
	return map[string]ticketedEdit{"deletion": deleting(deletion(p.series, p.time, p.time)), "replacement": replacing(p.with(7))}
}

// offer sends an edit through a server. It returns a new ticket, or none if the edit has taken effect.
func (s *shard) offer(e ticketedEdit, server int, ticket string) string {
	s.t.Helper()
	err := s.deliver(e, server, ticket)
	if refusal, ok := errors.AsType[*write.TicketError](err); ok {
		return refusal.Ticket
	}
	s.must(err)
	return ""
}

func (s *shard) requireLate(e ticketedEdit, ticket string, want bool) {
	s.t.Helper()
	if isRefused := s.offer(e, 1, ticket) != ""; isRefused != want {
		s.t.Errorf("broken promise: the edit is refused: %t", isRefused)
	}
}

func TestATicketEndsWithAnEditOfTheSameSamples(t *testing.T) {
	x, y := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
	for name, other := range map[string]point{"the same": x, "another series": y, "another time": {"x", x.time + 1}} {
		for heldKind, held := range editsOf(x) {
			for kind, between := range editsOf(other) {
				t.Run(fmt.Sprintf("%s after a %s of %s", heldKind, kind, name), func(t *testing.T) {
					inShard(t, options{seed: 1}, func(s *shard) {
						s.save(x.with(1), y.with(1))
						ticket := s.offer(held, 0, "")
						s.must(between.run(s.t.Context(), s.writers[0]))
						s.requireLate(held, ticket, other == x)

						overtaken := ticketedEdit{scope: held.scope, isDeletion: held.isDeletion, run: func(ctx context.Context, w *write.Coordinator) error {
							s.must(between.run(s.t.Context(), s.writers[0])) // when the ticket has been found valid
							return held.run(ctx, w)
						}}
						s.requireLate(overtaken, s.offer(held, 0, ""), other == x)
						began := time.Now()
						if s.must(between.run(s.t.Context(), s.writers[0])); time.Since(began) > turnLasts/2 {
							s.t.Error("broken promise: an edit waits for one that was refused")
						}
					})
				})
			}
		}
	}
}

func TestATicketEndsWithADeletionByOtherLabelsOnlyIfASeriesHasBoth(t *testing.T) {
	for _, name := range []string{"x", "y"} {
		for _, extra := range []int64{0, 1} { // the latter takes the series out of the table
			inShard(t, options{seed: 1}, func(s *shard) {
				end := daysAgo(0) + extra
				for _, at := range []int64{daysAgo(0), daysAgo(0) + 1} {
					labelled := point{name, at}.with(1)
					labelled.Key = series.AppendField(series.AppendField(labelled.Key, "id"), "1")
					s.save(labelled, point{"x", at}.with(1))
				}
				held, byID := deleting(deletion("x", 0, end)), deletion("1", 0, end)
				byID.Selectors[0][0].Name = "id"
				ticket := s.offer(held, 0, "")
				s.must(s.writers[0].Delete(s.t.Context(), byID))
				time.Sleep(time.Second)
				s.requireLate(held, ticket, name == "x" || extra > 0)
			})
		}
	}
}

func TestATicketWorksOnceAndBriefly(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		s.leader()
		edit := deleting(deletion("x", 0, 1))
		edit.run = func(context.Context, *write.Coordinator) error { return nil } // so that no shard can refuse a copy
		ticket := s.offer(edit, 0, "")
		s.requireLate(edit, ticket, false)
		s.requireLate(edit, ticket, true)
		ticket = s.offer(edit, 0, "")
		time.Sleep(9 * time.Second)
		s.requireLate(edit, ticket, true)
	})
}

// The next leader has screened no write for the ticket's intent.
func TestATicketEndsWithItsLeadersTerm(t *testing.T) {
	x := point{"x", daysAgo(0)}
	inShard(t, options{seed: 1}, func(s *shard) {
		s.save(x.with(1))
		held := editsOf(x)["deletion"]
		ticket := s.offer(held, 0, "")
		s.crash(s.leading())
		if ticket = s.offer(held, 1, ticket); ticket == "" {
			s.t.Fatal("broken promise: the ticket has outlasted its leader")
		}
		s.expect(values{x: 1}, s.leading())
		s.requireLate(held, ticket, false)
		s.expect(values{}, s.leading())
	})
}

func TestAFollowerJudgesATicketIfItsLeaderCannot(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		leader, _, _ := s.leader()
		s.live(leader).cfg.Network.Handle(wire.EditedSince, func(context.Context, *topology.Node, []byte) ([]byte, error) {
			return nil, errors.New("no such call")
		})
		held := editsOf(point{"x", daysAgo(0)})["deletion"]
		ticket := s.offer(held, 0, "")
		s.must(s.writers[0].Delete(s.t.Context(), deletion("y", 0, series.MaxTime)))
		s.requireLate(held, ticket, false)
	})
}

// A server of the last release declares no intent, and relies on this answer alone.
func TestAReplicaTellsOfReplacementsSinceATicket(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		x := point{"x", daysAgo(0)}
		s.must(replacing(x.with(1)).run(s.t.Context(), s.writers[0]))
		leader := s.live(s.leading())
		through, _ := leader.Leads(0)
		for p, want := range map[point]bool{x: true, {"y", x.time}: false} {
			question := wire.EditedRequest{After: wire.Edit{History: through.History}, Through: through, Scope: editsOf(p)["deletion"].scope}
			if got, err := leader.answerEdited(nil, question); got != want || err != nil {
				s.t.Errorf("broken promise: %v may have been edited: %t, %v", p, got, err)
			}
		}
	})
}

func TestATicketEndsWhenLaterEditsAreForgotten(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		x := point{"x", daysAgo(0)}
		s.save(x.with(1))
		held := editsOf(x)["deletion"]
		ticket := s.offer(held, 0, "")
		s.must(held.run(s.t.Context(), s.writers[0])) // a replacement would end the ticket's intent too
		for range 6 {
			s.must(s.writers[0].Delete(s.t.Context(), deletion(strings.Repeat("y", 100<<10), 0, 1)))
		}
		s.requireLate(held, ticket, true)
	})
}

// A replacement of many series takes several calls, and its scope is a selector.
func TestATicketServesBesideAStreamOfOtherEdits(t *testing.T) {
	long.Only(t)
	var many []write.Series
	for i := range 3000 {
		one := point{"x", daysAgo(0)}.with(7)
		one.Key = series.AppendField(series.AppendField(one.Key, "id"), fmt.Sprintf("%0500d", i))
		many = append(many, one)
	}
	inShard(t, options{seed: 1, syncTime: 2 * time.Millisecond}, func(s *shard) {
		s.leader()
		s.setDistance(s.topology.Tier(1)[1], 12*time.Millisecond)
		var finished atomic.Bool
		var editor sync.WaitGroup
		editor.Go(func() {
			for !finished.Load() {
				for _, edit := range editsOf(point{"near", daysAgo(0)}) {
					_ = edit.run(s.t.Context(), s.writers[0]) // they are only the disturbance
				}
			}
		})
		both := wire.Deletion{Selectors: []selector.Selector{deletion("x", 0, 0).Selectors[0], deletion("z", 0, 0).Selectors[0]}, End: series.MaxTime}
		for _, edit := range []ticketedEdit{replacing(many...), deleting(both)} {
			s.requireLate(edit, s.offer(edit, 1, ""), false)
		}
		finished.Store(true)
		editor.Wait()
	})
}

// The new half's leader has screened no write for the ticket's intent.
func TestATicketEndsWithASplit(t *testing.T) {
	long.Only(t)
	moving, staying := point{"a", daysAgo(0) + 1}, point{"c", daysAgo(0) + 1}
	for _, isNamed := range []bool{false, true} {
		inFamily(t, func(f *family) {
			letCut, both := f.arm(), replacing(moving.with(7), staying.with(7))
			both.isNamed = isNamed
			held := both
			held.run = func(ctx context.Context, w *write.Coordinator) error {
				letCut()
				f.awaitRecord()
				_, err := f.writers[0].Write(f.t.Context(), []write.Series{moving.with(8)})
				f.must(err)
				return replacing(moving.with(7)).run(ctx, w)
			}
			if f.deliver(held, 1, f.offer(held, 1, "")) == nil {
				f.t.Error("broken promise: the ticket counts on the new half")
			}
			f.saved[moving] = 8
			f.expectHalves()
			f.requireLate(both, f.offer(both, 1, ""), false)
			f.saved[moving], f.saved[staying] = 7, 7
			f.expectHalves()
		})
	}
}

// replaceOvertaken sets x and y to 7 with a ticket. Between the two, a named edit sets y to 8.
func (s *shard) replaceOvertaken(x, y point) error {
	whole := replacing(x.with(7), y.with(7))
	overtaken := write.Edit{Scope: whole.scope, Run: func(ctx context.Context) error {
		s.must(replacing(x.with(7)).run(ctx, s.writers[0]))
		s.must(replacing(y.with(8)).run(s.t.Context(), s.writers[0]))
		return replacing(y.with(7)).run(ctx, s.writers[0])
	}}
	return s.writers[0].WithTicket(s.t.Context(), s.offer(whole, 0, ""), overtaken)
}

func TestATicketedEditThatANamedOneOvertakesIsSavedWholeOrNotAtAll(t *testing.T) {
	const savedInPart = "the edit has failed, and is saved in part"
	knownbug.Expect(t, savedInPart, func(t *testing.T) {
		inShard(t, options{seed: 1}, func(s *shard) {
			x, y := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
			err := s.replaceOvertaken(x, y)
			if time.Sleep(time.Second); err != nil && s.read(s.leading(), 0).values[x] == 7 {
				s.t.Errorf("%s: %v", savedInPart, err)
			}
		})
	})
}

// To go on would undo the named edit, and a new ticket would say that nothing was changed.
func TestATicketedEditThatANamedOneOvertakesFailsAndSparesIt(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		x, y := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
		whole, err := replacing(x.with(7), y.with(7)), s.replaceOvertaken(x, y)
		if !fault.Is(err, fault.Unavailable) || !strings.Contains(err.Error(), "a part of the request may be saved") {
			s.t.Errorf("the overtaken edit gets %v", err)
		}
		s.expect(values{x: 7, y: 8}, A, B, C)

		s.requireLate(whole, s.offer(whole, 0, ""), false)
		s.expect(values{x: 7, y: 7}, A, B, C)
	})
}

func TestOnlyALeaderThatStillLeadsRefusesAReplacementAsExpired(t *testing.T) {
	inShard(t, options{retention: 2 * day}, func(s *shard) {
		old, w := []write.Series{point{"x", daysAgo(9)}.with(1)}, s.writers[1]
		isExpired := func() bool {
			var result write.Result
			run := func(ctx context.Context) (err error) { result, err = w.Replace(ctx, old); return err }
			return w.WithTicket(s.t.Context(), "", write.Edit{Scope: replacing(old...).scope, BodyBytes: 1, Run: run}) == nil && result.Expired > 0
		}
		s.saveDays(1)
		if time.Sleep(time.Minute); !isExpired() {
			s.t.Fatal("the refusal does not come before a ticket")
		}
		paused, sender := s.machines[s.leading()].node, s.topology.Tier(1)[1]
		s.impose(true, func(r route) bool { return r.from == paused && r.to != sender || r.to == paused && r.from != sender })
		if s.saveDays(2); isExpired() {
			s.t.Error("broken promise: the cutoff of a deposed leader refuses the replacement")
		}
	})
}
