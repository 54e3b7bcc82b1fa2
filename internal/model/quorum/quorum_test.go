package quorum

import (
	"reflect"
	"testing"
)

var (
	first   = Epoch(0).Next(7)
	second  = first.Next(3)
	steady  = View{first, first, first}
	fenced  = View{first, first, first.Fence()}
	nothing = Vote{}
)

func TestEpochsAreOrdered(t *testing.T) {
	if e := Epoch(0).Next(1<<32 - 1); e.Fenced() || e >= e.Fence() || e.Fence() >= e.Fence().Next(0) || e.Next(0).Count() != 2 {
		t.Errorf("%x, fenced %x, next %x", e, e.Fence(), e.Fence().Next(0))
	}
}

func TestDecide(t *testing.T) {
	in := func(view View) Voter { return Voter{Present: true, View: view} }
	all := Voters{in(steady), in(steady), in(steady)}
	for name, test := range map[string]struct {
		voters  Voters
		votes   Votes
		winner  Vote
		verdict Verdict
	}{
		"two of three":                {all, Votes{For(2), For(1), For(2)}, For(2), Saved},
		"one vote":                    {all, Votes{For(2)}, nothing, Unknown},
		"three values":                {all, Votes{For(3), For(1), For(2)}, For(1), Tied},
		"a lost vote":                 {all, Votes{For(3), For(1), Contested()}, nothing, Unknown},
		"two lost votes":              {all, Votes{Contested(), For(1), Contested()}, nothing, Unknown},
		"the third is silent":         {Voters{in(steady), in(steady)}, Votes{For(1), For(2)}, nothing, Unknown},
		"a voter has restarted":       {Voters{in(steady), in(View{second, first, first})}, Votes{For(1), For(1)}, nothing, Unknown},
		"a vote from before a rejoin": {Voters{in(fenced), {}, in(View{first, first, second})}, Votes{For(1), nothing, For(1)}, nothing, Unknown},
		"the third has":               {Voters{in(steady), in(View{first, first, second})}, Votes{For(1), For(1)}, For(1), Saved},
		"a voter is fenced":           {Voters{in(fenced), {}, in(steady)}, Votes{For(1), nothing, For(1)}, nothing, Unknown},
		"the third is fenced":         {Voters{in(fenced), in(fenced)}, Votes{For(2), For(1)}, nothing, Unknown},
	} {
		if winner, verdict := test.voters.Decide(test.votes); winner != test.winner || verdict != test.verdict {
			t.Errorf("%s: got %v and verdict %d", name, winner, verdict)
		}
	}
}

func TestLearnFindsOldDisks(t *testing.T) {
	s := NewState(false).Begin(0, 2).CaughtUp(0)
	confirmed := s.View
	s = s.Begin(0, 4)
	attempt := s.View
	s = s.Begin(0, 6)
	for _, view := range []View{{}, confirmed, attempt, s.View} {
		if s.Learn(0, State{Joined: view}).Lost {
			t.Errorf("its own incarnation %x makes the disk old", view[0])
		}
	}
	if other := confirmed[0].Next(8); !s.Learn(0, State{Joined: View{other}}).Lost {
		t.Error("another disk's incarnation, below the latest attempt, went unnoticed")
	}
	if s.Learn(0, State{View: View{s.View[0].Next(0)}}).Lost {
		t.Error("an incarnation that never voted makes the disk old")
	}
	for range 100 {
		s = s.Begin(0, 0)
	}
	if len(s.Own) > maxAttempts+2 || s.Own[0] != confirmed[0] {
		t.Errorf("after many starts it remembers %x", s.Own)
	}
}

func TestManyFailedAttemptsDoNotMakeADiskOld(t *testing.T) {
	s := NewState(false).Begin(0, 2).CaughtUp(0).Begin(0, 4)
	s.Joined = s.View // and its last greeting then went unanswered
	for range 100 {
		s = s.Begin(0, 0)
	}
	if s.Learn(0, State{Joined: s.Joined}).Lost {
		t.Error("it has forgotten its own incarnation")
	}
}

func TestPlanRecovery(t *testing.T) {
	sound, lost := &State{View: steady}, &State{View: steady, Lost: true}
	covering, lifted := &State{View: fenced, Covers: fenced[2]}, &State{View: View{first, first, second}}
	stale := &State{View: lifted.View, Joined: lifted.View, Covers: fenced[2]}
	both, justB := []int{1, 2}, []int{1}
	for name, test := range map[string]struct {
		self     int
		states   [Size]*State
		override bool
		plan     Plan
		obstacle Obstacle
	}{
		"all present":             {states: [Size]*State{lost, sound, sound}, plan: Plan{Register: both, Copy: both}},
		"a lost peer":             {states: [Size]*State{sound, sound, lost}, plan: Plan{Register: both, Copy: justB}},
		"two lost":                {states: [Size]*State{lost, lost, sound}, obstacle: TwoLost},
		"two lost, overridden":    {states: [Size]*State{lost, lost, sound}, override: true, plan: Plan{Register: both, Copy: both}},
		"two lost, one fenced":    {states: [Size]*State{lost, covering, lost}, plan: Plan{Register: justB, Copy: justB}},
		"covered by both":         {self: 2, states: [Size]*State{covering, covering, lost}, plan: Plan{Register: []int{0, 1}, Copy: []int{0, 1}, Excused: true}},
		"covered, voted since":    {self: 2, states: [Size]*State{covering, stale, lost}, plan: Plan{Register: []int{0, 1}, Copy: []int{0, 1}}},
		"covered by one":          {self: 2, states: [Size]*State{covering, {View: fenced}, lost}, plan: Plan{Register: []int{0, 1}, Copy: []int{0, 1}}},
		"a peer away":             {states: [Size]*State{sound, sound}, obstacle: PeerAway},
		"fenced, not yet covered": {states: [Size]*State{sound, {View: fenced}}, obstacle: PeerAway},
		"fenced and covered":      {states: [Size]*State{lost, covering}, plan: Plan{Register: justB, Copy: justB}},
		"a fence since lifted":    {states: [Size]*State{lifted, covering}, obstacle: PeerAway},
		"alone, overridden":       {states: [Size]*State{sound}, override: true, obstacle: PeerAway},
		"the fenced one":          {self: 2, states: [Size]*State{nil, covering, lost}, plan: Plan{Copy: justB, ReadOnly: true}},
	} {
		if plan, obstacle := PlanRecovery(test.self, test.states, test.override); !reflect.DeepEqual(plan, test.plan) || obstacle != test.obstacle {
			t.Errorf("%s: got %+v and obstacle %d", name, plan, obstacle)
		}
	}
}
