# The baseline

Commit `b3c1f67`, "Baseline: run the nightly export through the whole tree", is the one that later commits are timed against.

```sh
go run ./cmd/sluice-bench export --shards 800 --leaves 400 --mids 40 --synthetic-series 1500000000 --match '{plan="p07"}'
```

The first run of that job was on `fb8c144`, a few minutes earlier. Its 2,841 processes were ready in 10 s. It exported 30,000,000 series and
43,163,502,245 samples, at 1.67 bytes a sample, with the reference's trailer and no process killed at its cap. Other work had over two thirds of the 32 cores.

| Wall time | Cores | ns a sample: storage, leaves, mids, root, client | Peak MiB: storage, leaf, mid, root |
|---|---|---|---|
| 213 s | 9.1 | 24.8, 8.7, 3.6, 2.7, 5.1 | 10, 19, 84, 629 |

The baseline already has the witness, switching and growing windows. They shape the protocol, so adding them later would have meant writing the
leaf twice. [Performance](figures-of-earlier-releases.md#the-nightly-export) times it against the current commit on an idle machine.
