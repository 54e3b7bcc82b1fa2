# A misspelt `--credentials` stayed for every later start

**Class:** promise. **State:** fixed.

**Found by** a model that tested failed starts independently.

**How it showed.** `sluice up --credentials` with a folder that does not exist failed, as it should. So did each plain `up` after it, with the same message, and no flag took the folder back. The last release does the same.

**Cause.** `up` keeps the last credentials, and saved the new folder before anything had read it.

**Fix.** It reads the folder's authority first. A folder that has an authority but lacks a node's key is still kept; naming a sound one replaces it.

**Test.** `TestUpDoesNotKeepCredentialsThatItCannotRead` in `internal/dev/e2e`.
