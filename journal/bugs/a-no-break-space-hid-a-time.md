# Times with a no-break space were not read

**Class:** promise. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A column of periods had U+00A0 before "to", as web pages and spreadsheets put in. Import said that none of the columns held dates.

**Cause.** Only a plain space counted as one in a time.

**Fix.** Every kind of space is made a plain one before a time is parsed.

**Test.** `TestAnySpaceInATimeIsASpace` in `internal/format/mapping`.
