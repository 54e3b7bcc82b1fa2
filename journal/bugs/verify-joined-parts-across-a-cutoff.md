# Verify joined parts from both sides of a move of the cutoff

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** A day expired between the two parts of an `--all-time` job. `verify` printed a complete trailer, though 100 series had 72 samples and 100 had 48.

**Cause.** [The check for a day that expires midway](a-day-expired-in-the-middle-of-a-backup.md) compared the lanes of one export, and not the parts of a job.

**Fix.** `verify` fails if one part has samples from before another's `whole_from_ms`, and names the part to export again. A restore still takes such parts, as each decides only from its own cutoff.

**Test.** `TestPartsFromBothSidesOfACutoffDoNotJoin` in `internal/transfer/upload`.
