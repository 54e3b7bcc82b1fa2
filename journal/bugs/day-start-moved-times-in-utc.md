# `--day-start` moved times that end in Z

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Given for one file of gas days, the flag also moved the early hours of another, whose times a program had written in UTC.

**Cause.** The refusal of the flag for times with a zone had been dropped, so that it could serve local times with offsets.

**Fix.** Times that end in `Z` refuse it again. Those with an offset still take it.

**Test.** `TestOtherColumnsThatSayWhenAreUsedOrAskedAbout` in `internal/format/mapping`.
