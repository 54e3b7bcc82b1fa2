# Resuming kept a NaN that a staleness marker had replaced

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** An export was stopped after a series with a NaN, which was then replaced by a staleness marker. `--resume` redid nothing, and moved `began` past the replacement.

**Cause.** It compared only the trailers' counts and checksums, and the checksum takes all NaNs alike.

**Fix.** Each piece already carries a sum over its NaNs' actual bits. The checkpoint and the root's answer now total those too. Work that an earlier release saved has no such total, so a range with NaNs is done again.

**Test.** `TestResumeRedoesANaNThatBecameAStalenessMarker` in `internal/transfer/export`.
