Replaced by [Each shard is an ordered log](an-ordered-log.md).

# Catching up by what differs

Every start catches up, so its cost is the cost of a restart. It must follow what the replica missed, not what it stores.

| Option | Why not |
|---|---|
| Replay the peers' logs from a position | An old or empty disk has no position to trust, and logs would have to be kept for a dead peer. |
| Hints kept by the writers | Query servers are stateless, and die with their hints. |
| Copy the peers' files | Costs everything, and cannot merge two peers that each hold half of what was saved. |
| Digests by day alone | A missed minute would copy the whole day: 1.9 GB for 700,000 series. |

So digests are kept by day and by minute, and a missed minute of 700,000 series fetches 115 MB. Where few samples differ among many,
one more pass sums the index by buckets of series, and only those series are fetched. One merge serves catch-up, fencing and repair; they
differ only in the rule for the value to keep. Where both peers' digests agree, one speaks for both, which halves a refill's traffic.

What went wrong on the way (432 million samples, on a busy machine):

- A refill ran at 62 to 75 million samples a second with the receiver on 1.5 cores. The guess was the round trip for each page, but merging
  two days at once changed nothing on one day's data. Goroutine samples showed the merge waiting for the store's log. Eight batches in
  the store at once, not two, gave 97 to 119.
- The bucket sums were one call for a whole day, with a timeout of five minutes. One schedule in 10,000 lost that call, and repair and fencing
  stood still. They are now paged like everything else.
- One series of a million samples over 174 days took 0.81 s to refill, most of it in JSON for the digests of its minutes. With binary digests,
  and none by the minute for a day that is nearly all missing, it takes 0.23 s; a start with nothing to copy takes 0.16.
- Under live writes the current minute always differs, by the writes on their way. Repair reads a minute only once its three digests have
  stood still for a round, and only once for those digests, so a contested sample does not cause a pass every round.

An idle replica has one timer. A peer's greeting counts as an answer, and carries the digest of the whole store, so repair costs an idle
shard no call of its own. 180 idle storage processes used 0.02 cores, which makes 0.27 for 2,400.

## Few series over many days

Such a store refilled twenty times as slowly as a usual one. We expected the calls, one for each day. Joining up to 31 thin days in a run gained only a third for one series, and lost
a sixth for ten. The profile then showed the head's digests: a map lookup for each 32 minutes, and every greeting adding up all minutes again. They are now kept by day, with each day's sum.
Million samples a second, from the start of an empty replica until it is ready; medians of three on 8 cores:

| Series × days | Before | Digests by day | And joined days |
|---|---|---|---|
| 1 × 3,000 | 6.0 | 10.0 | **18.2** |
| 3 × 3,000 | 18.1 | 27.4 | **37.4** |
| 10 × 1,000 | 45.9 | 55.8 | **57.9** |
| 100 × 300 | 103 | 112 | **119** |

Reusing a batch's pages of digests gained nothing that we could measure. What is left follows the minutes, not the samples: each has a digest of 16 bytes, and with one series nothing shares it.
