# The first SIGTERM did not end a wait at a stalled pipe

**Class:** hang. **State:** fixed.

**Found by** a model that tested the fixes to exports independently, as a lead.

**How it showed.** An export whose reader had stopped reading ignored SIGTERM until a second one came. So did `import -` and `verify -` whose writer had stalled.

**Cause.** The signal ends a context, and a read or write of a pipe does not look at one.

**Fix.** Those calls run in a goroutine, which the command leaves behind when its context ends. So do those at a FIFO that is named as input or as `--out`. Standard output takes no deadline, and to make it non-blocking would change it for the other programs that share it. It costs a goroutine for each block that is written to standard output.

**Test.** `TestAnInterruptEndsAnExportWhoseReaderHasStalled` and `TestAnInterruptEndsTheWaitForStandardInput` in `internal/cli`. `TestTheWaitAtAFIFOEndsWithItsContext` in `internal/format/files`.
