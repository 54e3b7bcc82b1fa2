# A printed correction relabelled the whole input

**Class:** loss. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** One of ten meters had been `estimated`. The command that import printed for its correction, `--label status=estimated`, doubled the other nine: 192 kW for 102. For two files, of `kw` and of `kvar`, it printed `--label column=kvar`, and kW overwrote kvar.

**Cause.** The command was worked out from the series that had a kin, but a flag moves every series. The second run trusted any stated label. Of the lone columns of several tables, only the last was kept.

**Fix.** The comparison also sums up the series that are saved under their own labels, and prints no command that would move one, nor a `column` for tables that differ in it. A flag that overrules a status column no longer ends the search for kin.

**Test.** `TestNoPrintedCorrectionMovesOtherSeries` in `internal/dev/e2e/planners`.

**Cost.** Such a correction gets advice and no command: split the file, or delete first.
