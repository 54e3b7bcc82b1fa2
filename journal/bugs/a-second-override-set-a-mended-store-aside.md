# A second override set aside the store that it was adopting

**Class:** loss. **State:** fixed, before any release had it.

**Found by** a model that read the code of adoptions.

**How it showed.** A mend had put the only store ahead of its log. An override ended before its first entry, and at the next one the replica moved that store to `overridden`.

**Cause.** The adoption fills the log with empty entries, in the last term before the override. After two overrides that term is of a later era than the log. So the entries looked like new ones that the store would skip.

**Fix.** The check for that passes the adoption's own entries.

**Test.** `TestAMendedStoreIsAdoptedAtASecondOverride` in `internal/storage/replica/raft`, with a mutant.
