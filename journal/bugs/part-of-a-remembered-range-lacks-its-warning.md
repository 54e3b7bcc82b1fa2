# Part of a remembered range lacked its warning

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A meter reported each minute for ten days, and then every 15 minutes for four. `sum(kw)` over the last three days lacks it at every hourly step, and warns if it is computed. Cut from the remembered 14 days, it did not warn.

**Cause.** A series' pace was judged by the majority of its gaps in the whole range, and the cache replays that verdict for any part. So the computed 14 days were wrong too: they lacked the meter for four days, in silence.

**Fix.** A series also counts as too sparse if anywhere three gaps in a row exceed the look-back, are equal within an eighth, and make a step miss it. What holds in a part of a range then holds in the whole. A run of samples is skipped only if no eight of its gaps span two look-backs, which costs one subtraction for eight samples.

I first wanted the cache to give parts only of results in which no series missed any step. That is exact, but one outage among millions of meters would end every sliding range's reuse. Two gaps in a row would take a meter that comes back for one reading during an outage for a slow one.

A tester then used gaps of 13 and 17 minutes, which make no streak, and also got a false warning for a sound part. So a range is now cut only from one that begins on the same day. A zoom is computed anew, and a sliding range can differ from a computed one only by the verdict on less than a day at its start.

**Test.** `TestPartOfARememberedRangeKeepsItsLookBackWarning` in `internal/dev/e2e/queries`.
