# Running the long tests

These are the commands behind the long runs that this journal reports. [Contributing](../CONTRIBUTING.md) has the everyday ones.

## Replicas

| Command | What it does |
|---|---|
| `go test -tags long ./internal/storage/replica/...` | The scripts of both state machines, 3,000 random walks of the bare state machines, and 400 simulated schedules. |
| `go test ./internal/storage/replica/raft -run Walks -walks 1000000` | More walks: any order of messages, crashes and bad disks, with no clock. |
| `go test ./internal/storage/replica -run 'Simulation$' -schedules 100000 -timeout 2h` | Real coordinators, replicas and stores under power cuts, partitions, wrong clocks, overrides, mixed releases, a second process of one name, and disks that are old, damaged, slow, hung or full, that fill while a peer is away, or that are replaced in turn beside a damaged one. It also takes two disks back in time, forks the log, and loses two disks beside a refill. Writers race and edit throughout, and must get on while one replica's faults last. `-often MOVE` and `-without MOVES` change the mix. [The journal](long-runs-of-version-5.md) has what long runs found. |
| `go test ./internal/storage/replica -run 'Healing$' -healings 100000 -timeout 0` | The same on two shards and three spares, with deaths, drains, learners that fail, retired nodes on any disk, old layouts, and a map that is down or goes back. Both shards must end with three voters. `-often putMapBack` makes the map go back in every schedule. |
| `go test ./internal/storage/replica -run 'Growing$' -growings 100000 -timeout 0` | The same while one to three shards are split off, with faults at each step of that. |
| `go test ./internal/storage/replica/raft ./internal/storage/replica -run Mutants -v -mutants -timeout 1h` | Takes out each rule in turn, and requires that the walks, the simulation or the rule's own schedule fail. |
| `go test -tags long ./internal/dev/e2e/replicas` | Real processes: lost, damaged, frozen and full disks, rival writers, rolling restarts, overrides. `-full-size` uses a million series and 13 million samples over 10,000 days. |
| `go test ./internal/dev/e2e/replicas -run MissedWrites -v -series 200000` | 288 million samples, of which one replica still lacks some, through servers capped at 128 MiB, against an independent reference. |

A simulated schedule takes about half a second of one core, and they run on all cores, or on `GOMAXPROCS` of them. `-first-seed N` moves the range of seeds, and `-v` reports each failure as it happens.
Each schedule [replays exactly](simulations-that-replay.md) at the same commit: add `-v -seed N` to see it step by step, and keep any `-often` or `-without`.
`-interleaving N` runs the same seeds with another order of goroutines. `-threads` uses Go's ordinary runtime, where goroutines run at once and a failure may not come again.

## The store

```sh
go test ./internal/storage/store -run Model -seeds 2000              # replicas against a map: crashes, damage, failing disks, overrides
go test ./internal/storage/store -run AYear -v -days 400 -retention 365   # what a year writes, and the disk's peak
go test ./internal/storage/store -run MemoryIsBounded -scale 10 -v   # 20 million samples in a series; 2 million series
go test ./internal/storage/store -run - -benchtime 1x -bench Live -series 1900000 -minutes 120
go test ./internal/storage/store -run - -benchtime 1x -bench Memtable -minutes 180 -shape scraped
go test ./internal/storage/store -run - -benchtime 1x -bench 'Backfill|ThirtyDays' -series 20000
go test ./internal/storage/store -run - -benchtime 1x -bench AllTime -series 500
go test ./internal/storage/store -run - -benchtime 1x -bench Ranges -series 37500
go test ./internal/storage/store -run - -benchtime 1x -bench Churn -series 200000 -minutes 10 -memory 18
go test ./internal/storage/store -run - -benchtime 1x -bench Shuffled -series 100 -minutes 10000 -step 1440 -memory 18
```

`scripts/bench-density` measures what a series costs a cluster under a memory cap. The others measure the store alone. [`sluice-bench live`](../docs/benchmark.md) measures a whole node.

## Upgrades

```sh
go test -tags long ./internal/dev/e2e/upgrade    # node by node under checked traffic, forth and back; each refusal; and each row for format 1
go test -tags long ./internal/dev/e2e/releases   # the disks, exports and unfinished jobs that each release's binary wrote
go test -tags long ./internal/storage/migrate    # a power cut at every sync of a conversion
```

## Other programs

```sh
go test -tags long ./internal/promql -expressions 100000   # against Prometheus's engine, on its own cases and on random expressions
go test -tags long ./internal/dev/e2e/prometheus           # with the prometheus, vmagent and vmctl on PATH
go test -tags long ./internal/dev/check/...                # a short outside check, with planted wrong answers that it must catch
```

The senders' settings have passed with Prometheus 2.34 and 3.16, and with vmagent and vmctl 1.79. Remote write 2.0 and streamed reads need Prometheus 3.

The archive's figures come from this command:

```sh
sluice-bench archive --archive s3://lake/bench --shards 4 --leaves 0 --mids 0 --stored-series 1000 --stored-days 365 --day "$(date -ud yesterday +%F)"
```
