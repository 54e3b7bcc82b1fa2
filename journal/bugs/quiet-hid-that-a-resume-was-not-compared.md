# `--quiet` hid that a resumed export was not compared

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to exports independently, as a lead.

**How it showed.** A backup with `--all-time --resume --quiet` kept the series of an earlier run, which may lack later writes, and printed nothing.

**Cause.** Only the servers' warnings got past `--quiet`.

**Fix.** This warning does too, as it also says that data may be missing. A nightly job of a day that has ended is compared, and stays quiet.

**Test.** `TestAResumedExportThatIsNotComparedWarns` in `internal/transfer/export`.
