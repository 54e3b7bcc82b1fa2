package store

import (
	"runtime"
	"time"
)

// spareCores are those that comparisons with files may keep busy: all but one. While all are, Go
// looks at the network only every 10 ms, and a live write needs that three times.
type spareCores chan struct{}

func newSpareCores() spareCores { return make(spareCores, max(runtime.GOMAXPROCS(0)-1, 1)) }

// corePatience is how long a comparison waits for a core. After that, the holders are taken to be waiting for a disk.
const corePatience = 50 * time.Millisecond

// A coreShare is one comparison's hold on a spare core.
type coreShare struct{ isHeld bool }

// renew gives the core to the next comparison that waits, and queues again if it is still wanted.
func (s *coreShare) renew(cores spareCores, isWanted bool) {
	if s.isHeld {
		<-cores
	}
	if s.isHeld = false; !isWanted {
		return
	}
	select {
	case cores <- struct{}{}:
		s.isHeld = true
	case <-time.After(corePatience):
	}
}
