# One replica salvages, after it has applied its log

## The problem

When no replica could read some samples, [each store dropped them by itself](giving-up-damaged-samples.md), at whatever place in the log it was. But the log holds writes, and not their outcomes. A store that had dropped a sample, and then applied a write of another value for its time, saved a value that its client had been told was refused.

The first fix logged every conflict before it was reported, and had such a store look ahead for that entry. It cost each conflict a second round, and left three cases open: a refusal by an earlier release, a refusal that the next leader had forgotten, and a plain repeat that only one replica applied after the loss.

## The rule

No write is applied to a store that has dropped samples, except those that were sent afterwards. One replica, the seed, does this, and the others copy its store:

1. It [undoes mends from beyond its log](provisional-mends.md), and mends what its peers can supply. They no longer move, so a peer that is behind lacks what it cannot supply. One that is away fails the attempt.
2. It applies the rest of its log, without each sample that was refused, or may have been.
3. It makes that durable, with the entry that records the loss.
4. It drops what nobody can read, and all that this may have replaced.

A crash before the end of step 3 finds the damage still in place, so the same samples cannot be compared again. A later crash replays nothing.

## What is dropped in step 2

| Option | Outcome |
|---|---|
| All samples that a write has for a series whose comparison failed | Wrong. Of two values for a free time, the first goes with its damaged neighbour, and the second, which came alone and was refused, is saved. A mutant shows it. |
| **Each time by itself, reading only what that time needs** | Chosen. Whether a sample is dropped then depends on its series and time alone. Only an entry that has met damage is applied this way. |

That loses confirmed samples between lost ones, but only in entries from before version 5. That version logs only accepted samples.

## When keys are lost

Lost keys stop both applying and sealing. The seed gives them up, which ends the generation that commands name, and then applies the log's writes as if they named the new one. The manifest counts such breaks apart, so it does the same after a crash.

An item names its series by a key or by a number. A key is always safe, and so is a number from before the loss. A later number is safe only if each key since was new for the leader too: a lost series' key seems new here, and shifts all later numbers.

- A leader of version 5 logs only new keys. An `Accepted` entry, or a roster that names its nodes, shows that its term, and each later one, is of that version.
- After any other entry with keys, the seed doubts the numbers from there on, and drops their items. The first doubted number is sealed with the store's state.
- A dropped replacement must not leave the old value. So if a later `Replace` may name a series by a doubted number, the items with keys go too.
- It can only have given more numbers than the leader. So an item with its highest number shows that the two agree, and ends the doubt.

An entry that the log has lost may have added series, so that doubt never ends. It may also have been a deletion, so later accepted samples replace what they meet.
A doubted `Drop` may take the wrong series. The seed then gives up the writes that are left, durably. Deletions still apply. A replacement among those writes is lost like any other, so its old value stays.
If thousands of deletions wait for a damaged segment, the damage has to go before the log's end. That, like a lost entry, costs the writes only if some are from before version 5.

## What it costs

The shard stands until a second replica has copied the seed's whole store. Replicas' files differ, so nothing of its old store can be kept. On real processes on one busy machine, with 372 MiB and one small segment lost everywhere, writes stood for 3.1 s. By calculation, 495 GB at 100 MB/s take 83 minutes, and twice that while both peers share the seed's link. Deleting the damaged range stops nothing, so the runbook tries that first.

Two ways to shorten it were not built: lending to one peer at a time, which halves it but lets a peer that cannot finish starve the other; and copying before the freeze, which needs room for two stores and a copy that accepts damage.

## Evidence

`internal/storage/replica/salvage` has a test for each rule, and a mutant of each. Its random test has racing writes and edits, three stores at different places in the log with random damage, and power cuts at random syncs. In 6,000 runs the seed showed no value that a sound store does not.

The shard's simulation loses a sample on all three replicas, against which a write in their logs was refused, overrides, and crashes any of them meanwhile. That happened in 383 of 1,200 schedules, and all passed. With the damage dropped first, 8 of 60 schedules showed the refused value.

## The salvage stops guessing

For one release, the seed tried to keep the late samples that fd531f7c had logged within a lost chunk. That release also logged its refusals, but not if the leader was deposed at the wrong moment. So the seed read those records, and beyond them kept only what fell between the times of a chunk that *seemed* evenly spaced by its ends and its count. It took a note on the disk, a mark in the log's state and a reader of the records. A chunk with one late reading seems even too, and then the refused value came back.

| Option | Outcome |
|---|---|
| Keep the guess | A wrong value, rarely, and nothing says which. |
| Trust only the records | More wrong values. The simulation had shown one. |
| **Drop every write from before version 5 that falls within a lost chunk** | Chosen. It loses a little more, and only if the damage comes while such writes are still unsealed. About 150 lines go. |

I then tried to break what was left of the promise: an override of damage may lose writes and edits, but shows nothing that was refused. [It broke twice](bugs/lost-keys-let-a-refused-value-in.md), both times through lost keys. Giving up the whole rest of the log would have mended that in one line, but also loses replacements, whose old values then show. So only the old writes are dropped.

One suspicion was wrong. A shard reaches version 5 in the middle of a term, and the seed takes one accepted entry as proof that all of that term's keys were new. A test with both kinds of entry in one term did put a sample into another series. But one term has one leader, and a program that can log accepted entries logs only new keys at version 4 too, so no real log looks like that test's.

A lost entry stays beyond help. It may have been a write, a replacement or a deletion, and guessing the last two would drop everything older.
