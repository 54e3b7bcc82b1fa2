# Up forgets outside credentials

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** If `cluster.json` is lost, `up` forgets a `--credentials` folder elsewhere, and starts without TLS or tokens.

**Cause.** Only that file records them. The same held for `--secure`, which is fixed: `up` now uses the credentials in its own folder.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestAClusterKeepsOutsideCredentialsWithoutTheRecordOfItsLastStart`.
