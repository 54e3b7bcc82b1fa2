# A test of crowds depended on who answered first

**Class:** flaky test. **State:** fixed.

**Found by** repeating `TestACrowdWaitsForABusyFirstPlacer`. It failed once in 393 runs, and once in 1,200.

**How it showed.** A client that should have turned to a second placer had noted none.

**Cause.** The test looked at who had answered. The busy placer answers 1.2 s after the second is asked, and their rounds pause at random for up to 2 s when they overtake each other. That is from reading the code.

**Fix.** The test counts the placers that are asked.

**Test.** The same, in `internal/storage/placer`.
