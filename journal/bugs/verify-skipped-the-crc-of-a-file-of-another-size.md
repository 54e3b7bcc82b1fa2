# Verify skipped the CRC of a file whose size had changed

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently, and for import by a model that followed up leads in the handling of files.

**How it showed.** A CSV export was cut by 6 bytes, or had `stale` changed from `true` to `false`. `verify` said `complete`, and `import` saved the marker as a NaN reading. An edit that kept the size was caught.

**Cause.** A size that differed from the manifest's was taken to mean that the file had been converted, and the CRC was skipped without a word. So it was for any other name.

**Fix.** A single file is summed up as it is read, at the layer that has the manifest's compression, and must have its size and CRC under any name. That also covers a file that was compressed later, and saves a second read. One check cannot be made: a compressed export that was unpacked. Under its own name it fails. Under another it passes as before, by its trailer, and `verify` says what is unchecked.

**Test.** `TestVerifyFindsAnEditThatTheChecksumMisses`, `TestVerifySaysWhenItCannotCheckACRC`, and `TestVerifyFindsEveryCut`, which no longer spares a CSV's last cell, in `internal/format/files`.
