# Simulations that replay

## The problem

The simulations of a shard, of healing and of growth run the real replicas, stores and coordinators in a `synctest` bubble. A seed fixed their moves, the delay of each message and the time of each sync, but not the order of goroutines.
Delays depend on a message's bytes and on the time, so one swapped pair of goroutines soon gave another run. Twelve of 97,000 long-run schedules had failed, most did not fail again, and nine were never read. One of them could have been a loss.

## The options

Only the last was built. The verdicts on the others come from their descriptions and from Go's source.

| Option | Verdict |
|---|---|
| Write the replica as one state machine without goroutines | That is what `raft` and `leadership` are, and their walks replay. But the failures lay between the loop, the store, the map and the network, and a rewrite would test other code than we ship. |
| Queue all events through one scheduling goroutine in the harness | It orders only what passes through the harness. The replica's own channels, selects and timers do not. |
| `GOMAXPROCS=1` and `asyncpreemptoff=1` | Select, map order and timers that tie stay random, and a goroutine still yields after 10 ms of real time. |
| Translate the program to a simulated runtime, as gosim does | Every import would pass through its translator, and it brings a clock, network and disk of its own beside ours. |
| Compile to WebAssembly with a forked Go, as Polar Signals did | It has one thread and no preemption, but needs a fork of Go and a WebAssembly runtime. Its authors call the result "mostly" deterministic. |
| Record and replay with `rr` | It needs performance counters, which many virtual machines lack, and a recording of each of 100,000 runs. |
| **Edit the runtime through `go build -overlay`** | Chosen. It takes the same idea without the fork: 17 replacements in Go's source, made when the tests run. The project builds its mutants and its wrong clocks the same way. |

## What had to be seeded

`internal/dev/replay/runtime.go` has the list: `select`, maps, `math/rand`, `hash/maphash`, timers that tie, the run queue, preemption, the starvation mode of mutexes, and the collector. `testing/cryptotest` seeds `crypto/rand`.

- **A process for each schedule.** In one process, the first schedule would fill caches and pools, such as those of `encoding/json`, and draw other random numbers than the same schedule does later.
- **The collector runs when the bubble's clock steps,** every 4,096th time. No goroutine is ready then, so it reorders none. Turning it off would not do for schedules that wait five simulated minutes in vain.
- **The seed also tosses a coin for each goroutine that becomes ready,** which then runs next or last. Plain first-in, first-out would replay too, but would never try another order. `-interleaving N` gives the same seed other tosses.
- **A wrong guess:** that addresses would not matter. One of the first 160 pairs of runs differed, in which of two calls had timed out first. A context cancels its children in the order of a map whose keys are pointers, and addresses vary from run to run. The overlay now has it cancel the oldest first, and the simulated network keeps its rules in a slice. The next 240 pairs were equal.

## What it costs

CPU time for 40 schedules on two cores of a busy machine, one run each. The seeded figures include about 4 s for linking the second program.

| | Ordinary runtime | Seeded |
|---|---|---|
| Healing | 23.7 s | 29.5 s |
| Growth | 15.6 s | 19.0 s |

The first build on a machine compiles every import again, which took about three minutes of CPU. So the quick tests use the ordinary runtime.
A profile showed no waste in the harness. About a third of the time is the JSON of the placers' own messages, and the rest is spread thin.

## What it gives up

- A goroutine gives way only where it blocks, so a bug that needs two at once cannot show. The race detector, the mutants, `TestSchedulesOnThreads` and `-threads` use the ordinary runtime.
- A seed names a schedule only at one commit, since any change to a message changes its delay. So a failure is kept as a scripted test, and not as a seed.
- A new release of Go may move a passage that the overlay replaces. The build then fails, and names the passage.

[What the long runs found](bugs/failures-that-nobody-has-explained.md).
