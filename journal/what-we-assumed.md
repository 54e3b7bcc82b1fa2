# What the code assumed, and which of it was wrong

The tests were written by whoever wrote the code, so they share its beliefs. We therefore read the code against the
source of what it relies on (Go 1.26, Prometheus's module v0.316.0, Pebble v2.1.7's `vfs`), fed its files to pyarrow and
DuckDB, and used a small cluster as the public interface describes it. Each fault below got a test that failed first.

## Wrong, and fixed

| The assumption | What is so | Test |
|---|---|---|
| A Parquet dictionary may hold a text twice. | pyarrow's `read_dictionary` numbers the distinct entries, so later rows shift. A label column whose value recurred could not be read as categories. Label columns now keep a map. | `TestPlannersToolsReadEveryTable` |
| What a log shows after a restart becomes durable with one more sync. | After a failed sync, Linux may go on showing pages that it will never write. A power loss then turned the log into damage. The records beyond the mark are now written again. | `TestWhatIsReplayedIsDurableAfterAFailedSync`, on a model of that kernel |
| `ParseForm` reads the body. | Only a form's. With another kind, `net/http` does not watch for a hang-up, and reads the rest at the first write, when no deadline is left. | `TestAnUnfinishedRequestIsDropped` |
| Cancelling a query frees its handler. | A blocked write ignores contexts. Exports knew that; remote read and the listings held their memory for 2 minutes. | `TestACancelledQueryDoesNotWaitForItsReader` in `prom` |
| A client gives a frame back before it asks for the next. | Remote read and stripes don't. A record that needed the whole window, such as one with 16 KiB of labels, then waited for ever: the frame that came back was too small to be worth a grant. | `TestALargeRecordFollowsAFrameThatIsStillHeld` |
| An admitted query can always advance. | Not past a record larger than its window, once others had taken every floor. See below. | `TestLargeRecordsPassAFullServer` |
| Every message is checked by its CRC. | Not one that was skipped, and a damaged id is a reason to skip. Its stream waited for it until a spare won. | `TestADamagedIDBreaksTheLink` |
| Nothing arrives on a broken link. | One connection can deliver a stream's end just after another broke, which replaced the error by a wait for the lost frame. | `TestAnEndDoesNotHideABrokenLink` |
| A link that fails has an unreachable peer. | The peer may only lack the memory to rent it. A write then gave up after 2 s, where it waits 10 s for a replica that is busy. | `TestLinksBeyondTheShareAreRentedAndThenClosed` |

For large records there were two options. Floors for the largest record would make each window 128 KiB instead of 16,
and admit far fewer queries. We took the other: admitted queries may stretch to 92% of the ledger, where
admission stops at 80% for floors and 88% with the windows' growth. That is room and not a proof. If very many
queries meet large records at once, some still end with `memory_budget`, and `sluice export` goes on from there.

## Right

| Relied on | Checked |
|---|---|
| Remote write | Prometheus retries network errors and 5xx, and 429 only if told to, so overload is a 503. It takes a 2.0 answer without counts of what was written for a failure; we always send them. It too refuses a 2.0 series without samples. |
| Remote read | The client matches the streamed content type with its space, and takes frames up to 50,000,000 bytes; ours stop at 32 MiB. |
| Matchers | `Prefix` is empty and `SetMatches` nil for an expression that ignores case, so postings and the head's sieve may trust both. |
| `vfs` | `SyncData` is `fdatasync`, and `Create` makes a new file and never truncates an old one. Neither makes a name durable: the store syncs the folder after a new log or segment and before the manifest names it, and again after the manifest's rename. |
| Export files | `renameio` syncs the file but not its folder. Checkpoints and the final rename sync the folder themselves. |
| Parquet and Arrow | Page checksums verify in pyarrow. A row group with a NaN has no bounds for its values, and a bound of zero covers both zeros. Arrow's dictionaries were already free of repeats. |
| Parquet's encoders | The library's split values, with and without AVX-512, its bit packing and its runs equal the format's definition, bit for bit, over a range of lengths and every width that we use. |
| Lists of names | Prometheus compiles nothing for alternatives that `regexp.QuoteMeta` leaves alone, which is the test in `isList`. |
| `net/http` | It clears the read deadline when it starts to watch for a hang-up, so `ReadTimeout` does not end a long export. It clears the write deadline after each response, and both on a hijack. `ErrAbortHandler` leaves out the final chunk: `curl` exits with 18. TLS offers HTTP/1.1 alone. |
| Raw system calls | They leave Go's monitor asleep, but a busy node still reads a cancellation. With one processor a node, exports, listings, surveys and fruitless scans of a head all stopped within 0.1 s of the hang-up. |
| Go's memory limit | It counts only what the runtime maps, so sockets' buffers are taken off it. A negative argument reads the limit, which is how `GOMEMLIMIT` can lower it. |
| cgroup v1 | On a running node the limit, the limit with swap and the one for TCP buffers all equal the budget, and `down` removes the group, with a paused node too. |
| cgroup v2 | Read, not run: the machine had v1. A group with processes cannot hand the memory controller down, and the code steps aside or says what to do. |
| The interface | Names, statuses, error codes, exit statuses and JSON shapes are as documented. A partial export and the `shards=` request for its gap added up to the reference's series and samples. |

## Tests that could not fail

`go test ./internal/dev/treesim -run Mutants -v -mutants` plants six faults. The four that move a cursor by a millisecond,
in an input or a pump, were caught as the tests stood: by 1, 16, 11 and 25 of 300 schedules. The other two were not.

- **A witness that confirms itself.** Inputs already avoid each other's nodes, so the check in `quorum.go` matters only
  when the data moves during a fetch from the third replica. `TestTheDataMovesOntoTheWitness` arranges that.
- **No trial of a spare for a slow node.** `TestASlowNodeIsReplaced` passed without it, because a link at a tenth of its
  speed passes for a silent or stuck one. `TestASlowDiskIsReplaced` has a replica that answers probes at once. It costs 3% of
  the time with the trial, and ten times the time without.

`TestCostFollowsTheResult` counted reads, and read-ahead made one read stand for many pages. A cursor that ignored the
postings then seemed to read 36% of the index. The test now counts pages, and finds 107%.

## Known, and left

- Linux cuts `SO_RCVBUF` down to `net.core.rmem_max` without an error. Links on a short path ask for a buffer of 1 MiB, and the
  measurements had it, since that limit was 4 MiB. Where it is the common 208 KiB they get 416 KiB. We have not measured that.
- Evenly spaced timestamps go into Parquet miniblocks of 512 values, which the format allows. cuDF took at most 64 until mid-2026.
- When an ancestor cancels past a frozen server, frames already queued for that server stay in memory, unreserved,
  until the link's lease ends some 8 s later.
