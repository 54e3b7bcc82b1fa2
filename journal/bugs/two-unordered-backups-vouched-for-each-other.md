# Two backups in no known order brought deleted samples back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A folder had two copies of a backup of an earlier release, and a later one that showed a deletion. The restore asked nothing, and the deleted series was back. With one copy it asked.

**Cause.** Each copy found its samples in the other, which cannot supersede it, and then looked no further.

**Fix.** Such a sample is judged again by the backups that are known to be later.

**Test.** The cases "two in no order" of `TestARestoreNeverGuesses` in `internal/transfer/upload`.
