# Up forgot outside credentials

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** If `cluster.json` was lost, `up` forgot a `--credentials` folder elsewhere, and started without TLS or tokens.

**Cause.** Only that file recorded them, and it looks disposable, since it is mostly process ids. The first fix, for `--secure`, inferred them from a folder `credentials` beside it.

**Fix.** Before any node starts, `up` and `start` write the folder's path to the file `secured-by`. A symbolic link named `credentials` would have needed less code. But that name may be taken by credentials that the cluster had earlier, whose tokens would then return.

**Cost.** A folder that cbf88cf3 started has the record only from its next `up` or `start`.

**Test.** `TestAClusterKeepsOutsideCredentialsWithoutTheRecordOfItsLastStart` in `internal/dev/e2e/teams`.
