# A witness, or two data streams

Two replicas confirm every piece. The second can send only keys, counts and sums, as a witness, and be asked for a series where they differ. Or it can send everything.
An earlier experiment, with replicas that always agreed, had the witness saving a quarter of all CPU. It could not say what a difference costs.

## Both sides

Both are in the leaf, and `query/quorum/reader.go` chooses. Each was forced in a build of its own, by setting `frequent` to a constant (and, for two streams, starting with it set).

```sh
sluice-bench export --shards 2 --leaves 2 --mids 1 --stored-series 200000 --repeat 3 --stored-differ SHARE --sluice BUILD
```

The machine had 32 idle cores, and the links were loopback. In SHARE of the series one replica lacks an hour, so a given pair differs in two thirds of them. Each cell has the
median CPU of all roles in ns a sample, and million samples a second with the worst and best of three runs. The first run after loading is usually the worst.

| Series that differ | Always a witness | Always two streams | **Chosen as it goes** |
|---|---|---|---|
| none | 21.0 ns, 849 (726 to 857) | 26.3 ns, 784 (703 to 809) | 20.9 ns, 854 (795 to 882) |
| 0.1% | 20.4 ns, 830 (748 to 860) | 25.7 ns, 786 (737 to 809) | 20.9 ns, 864 (727 to 864) |
| 1% | 23.4 ns, 406 (400 to 434) | 25.8 ns, 813 (750 to 822) | 26.3 ns, 731 (697 to 778) |
| 10% | 57.0 ns, 78 (77 to 78) | 29.7 ns, 426 (424 to 431) | 29.7 ns, 407 (406 to 417) |

Neither fixed side will do. Where replicas agree, the witness saves a fifth of all CPU, and storage's own falls from 6.5 to 3.6 ns. At 10% it is five times slower.

The row for 1% is the instructive one: the witness still uses less CPU, and takes twice as long. A fetch is cheap, but the shard's stream stands still for its round trip. So a rule
that counted only CPU would switch too late. The present one turns at about one difference in 200 pieces, which lies between the second and third rows, as it should.

Choosing costs up to a tenth against the better side, at 1%. Two streams halve their rate at 10% too; presumably that is the leaf's one goroutine for the stream, which decodes, unites and encodes each
piece that differs. We left both, since repair removes such differences.

Not measured: links with a delay, where a fetch costs more. The rule once had a term for that, which went [for lack of a measurement](mechanisms-that-earn-their-place.md).
