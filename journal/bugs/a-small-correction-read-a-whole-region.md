# A small correction read a whole region

**Class:** slow. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** Replacing two samples of one meter exported 400,000.

**Cause.** A series without a name may lack any label, so each label got a selector of its own, such as `{region=~"north"}`.

**Fix.** Each selector also limits the other labels, while all fit in 128 KiB. A replacement reads only those series that a listing shows to have kin.

**Test.** `TestEverySelectorOfANamelessSeriesIsLimitedToItsMeter` in `internal/transfer/upload`.
