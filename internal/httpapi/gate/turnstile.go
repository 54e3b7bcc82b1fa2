package gate

import "runtime"

// writesPerRound is about 10 ms of one core.
const writesPerRound = 16

// A turnstile lets only a few writes begin in each round of Go's scheduler. That knows no priorities, so beside a
// thousand runnable writes, each step of a probe and each reply from a shard would wait until all had been decoded.
type turnstile chan struct{}

func newTurnstile() turnstile { return make(turnstile, writesPerRound*runtime.GOMAXPROCS(0)) }

func (t turnstile) pass() {
	t <- struct{}{}
	runtime.Gosched() // every other goroutine that can run goes first, and further writes stop above
	<-t
}
