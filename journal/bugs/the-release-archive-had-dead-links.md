# The manual in the release archive had 21 dead links

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** The links were followed in an unpacked archive.

**Cause.** The archive left out files that the manual links to, above all the journal.

**Fix.** It includes the journal and the Go client's example.

**Test.** No Go test. `scripts/check-release`, which CI runs, has `scripts/check-links` check the unpacked archive.
