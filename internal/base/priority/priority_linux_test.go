package priority

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// On one processor, a goroutine that waits for a descriptor runs only once Go has polled.
func TestAYieldLetsInWhatHasArrived(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	var read atomic.Int64
	go func() {
		defer r.Close()
		for {
			if _, err := r.Read(make([]byte, 1)); err != nil {
				return
			}
			read.Add(1)
		}
	}()
	for sent := range int64(100) {
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		// One is usually enough. With runtime.Gosched it takes tens of thousands, until Go's monitor polls.
		for yields := 0; read.Load() <= sent; yields++ {
			if yield(); yields == 100 {
				t.Fatalf("byte %d is still unread", sent+1)
			}
		}
	}
}

// The child shares the test's session and cgroup, where SCHED_IDLE would starve it.
func TestEveryThreadOfAProcessThatSharesItsGroupIsLowered(t *testing.T) {
	const variable = "SLUICE_TEST_LOWER"
	if os.Getenv(variable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, said)
		}
		return
	}
	if how, err := Lower(); err != nil || !strings.Contains(how, "only within its own session") {
		t.Fatalf("it is lowered %s: %v", how, err)
	}
	attrs := make(chan *unix.SchedAttr)
	for range 50 { // each takes a thread, old or new
		go func() {
			runtime.LockOSThread()
			attr, _ := unix.SchedGetAttr(0, 0)
			attrs <- attr
		}()
	}
	for range 50 {
		if attr := <-attrs; attr == nil || attr.Policy != unix.SCHED_BATCH || attr.Nice < threadNice {
			t.Fatalf("a thread has %+v", attr)
		}
	}
}
