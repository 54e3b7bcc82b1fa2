# A resumed export of steps named a cutoff that it did not use

**Class:** promise, in no release. **State:** fixed.

**Found by** a model that read the code of [the one cutoff of a result](../one-cutoff-for-a-result.md).

**How it showed.** An export with steps was resumed after the cutoff had moved by a day. It rightly kept its first cutoff, but said that the samples before the new one were skipped.

**Cause.** The notice was printed where the client asks for today's cutoff, before the job had chosen between that and its checkpoint's.

**Fix.** It is printed after that choice.

**Test.** `TestReadersFromTheBeginningHaveOneCutoffOrFail` in `internal/dev/e2e/retention`.
