# Short stalls and stray files remain

**Class:** promise. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed, and why.**

- When many replicas return, [writes wait 2 to 3.4 s](../what-version-5-costs.md). The cause was not traced.
- The stray files of a table's job have [an entry of their own](an-overtaken-job-left-files-in-a-table.md).

**Fix.** None was tried. None loses data.

**Test.** No test yet.
