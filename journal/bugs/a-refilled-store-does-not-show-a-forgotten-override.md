# A refilled store does not show an override that the logs had forgotten

**Class:** loss. **State:** fixed.

**Found by** a model that fixed [a refilled store's eras](a-refilled-store-named-only-its-last-era.md), in the simulator.

**How it showed.** As that bug did, but the shard had started several times before A was refilled. Samples that are set aside stay in `overridden`.

**Cause.** A log remembers its first leap and the latest three, and of the other overrides only the last. By the code, the same holds for every override before the adoption of a store whose log was lost.

**Fix.** At first none. A snapshot could carry its store's terms, which changes its format, and there was no time left to test that.
Keeping any store of a later era was rejected unbuilt: one of another branch would then stay, and an override could adopt it in place of the shard's writes.

Histories ended it. A store names only its current one, and the map knows how far that continues each earlier one.

**Test.** `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog`, case "its peer is of another", and `TestAStoreThatRejoinedAfterAnOverrideOfAnEarlierReleaseIsKept` in `internal/storage/replica`.
