package register

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhichPromisesAreAQuorum(t *testing.T) {
	// A letter for each member: sure, restarted on a disk, on an empty one or without any, absent,
	// or on an empty one that has witnessed a later round.
	memories := map[rune]Memory{'d': Kept, 'e': Lost, 'v': Volatile}
	for members, want := range map[string]bool{
		"ss": true, "s-": false, "dd": true, "de": true, "ee": false,
		"ss-": true, "sd-": false, "se-": false, "ddd": true, "dde": true, "dee": false,
		"ssd-": true, "ssv-": true, "sse-": true, "sdv-": false, "ddd-": true, "ddv-": false, "dddv": true, "ss--": false,
		"dddd--": true, "ddde--": true, "ddee--": false, "sss---": false,
		"dddw--": false, "ddddw-": true, "sdw-": false,
	} {
		v, promises := Value{Incarnations: map[string]uint64{}}, map[string]Promise{}
		for i, state := range members {
			v.Members, v.Incarnations[names[i]] = append(v.Members, names[i]), 1
			if memory, hasRestarted := memories[state]; hasRestarted {
				promises[names[i]] = Promise{Incarnation: 2, Memory: memory}
			} else if state == 'w' {
				promises[names[i]] = Promise{Incarnation: 2, Memory: Lost, Witnessed: Ballot{Number: 1}}
			} else if state == 's' {
				promises[names[i]] = Promise{Incarnation: 1}
			}
		}
		if isReadable(v, promises, false) != want {
			t.Errorf("%s is a quorum: %t", members, !want)
		}
	}
}

// direct reaches the members that it holds.
type direct map[string]*Member

func (d direct) Prepare(_ context.Context, name string, ballot, have Ballot) (Promise, error) {
	if d[name] == nil {
		return Promise{}, errLost
	}
	return d[name].Prepare(ballot, have)
}

func (d direct) Accept(_ context.Context, name string, v Value) error {
	if d[name] == nil {
		return errLost
	}
	return d[name].Accept(v)
}

// run makes one change by a new proposer beside the member a.
func (d direct) run(founders []string, c Change) (Value, error) { return d.runBeside("a", founders, c) }

func (d direct) runBeside(member string, founders []string, c Change) (Value, error) {
	defer synctest.Wait()
	p := Proposer{Network: d, Founders: founders, Random: func() uint64 { return 1 }}
	v, _ := d[member].Accepted()
	p.Hint(v)
	for {
		if v, err := p.Run(context.Background(), c); !errors.Is(err, ErrOvertaken) {
			return v, err
		}
	}
}

func TestAForcedRoundGoesOnWithTheDisksThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founders := []string{"a", "b", "c", volatile}
		members := direct{volatile: NewMember(volatile, 1, State{}, nil)}
		for _, name := range names[:3] {
			members[name] = NewMember(name, 1, State{}, func(State) error { return nil })
		}
		if _, err := members.run(founders, Change{Data: func([]byte) ([]byte, error) { return []byte("kept"), nil }}); err != nil {
			t.Fatal(err)
		}
		members["b"], members["c"] = nil, nil
		if _, err := members.run(founders, Change{}); err == nil || !strings.Contains(err.Error(), "waits for b or c") {
			t.Errorf("without two of four: %v", err)
		}
		if v, err := members.run(founders, Change{Force: true}); err != nil || string(v.Data) != "kept" || !slices.Equal(v.Everyone(), []string{"a"}) {
			t.Errorf("the forced round has written %+v: %v", v, err)
		}
	})
}

// Each search takes longer than a rival leaves the round, as that of a fleet does after a blackout.
func TestARoundThatIsOvertakenKeepsItsLongSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := direct{}
		for _, name := range names[:3] {
			members[name] = NewMember(name, 1, State{}, func(State) error { return nil })
		}
		searches := uint64(0)
		p := Proposer{Network: members, Founders: names[:3], Random: func() uint64 { return 1 }}
		p.FindRivals = func(context.Context, Value) (_, _ []string) {
			time.Sleep(2 * searchLife)
			searches++
			_, _ = members["a"].Prepare(Ballot{Number: 100 * searches}, Ballot{}) // as a rival does
			return nil, nil
		}
		_, err := p.Run(t.Context(), Change{})
		if !errors.Is(err, ErrOvertaken) {
			t.Fatalf("the first attempt: %v", err)
		}
		if _, err := p.Run(t.Context(), Change{}); err != nil || searches != 1 {
			t.Errorf("after %d searches: %v", searches, err)
		}
	})
}

func TestAMoveNeedsBothGroupsAndEndsBeforeTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := direct{}
		for _, name := range names[:5] {
			members[name] = NewMember(name, 1, State{}, func(State) error { return nil })
		}
		former, next := names[:2], names[2:4]
		if _, err := members.run(former, Change{}); err != nil { // a cold round would complete the move at once
			t.Fatal(err)
		}
		for _, c := range []Change{{From: former, Members: next}, {From: next, Members: names[3:5]}} {
			if v, err := members.run(former, c); err != nil || !slices.Equal(v.Members, next) || !slices.Equal(v.Former, former) {
				t.Fatalf("the move to %v has written %+v: %v", c.Members, v, err)
			}
		}
		members["d"] = nil
		if _, err := members.run(former, Change{}); err == nil {
			t.Error("a round has passed without one of the new pair")
		}
	})
}

func TestADiskFromAnAbandonedLineUndoesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members, disks, incarnations := direct{}, [3]State{}, uint64(0)
		start := func(states [3]State) {
			for i, state := range states {
				incarnations++
				disks[i], members[names[i]] = state, NewMember(names[i], incarnations, state, func(s State) error { disks[i] = s; return nil })
			}
		}
		add := func(letter byte) (string, error) {
			v, err := members.run(names[:3], Change{Data: func(data []byte) ([]byte, error) { return append(slices.Clip(data), letter), nil }})
			return string(v.Data), err
		}
		require := func(letter byte, want string) {
			t.Helper()
			if got, err := add(letter); got != want {
				t.Fatalf("got %q, and not %q: %v", got, want, err)
			}
		}
		start(disks)
		require('a', "a")
		copies := disks
		for _, want := range []string{"ax", "axx", "axxx", "axxxx"} {
			require('x', want)
		}
		abandoned := disks
		start([3]State{copies[0], abandoned[1], copies[2]}) // two old disks have not gone on, and so catch up
		require('x', "axxxxx")

		start(copies)
		require('b', "ab")
		start([3]State{disks[0], abandoned[1], disks[2]})
		if got, err := add('c'); !errors.Is(err, ErrForked) {
			t.Fatalf("beside the abandoned disk, got %q: %v", got, err)
		}
		start([3]State{disks[0], {Lost: true}, disks[2]})
		require('c', "abc")
	})
}

// The first line has had no cold round since they parted, and the second has the higher ballot.
func TestALineFromOldDisksOutrunsNothing(t *testing.T) {
	inFleet(t, func(f *fleet) {
		copies := maps.Clone(f.disks)
		for range 3 {
			f.mustRun(Change{From: firstFour, Members: lastFour})
		}
		for _, name := range firstFour {
			f.start(name, copies[name])
		}
		for range 20 {
			f.mustRun(Change{})
		}
		if _, err := f.run(firstFour, Change{Ask: lastFour}); !errors.Is(err, ErrForked) {
			f.t.Errorf("when the two lines meet: %v", err)
		}
	})
}
