# An upgraded root forgot what an older root had cancelled

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for cancelled exports](a-cancelled-export-went-on.md) independently. That fix brought it, and no release has it.

**How it showed.** One of two roots was upgraded. A stalled export was cancelled on the other, went on at the upgraded one, and ended with exit status 0 and all 28,776,303 samples. With two old roots it failed with `cancelled`.

**Cause.** A node remembered an id only if the message said that the query had run. The last release does not know that field.

**Fix.** The field now says the opposite, that the query is still being sought. A message without it is remembered, as it always was.

**Test.** `TestACancellationByAnEarlierReleaseIsRemembered` in `internal/httpapi/status`.
