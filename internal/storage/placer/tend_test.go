package placer

import (
	"testing"
	"time"
)

// The machines of a rebuilt site are listed after the lost ones, and are silent between being added and being started.
// They may never call the first placer, so it must call them again, however many dead machines come before them.
func TestPlacersMoveToMachinesThatStartBehindManyDeadOnes(t *testing.T) {
	runInSites(t, inSites(16, 3, 3, 16), func(s *threeSites) {
		s.powerOff("z")
		time.Sleep(2 * settleTime) // by then every machine has been called in vain
		// Unlike powerOn, this makes no node call the first placer.
		for _, host := range []string{"z13", "z14", "z15"} {
			s.network.dead.Delete(host)
		}
		time.Sleep(settleTime)
		s.require("root-0", "x x x y y y z13 z14 z15")
	})
}
