// Package stack spares short-lived goroutines the growth of their stacks.
//
// It affects only speed. For example, the goroutine of a stream calls [Grow] first, while its stack is still empty and
// cheap to copy.
package stack

// Grow gives a new goroutine the 16 KiB of stack that a stream comes to need. Otherwise the runtime doubles
// it three times on the way, and each time copies all that is on it. That was a tenth of a small query's CPU.
func Grow() { grow[[10 << 10]byte](nil) }

// GrowDeep is Grow for the 32 KiB in which a PromQL plan opens its streams.
func GrowDeep() { grow[[20 << 10]byte](nil) }

//go:noinline
func grow[Frame [10 << 10]byte | [20 << 10]byte](never *byte) {
	if never != nil { // so the frame has its size, but is not cleared
		var frame Frame
		*never = frame[*never]
	}
}
