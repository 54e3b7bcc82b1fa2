# A cached result let a mutant pass

**Class:** flaky test. **State:** fixed.

**Found by** the full run of the tests.

**How it showed.** Two mutants in the recording of an override were not caught, one of them with `ok (cached)`.

**Cause.** A test of real processes builds the program itself, so Go's cache of results does not see a mutant in it. The other mutant needs a replica that does not take the override, which that test does not arrange.

**Fix.** All mutants run with `-count=1`, and the second has a test in which only one replica takes the override.

**Test.** `TestRestoresCatchMutants` in `internal/transfer/upload`. `TestThePeersOfAnOverriddenReplicaBeginALineage` in `internal/httpapi/admin`.
