# Some inputs of a node had no limit

**Class:** crash. **State:** fixed.

**Found by** a model that went through tasks, bodies and the files of a bucket, after an independent tester (a model) had killed nodes with two of them.

**How it showed.** Only in tests. The first three need a handmade request, or a file that is malformed and has the right checksum.

| Cause | Fix | Test |
|---|---|---|
| A list that was read by its name alone could have a part of no shard, by whose modulus a reader divides. | Every list is checked. | `FuzzReader` in `internal/format/catalog` |
| A day file's key could grow with each row. | It is held to the longest key. | `FuzzRows` in `internal/format/dayfile` |
| A task kept the URLs of a poll, which may be megabytes, off the ledger. | They stay reserved. | `TestTheSourcesOfAPollStayReserved` in `internal/transfer/worker` |
| The statistics kept up to 64 MiB reserved while a slow client read. | They keep only the answer's size. | `TestStatisticsKeepOnlyTheirAnswerForASlowClient` in `internal/httpapi/prom` |

**What had a limit already.** Forms and JSON bodies are capped, and reserved by their bytes and elements. A task's layout and columns are checked, and it reserves the readers of its files. A store's errors and listings are capped, as are a day file's tail, indexes, blocks and chunks.
`FuzzMessage` (tasks), `FuzzMetadata` and `FuzzAvro` (tables), `FuzzFile` and the two above ran for 90 s each, and found no more.

**Left as it is.** A late write that waits for a hung bucket keeps its memory on the leader for up to 3 s after its sender has gone. A wholly remembered answer is on the ledger, but opens no query, so `sluice cancel` cannot end it.

**Cost.** None.
