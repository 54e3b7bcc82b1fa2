package register

import (
	"maps"
	"testing"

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
		"restarted": func(f *fleet) {
			for range 2 * maxColdRounds {
				restart(f, f.disks)
				f.mustRun(Change{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, undone, func(t *testing.T) {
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
		})
	}
}
