# A forgotten leap lowered the name of an edit, and a held-up edit undid a correction

**Class:** loss, in no release. **State:** fixed.

**Found by** a model that tested [the names of edits](a-late-call-met-its-index-after-an-override.md) independently.

**How it showed.** A shard had an override, and later three restarts of all its replicas. A root was cut off for 1.5 s while it held a replacement. A correction through another root got 204. Then the held replacement got 204 too, and undid it.

**Cause.** An edit's name has a hash of the override's leap, and a replica remembers only the first leap and the latest three. Once it was forgotten, the name fell. The root took only a higher name for a new edit, and so did not notice the correction.

**Fix.** The hash is 0 where the leap is not known, and servers compare names through `wire.MayFollow` and `wire.CompareEdits`, which pass over such a hash. A name from another override counts as possibly later, even if it is lower.

**Test.** `TestAnEditIsStaleAfterOneWithALowerName` in `internal/write`, and `TestTheOrderOfEditsDoesNotDependOnWhoRemembersTheLeap` in `internal/link/wire`.
