# Import and `verify` stopped at the end of the first Arrow stream

**Class:** loss. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** A shell loop exported two days as Arrow into one file. Import saved 960 of the 1,920 samples with exit 0, from the file and from a pipe, and `verify` called it complete.

**Cause.** The reader returned at the first end-of-stream marker, and nobody looked at what followed. The readers of `native` and `ndjson` did.

**Fix.** After the marker there must be nothing, or just the footer that an Arrow file brings along through a pipe. Two joined Arrow files had the fault in another form: the last footer's offsets point into the first file.
So the last message must now end where the footer begins. Reading all the streams was the other choice, but each has its own schema and trailer, and the other formats refuse too.

**Test.** `TestJoinedFilesAreRefused` in `internal/transfer/upload`.
