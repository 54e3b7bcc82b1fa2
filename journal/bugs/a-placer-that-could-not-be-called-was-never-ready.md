# A placer that could not be called was never ready

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A firewall let one site call the site that led the map, but not the reverse. A placer there restarted, and waited for its copy of the map for ever, though the map had a quorum.

**Cause.** A restarted placer ran a round itself only if the first placer was silent. Here the first one answered, but could not call back.

**Fix.** It also runs a round once it has waited for 10 s for a first placer that is sure and has a quorum. A placer on an emptied disk does the same.

**Test.** `TestAPlacerThatTheFirstCannotCallBecomesReady` in `internal/storage/placer`.
