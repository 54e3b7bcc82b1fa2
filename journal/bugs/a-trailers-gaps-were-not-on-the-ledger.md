# A trailer's gaps were not on the ledger

**Class:** promise. **State:** fixed.

**Found by** a model that read the code, and then shown on real processes.

**How it showed.** All 24 shards were down. Eight clients asked a root of 64 MiB for an export with `allow_partial`, after a series with a label of 30,000 control characters, and were slow to read. The root died.

**Cause.** A trailer names each gap with the labels of the series after which it begins. The root kept those, and made JSON of them, without a reservation: here 4 MB a trailer, in several copies.

**Fix.** A result reserves for each gap before it hands it on, for exports, tasks and trailers alike (`internal/query/gapmemory.go`). That is 512 bytes and 25 times the labels' size, so 4 MiB for 800 gaps with labels of 200 bytes.
If there is no room, the result ends with `memory_budget`. The eight clients now get that, and the root peaks at 38 MB.

**Test.** `TestATrailersGapsAreOnTheLedger` in `internal/dev/treesim`.
