# An override waited for each placer in turn

**Class:** hang. **State:** fixed before any release.

**Found by** a model that timed overrides beside machines whose packets were dropped.

**How it showed.** If the map had no quorum, `sluice override` took 28 to 49 s, and otherwise 3 to 4 s. The release before took 4.5 to 6 s.

**Cause.** Before it rebuilds the map, the server makes sure that no node reaches a quorum. It asked them one after another, and each waited out its calls to the dead.

**Fix.** It asks all at once, beside its own round. Stopping at the first no would be as quick, but a server that is cut off with one placer could then rebuild a map that is alive.

**Test.** `TestARebuildWaitsForNoNodeAfterAnother` in `internal/storage/placer`.
