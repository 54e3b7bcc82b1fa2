# An export from a pipe was saved before its trailer was checked

**Class:** wrong answer. **State:** fixed.

**Found by** a model that listed the faults which the manual admitted, and reproduced them.

**How it showed.** An `ndjson` export with one changed digit came through a pipe. The import exited with 1, but all 1,000,000 samples were saved, the changed one among them. Only `--replace` could then put it right.

**Cause.** A file is read twice, to verify and to send. A pipe can be read once, so it was sent as it was verified.

**Fix.** The samples wait in a temporary file until the trailer has been checked. The spool for tables would have done, but it takes about 11 bytes a sample and sorts what is in order, so they are stored as chunks.
A move between clusters through a pipe now needs room in `$TMPDIR` for the export as `native`, and sends only after the export has ended. A large one is split with `--plan`, as before.
A piped export now also gets the checks for generated series, missing shards and labels that join two series before anything is sent.

**Test.** `TestAnExportFromAPipeIsVerifiedBeforeAnyOfItIsSent` in `internal/transfer/upload`.
