package register

import (
	"errors"
	"maps"
	"slices"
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

func setTo(data string) Change {
	return Change{Data: func([]byte) ([]byte, error) { return []byte(data), nil }}
}

// runAmong runs a round among some members, which are cut off from all others.
func (f *fleet) runAmong(members []string, c Change) (Value, error) {
	reached := direct{}
	for _, name := range members {
		reached[name] = f.direct[name]
	}
	return reached.runBeside(members[0], firstFour, c)
}

// beginSecondLine has b, c and d go on by themselves, for tests of how that ends. That they can is an open bug.
func (f *fleet) beginSecondLine() {
	if _, err := f.runAmong(firstFour[1:], setTo("apart")); err != nil {
		f.t.Fatalf("no second line begins, so the test does not reach its case: %v", err)
	}
}

// moveWithout gives the register to the last four members, while one of the first four, if named, is away.
func (f *fleet) moveWithout(absent string) {
	member := f.direct[absent]
	f.direct[absent] = nil
	present := slices.DeleteFunc(slices.Clone(firstFour), func(name string) bool { return name == absent })
	move := Change{From: firstFour, Members: lastFour}
	for _, c := range []Change{move, move, setTo("later")} { // the first round fills their disks, and the last ends the move
		if _, err := f.runBeside(present[0], firstFour, c); err != nil {
			f.t.Fatal(err)
		}
	}
	f.direct[absent] = member
}

// forceBesideAPartition has an operator give up b, c and d, which are only cut off.
func (f *fleet) forceBesideAPartition() {
	forced := setTo("later")
	forced.Force = true
	if _, err := f.runAmong([]string{"a"}, forced); err != nil {
		f.t.Fatal(err)
	}
}

// retireOntoOldDisks moves the register while d is away, and then puts b and c back on their disks from before.
func (f *fleet) retireOntoOldDisks() {
	copies := maps.Clone(f.disks)
	f.moveWithout("d")
	f.start("b", copies["b"])
	f.start("c", copies["c"])
}

const secondLine = "the register has gone on in a second line"

func requireNoSecondLineAfter(t *testing.T, faults func(*fleet)) {
	inFleet(t, func(f *fleet) {
		faults(f)
		if _, err := f.runAmong(firstFour[1:], setTo("apart")); err == nil {
			f.t.Error(secondLine)
		}
	})
}

func TestMembersThatAForcedRoundLeftOutFormNoQuorum(t *testing.T) {
	knownbug.Expect(t, secondLine, func(t *testing.T) { requireNoSecondLineAfter(t, (*fleet).forceBesideAPartition) })
}

func TestRetiredMembersOnOldDisksFormNoQuorum(t *testing.T) {
	knownbug.Expect(t, secondLine, func(t *testing.T) { requireNoSecondLineAfter(t, (*fleet).retireOntoOldDisks) })
}

func TestMembersThatAForcedRoundLeftOutYieldOnceTheyAreReached(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.forceBesideAPartition()
		f.beginSecondLine()
		for _, member := range firstFour {
			if v, err := f.runBeside(member, firstFour, Change{Ask: firstFour}); err != nil || string(v.Data) != "later" {
				f.t.Errorf("a round of %s reads %q, %v", member, v.Data, err)
			}
		}
	})
}

func TestRetiredMembersOnTwoOldDisksStopBothLinesOnceTheyAreReached(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.retireOntoOldDisks()
		f.beginSecondLine()
		for _, member := range []string{"b", "e"} {
			if v, err := f.runBeside(member, firstFour, Change{Ask: slices.Concat(firstFour, lastFour)}); !errors.Is(err, ErrForked) {
				f.t.Errorf("a round of %s reads %q, %v", member, v.Data, err)
			}
		}
	})
}

// The case above needs its second bad disk. With one, no set of retired members goes on, whoever has missed the move or restarted.
func TestRetiredMembersWithOneBadDiskFormNoQuorum(t *testing.T) {
	subset := func(bits int) (names []string) {
		for i, name := range firstFour {
			if bits>>i&1 == 1 {
				names = append(names, name)
			}
		}
		return names
	}
	for _, absent := range []string{"", "a", "b"} { // the disk of a goes bad, and b stands for any other member
		for _, isEmptied := range []bool{false, true} {
			for restarted := range 1 << len(firstFour) {
				for reached := 1; reached < 1<<len(firstFour); reached++ {
					inFleet(t, func(f *fleet) {
						bad := f.disks["a"]
						if f.moveWithout(absent); isEmptied {
							bad = State{Lost: true}
						}
						for _, name := range subset(restarted) {
							f.start(name, f.disks[name])
						}
						f.start("a", bad)
						if _, err := f.runAmong(subset(reached), Change{}); err == nil {
							f.t.Errorf("%v go on, after %q missed the move and %v restarted", subset(reached), absent, subset(restarted))
						}
					})
				}
			}
		}
	}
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
