# A zone in the row of units was dropped

**Class:** wrong answer. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** Under `Timestamp,Power` and `UTC+1,kW`, every reading was an hour late.

**Cause.** The row of units used to be taken for the header, which gave the right zone by accident. Once it was skipped, nothing read it.

**Fix.** A zone above the first time counts, if it stands alone in its cell or in a row of units. That is done in the mapping, so it holds however the header was found.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestAMadeUpTableIsReadExactlyOrAskedAbout` in `internal/transfer/upload`.
