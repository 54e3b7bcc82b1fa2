# A placer that restarted behind a cut link never became ready

**Class:** hang. **State:** fixed before any release.

**Found by** its author (a model), by reading the code after [another bug with a cut link](a-cut-link-made-two-placers-duel.md).

**How it showed.** In a test on a simulated clock, the link between two sites was cut, and a placer restarted in the site that does not lead. It still lacked the map 30 s later.

**Cause.** A restarted placer asks the first placer that answers it for a round. That one was in the third site, and left the round to the true first placer, which cannot reach the one that has restarted. Without sites this ends after 10 s, when the map leaves the silent nodes. With sites they keep their seats.

**Fix.** If the first placer of all has been silent to it for 10 s and is still the first, a restarted placer runs the round itself.

**Test.** `TestAPlacerThatCannotReachTheFirstBecomesSure` in `internal/storage/placer`.
