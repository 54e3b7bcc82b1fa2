# Import asked of Unix times whether 00:00 meant the day's end

**Class:** promise. **State:** fixed.

**Found by** a model that tested the replicas' fixes independently, whose load for rolling upgrades imports small files of shuffled rows.

**How it showed.** A CSV of 59 rows with Unix milliseconds was refused: "the time 00:00 follows the last time of its own date". Commit 3d8839f takes it. It stopped three of six runs.

**Cause.** The check for days that run past midnight looked at the order of every file's samples. In a small shuffled file, one series' rows may be rotated by chance.

**Fix.** It looks only at tables that write times of day, and no longer at Unix times or at files that are no tables. A first try left out all numbers, and so lost the check for `202705010000`.

**Test.** `TestUnixTimesHaveNoDaysEnd` in `internal/transfer/upload`.
