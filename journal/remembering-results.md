# Remembering results, and no roll-ups

Asked for a year's hourly peaks again, VictoriaMetrics answered in 2 ms and Sluice in 440, as the first time.
A cache of ours had to keep the promise that every saved write appears.

Unless it says otherwise, a figure here is for 200 of 2,000 series and a year of minutes, on two shards and four cores of a busy virtual Zen 5.

## Results or roll-ups

| Option | Gains | Verdict |
|---|---|---|
| A minimum and maximum beside each day's piece | 1.6 times, in an earlier spike on 2,000 series. It still visits 365 segments on two replicas. | No. It changes the format, and serves only steps of whole days. |
| Files of hourly maxima, 60 days to a piece | 23 to 72 times in that spike, for 3.5% more disk | No. A feeder's peak is a maximum of sums, which no roll-up of single series gives. Sums would not keep their bits, and each edit would have to reach the files through the log. |
| Results, on the query server | Over 100 times, for any expression | Chosen. The first time gains nothing, so [that was made faster too](long-ranges.md). |

## What shows that a result still holds

| Fact | First query | After a late sample of another series | Verdict |
|---|---|---|---|
| Its age | Free | Not noticed, nor one of its own | Wrong |
| Writers tell the cache | Free | | No. Writes come through any server, and losses through none. |
| A tally of the selected series | A sixth of its CPU | 5 ms | Built first: "Remember the results of long queries, and confirm them by tallies" |
| The *version* of its days: which open store answers, and its last entry that changed them | One round trip | All is computed again. In a fleet some sample is always late. | |
| A version at first, and tallies once that has changed | One round trip | 250 ms once, and then 5 ms | Chosen |
| A tally of the very pieces that were used | Free | 5 ms | Not built. It needs a new record through every tier, and a rule for streams that were opened again. The second query would pay for the scan. |

Replicas remember a long tally in periods of 32 days, so the 5 ms are the digests of one period.

Both facts are taken before the computation, from two replicas that acknowledge each other. Three things were not obvious:

- **Two versions need not be equal,** since each store counts from its own start. They confirm each other if each replica has applied the other's last change. Otherwise the computation could read the third replica and the one that lags, and miss a write that the version already shows.
- **Equal tallies do not show that nothing has happened.** A sample can come during the query, count in its result, and be deleted. A second tally after the query does not close that: a follower applies a write [before the leader does](followers-commit.md), so the computation may see a write that neither tallying replica has yet.
  So the shards' last edits must be equal at every use. The price is that any deletion or correction on a shard ends the tallied results that read it.
- **A loss removes samples without an edit.** That is what the second tally is for.

The cutoff is part of the fact, and the computation is given that same cutoff. So a year's dashboard is remembered although retention has taken its first days.

## Ranges that slide

Today changes all the time, and its tally costs about as much as a small query. So only the steps that read nothing of today are kept, and the rest is computed and joined to them series by series.
An entry is not extended: the next day's first query computes all again. That costs one query a day, and spares the code that would join two entries and their facts.
Six-hour dashboards get nothing. The peer's cache gave those only 9%.

A remembered result still took as long as the peer's, 4 ms with gzip, and most of that was text. So the body is kept too, under the identity of its result. That made it 2.7 ms.

## Tests

`TestModelOfTheCache` compares each answer with a fresh one while samples come late, are corrected, deleted and lost, also during a query, while a replica lags, the cutoff moves both ways and the days pass. It catches each of 14 mutants.
`TestARememberedResultFollowsItsSamples` does the like on real nodes, with a split and a restart.
