# Quick tests, and long ones

## The problem

`go test ./...` ran everything. Its tests within one process took 2,507 CPU-seconds, of which the replicas' took 1,099, the store's 404 and the tree's 338. Some 520 tests of real clusters came on top.
Nobody could run that before a small commit, and on a laptop some packages passed Go's timeout of ten minutes.

## The options

| Switch | Why not |
|---|---|
| `-short` for the quick tests | The plain command would stay slow, and the race detector already uses that flag for its own sizes. |
| A flag `-long` | `go test ./... -long` fails in each package that does not define it. |
| A variable in the environment | This was the first plan. But counts of seeds are the defaults of flags, which are read before Go's cache of results begins to watch the environment. A long run could then be answered by a cached quick one. |
| `//go:build long` on the files of long tests | It would spare their linking. But long and quick tests share files and helpers, and `go vet` and editors would not see the long ones. |
| **A build tag that sets one constant** | Chosen. Every package accepts it, the cache keeps the two kinds of run apart, and all tests always compile. |

A long test that `-run` names runs without the tag too. Otherwise the command in a bug's file would skip its test, and print `ok`.

## What is quick

The simulations keep 2 to 50 of their seeds. Of the real clusters, the demo stays, which is the main job in small, and so do the examples of the Go client.

We first marked the tests that took over 3 s. That left 548 CPU-seconds, and 178 s on eight cores that other work was using too. The replicas' package was the tail, with 215 CPU-seconds, since it starts late and has hundreds of tests of about a second.
So in the three largest packages, the limit became 1.2 s.

## What it costs

A change that breaks only a long test shows later. CI therefore runs both commands, and the long one has every test, seed and count that it had before.
