package register

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// A fleet is members with disks, which a test may give any earlier state.
type fleet struct {
	direct
	t      *testing.T
	disks  map[string]State
	starts uint64
	mu     sync.Mutex
}

// inFleet runs a test on eight members of which the first four keep the register.
func inFleet(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{direct: direct{}, t: t, disks: map[string]State{}}
		for name := range strings.SplitSeq("abcdefgh", "") {
			f.start(name, State{Lost: name > "d"})
		}
		f.mustRun(Change{})
		test(f)
	})
}

var firstFour, lastFour = []string{"a", "b", "c", "d"}, []string{"e", "f", "g", "h"}

func (f *fleet) start(name string, disk State) {
	f.starts++
	f.direct[name] = NewMember(name, f.starts, disk, func(s State) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.disks[name] = s
		return nil
	})
}

func (f *fleet) mustRun(c Change) {
	if _, err := f.run(firstFour, c); err != nil {
		f.t.Fatal(err)
	}
	synctest.Wait()
}

// requireNoRoundAmong cuts some members off from all others.
func (f *fleet) requireNoRoundAmong(members ...string) {
	reached := direct{}
	for _, name := range members {
		reached[name] = f.direct[name]
	}
	if _, err := reached.runBeside(members[0], firstFour, Change{}); err == nil {
		f.t.Error(secondLine)
	}
}

const secondLine = "the register has gone on in a second line"

func TestMembersThatAForcedRoundLeftOutFormNoQuorum(t *testing.T) {
	knownbug.Expect(t, secondLine, func(t *testing.T) {
		inFleet(t, func(f *fleet) {
			all := f.direct
			f.direct = direct{"a": all["a"]}
			f.mustRun(Change{Force: true})
			f.direct = all
			f.requireNoRoundAmong("b", "c", "d")
		})
	})
}

func TestRetiredMembersOnOldDisksFormNoQuorum(t *testing.T) {
	knownbug.Expect(t, secondLine, func(t *testing.T) {
		inFleet(t, func(f *fleet) {
			copies := maps.Clone(f.disks)
			f.direct["d"] = nil
			f.mustRun(Change{From: firstFour, Members: lastFour}) // it fills their disks
			f.mustRun(Change{From: firstFour, Members: lastFour})
			for _, name := range firstFour[1:] {
				f.start(name, copies[name])
			}
			f.requireNoRoundAmong("b", "c", "d")
		})
	})
}

func TestAMoveOutlastsARestartOfItsNewcomers(t *testing.T) {
	for rounds := range 2 {
		inFleet(t, func(f *fleet) {
			move := Change{From: firstFour, Members: lastFour}
			for range rounds {
				f.mustRun(move)
			}
			before := maps.Clone(f.disks)
			f.mustRun(move)
			for _, name := range lastFour[1:] { // as if they had crashed between their promises and the value
				f.start(name, State{Promised: f.disks[name].Promised, Accepted: before[name].Accepted, Lost: rounds == 0})
			}
			f.mustRun(Change{})
		})
	}
}
