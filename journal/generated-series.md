# Generated series are numbered in key order and dealt to shards

1.5 billion series can't be stored on a test machine, so storage nodes compute them. A node has 1.9 million, and
must list its share of `{plan="p07"}`, seek to any cursor, and answer a query for one device in microseconds. The
data must also be no easier than real data, and the same for any number of shards.

## Placement

| option | why not |
|---|---|
| hash of the key, as for written series | every node would test all 30 million series of a plan, to find its 37,500 |
| series number modulo shards, or a rotation of it | the merge would see its inputs in a fixed cycle, which flatters branch prediction and windows |
| **invertible shuffles** | kept |

Series are numbered in key order, so a cursor is found by binary search. Every 50 consecutive series hold each
plan once, which makes a plan exactly 2%. Each plan's series are shuffled in groups of four times the number of shards,
and every shard takes four. A shuffle can be run forwards, to list a shard's series, and backwards, to ask who holds
one. The price is that shards are more even than a hash would make them, and that a series' plan depends on the fleet's size.

## Selection

Names, phases, plans, regions and vendors have at most 50 values, so a matcher becomes a bit mask. Devices and feeders
are numbers that rise with the key, so a matcher becomes a function that gives the next accepted number. For a regular
expression that is an automaton over the digits; using only its literal prefix would leave `.*1234567` and every
negation to a full scan. An expression whose automaton would be too large falls back to testing each device.

The selectors and the shard's share take turns to skip ahead. On one of 800 shards, samples included
(`go test ./internal/storage/synthetic -bench Select`):

| selector | µs |
|---|---|
| one that no generated series can match | 0.2 |
| one device | 2 |
| one feeder | 8 |
| `grid_tap_position{device=~"ied-5123456."}` | 8 |
| `{device=~".*1234567"}` | 74 |

Regions and vendors are tested series by series. The rarest region is about one series in 600.

## Samples

The shares are 55% decimal gauges, 20% counters, 15% states and 10% full floats; a fifth of the devices jitter, and 2% of
series have a gap on any day. They take 1.56 bytes a sample, and 6.46 as noise. `TestTheMix` holds them to that.

All of it is integer arithmetic, with two parabolas for a sine, so that every processor gives the same bits. No sample
depends on the one before: a counter is a line, plus the load's running total, plus bounded noise. So a minute of any
year costs a minute's work. Noise is uniform.

Nanoseconds a sample on one core of a busy AMD EPYC, best of 15, against an earlier prototype run beside it:

| stage | prototype, mix | now, mix | prototype, noise | now, noise |
|---|---|---|---|---|
| generate, sum and pack | 8.1 | 4.4 | 7.9 | 4.4 |
| generate and sum, as a witness | 4.2 | 2.6 | 4.0 | 2.7 |
| decode and sum | 3.8 | 2.6 | 5.8 | 3.7 |

The first version here took 7.1, 3.3 and 3.7 on the mix. Most of the gain is in the codec's loops
([decimal-codec.md](decimal-codec.md)). The generator's own part was to draw eight samples from one random number and to tell
the encoder when times are even.

## The reference

`sluice reference` shares only the definition of the fleet. It could use the plans' structure to find its 30 million series, but
would then share any mistake in it, so it tests all 1.5 billion against Prometheus's matchers, and checks the order label by
label. The nightly export takes it 10 s on 32 cores (280 CPU-seconds). A first version, which allocated a label set
for each series and converted and hashed in one loop, took 534 on a busier machine.
