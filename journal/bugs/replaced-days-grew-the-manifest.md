# Replacements on very many days grew the manifest until nodes were killed

**Class:** crash. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** Seven to ten replacements, each of 20 series with 12,000 samples on days scattered over the years 1 to 9999, grew the manifest to 9 to 13 MB. The OS killed up to two replicas of 64 MiB.

**Cause.** Each segment of several days listed the days of all the replacements of its seal or merge, also those outside its own times. That is up to 457 KB each, which no budget counts.

**Fix.** A segment lists only its own days, and none if they take over 512 bytes. A missing list has always meant "any day", so the format is the same, and the cost is an inspection of more segments.
After 24 such requests the manifest had 32 KB at most. Lists that are already stored shrink at their segment's next merge.

**Test.** `TestASegmentRecordsLittleOfReplacementsOnManyDays` in `internal/storage/store`.
