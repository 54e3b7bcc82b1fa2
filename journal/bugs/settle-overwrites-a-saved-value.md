# `settle` overwrote a value that was saved while it waited

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** One replica is frozen, and `settle --value 110` waits 3 s for it. Meanwhile a replacement saves 230, with 204. `settle` then exited with 0, and the export showed 110.

**Cause.** It looked whether the sample was contested, and then sent a plain replacement.

**Fix.** Each replica's answer names the last edit that it shows, and the replacement carries that. The leader already refuses a call that names an older edit than its own, so the log needs no new entry. Such a request shares no call, since it must fail alone.
After any edit in between, `settle` gets 503, and its next try looks again. A replica of an earlier release names no edit, which has [an entry of its own](settle-failed-in-a-rolling-upgrade.md).

**Test.** `TestAConditionalReplacementFailsAloneAfterAnEdit` in `internal/write`.
