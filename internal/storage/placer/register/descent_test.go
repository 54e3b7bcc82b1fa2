package register

import (
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAnAbandonedLineWithAForcedRoundOrManyRestartsIsAFork(t *testing.T) {
	const undone = "the abandoned line has undone the present one"
	restart := func(f *fleet, disks map[string]State) {
		for name, disk := range maps.Clone(disks) {
			f.start(name, disk)
		}
	}
	for name, goOn := range map[string]func(*fleet){
		"forced": func(f *fleet) { f.mustRun(Change{Force: true}) },
		"forced from empty disks": func(f *fleet) {
			restart(f, map[string]State{"a": {Lost: true}, "b": {Lost: true}, "c": {Lost: true}, "d": {Lost: true}})
			f.mustRun(Change{Force: true})
		},
		"forced by a release that recorded no times": func(f *fleet) {
			f.mustRun(Change{Force: true})
			disk := f.disks["b"]
			disk.Accepted.Descent.ForcedAt = 0
			f.disks["b"] = disk
		},
		"restarted": func(f *fleet) {
			for range 100 {
				restart(f, f.disks)
				f.mustRun(Change{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFleet(t, func(f *fleet) {
				copies := maps.Clone(f.disks)
				for range 10 { // so that this line has the higher ballots
					f.mustRun(Change{})
				}
				goOn(f)
				abandoned := f.disks["b"]
				restart(f, copies)
				f.mustRun(Change{Data: func([]byte) ([]byte, error) { return []byte("present"), nil }})
				f.start("b", abandoned)
				f.direct["d"] = nil // so that every quorum has b
				if v, err := f.run(firstFour, Change{}); err == nil && string(v.Data) != "present" {
					f.t.Error(undone)
				}
			})
		})
	}
}

func TestAnAbandonedForcedRoundIsAForkWhateverTheClocks(t *testing.T) {
	const undone = "the abandoned line has undone the present one"
	knownbug.Expect(t, undone, func(t *testing.T) {
		inFleet(t, func(f *fleet) {
			copies := maps.Clone(f.disks)
			f.mustRun(Change{Force: true})
			abandoned := f.disks["b"]
			abandoned.Accepted.Descent.ForcedAt += time.Hour.Milliseconds()
			for name, disk := range copies {
				f.start(name, disk)
			}
			f.mustRun(Change{Data: func([]byte) ([]byte, error) { return []byte("present"), nil }})
			f.start("b", abandoned)
			f.direct["d"] = nil // so that every quorum has b
			if v, err := f.run(firstFour, Change{}); err == nil && string(v.Data) != "present" {
				f.t.Error(undone)
			}
		})
	})
}

func TestAForcedRoundGivesUpEarlierRestartsThatItNeverSaw(t *testing.T) {
	inFleet(t, func(f *fleet) {
		old := f.disks["a"]
		for _, name := range firstFour {
			f.start(name, f.disks[name])
		}
		f.mustRun(Change{})
		time.Sleep(time.Second)
		f.direct = direct{}
		f.start("a", old)
		f.mustRun(Change{Force: true})
		f.start("b", f.disks["b"])
		f.mustRun(Change{Ask: []string{"b"}})
	})
}

func TestAForcedRoundGivesUpWhatItSeesWhateverTheClocks(t *testing.T) {
	inFleet(t, func(f *fleet) {
		ahead := f.disks["b"]
		ahead.Accepted.Descent.Cold[0].At += time.Hour.Milliseconds() // all members share the list
		f.mustRun(Change{Force: true})
		f.start("b", ahead)
		f.mustRun(Change{})
	})
}
