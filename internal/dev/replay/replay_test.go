package replay

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// sources each describe an outcome that Go leaves to chance.
var sources = map[string]func() any{
	"math/rand":   func() any { return rand.Uint64() },
	"crypto/rand": func() any { return cryptorand.Text() },
	"maphash":     func() any { return maphash.String(seedFromInit, "key") },
	"a map": func() any {
		set := map[string]bool{}
		for i := range 100 {
			set[fmt.Sprint(i)] = true
		}
		return slices.Collect(maps.Keys(set))
	},
	"a select": func() any {
		closed, cases := make(chan struct{}), ""
		close(closed)
		for range 64 {
			select {
			case <-closed:
				cases += "a"
			case <-closed:
				cases += "b"
			}
		}
		return cases
	},
	"goroutines": func() any { return orderAfter(1000, func() {}) }, // more than the local run queue holds
	"timers":     func() any { return orderAfter(100, func() { time.Sleep(time.Second) }) },
	"preemption": func() any {
		return orderAfter(3, func() {
			for i := range 1 << 23 { // for several time slices
				maphash.Comparable(seedFromInit, i)
			}
		})
	},
	"a mutex": func() any {
		var mu sync.Mutex
		return orderAfter(100, func() {
			for range 100 {
				mu.Lock()
				runtime.Gosched()
				mu.Unlock()
			}
		})
	},
	"contexts": func() any {
		parent, cancel := context.WithCancel(context.Background())
		time.AfterFunc(time.Second, cancel)
		return orderAfter(100, func() {
			for range os.Getpid() % 100 { // so that each process has other addresses
				_, cancel := context.WithCancel(context.Background())
				defer cancel()
			}
			child, cancel := context.WithCancel(parent)
			defer cancel()
			<-child.Done()
		})
	},
	"the collector": func() any {
		garbage, steps := weak.Make(new([64]byte)), 0
		for ; garbage.Value() != nil; steps++ {
			time.Sleep(time.Second)
		}
		return steps
	},
}

var seedFromInit = maphash.MakeSeed()

// orderAfter has so many goroutines do some work, and returns the order in which they finish.
func orderAfter(goroutines int, work func()) (order []int) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for i := range goroutines {
		running.Go(func() {
			work()
			mu.Lock()
			defer mu.Unlock()
			order = append(order, i)
		})
	}
	running.Wait()
	return order
}

func TestTheSeedDecidesAllThatGoLeavesToChance(t *testing.T) {
	if Begin(t) {
		var outcomes string
		synctest.Test(t, func(*testing.T) {
			for _, name := range slices.Sorted(maps.Keys(sources)) {
				outcomes += fmt.Sprintf("%s: %v\n", name, sources[name]())
			}
		})
		fmt.Print(outcomes)
		return
	}
	long.Only(t)
	program := Build(t)
	run := func(seed uint64) map[string]string {
		output, err := program.Run(t.Context(), t.Name(), seed)
		if err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		outcomes := map[string]string{}
		for line := range strings.Lines(output) {
			name, outcome, _ := strings.Cut(line, ": ")
			outcomes[name] = outcome
		}
		return outcomes
	}
	first := run(1)
	for range 3 {
		again := run(1)
		for name := range sources {
			if first[name] == "" || again[name] != first[name] {
				t.Errorf("%s gave %.100q, and then %.100q", name, first[name], again[name])
			}
		}
	}
	other := run(2)
	for _, name := range []string{"math/rand", "a map", "a select", "goroutines", "timers"} {
		if other[name] == first[name] {
			t.Errorf("%s does not depend on the seed", name)
		}
	}
}
