# A task's message killed the server that it named

**Class:** crash. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** With the read token and no `export_to`, four messages of 340,000 empty objects killed a leaf of 64 MiB. Twenty requests to settle a series of 85,000 labels killed a root.

**Cause.** JSON was decoded with only its own size reserved, or nothing. Three bytes became a struct of 64, in a slice that grows by copying.

**Fix.** `params.ReserveJSON` counts a message's commas and brackets, and reserves for each. Tasks, polls, searches, `after`, `through`, overrides and settling pass through it. A search, which goes to up to 256 servers, may have 16 KiB,
and a task may not miss more shards than there are. The reports of jobs and withdrawals hold no lists or maps, and were left as they were.

**Test.** `TestAMessageIsDecodedOnlyWithMemoryForIt` in `internal/httpapi/task`, and `TestDecodingJSONTakesWhatWasReserved` in `internal/httpapi/params`.
