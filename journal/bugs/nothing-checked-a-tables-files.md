# Nothing checked a table's files

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The job called a night fresh whose table had lost its file, and `verify` passed. A new export, which the manual advised, left a damaged or cut file in the table. And an expired night that had lost its own file was printed as `complete`.

**Cause.** A quiet night was not looked at, a file with the same name and CRC was taken over if it merely existed, and `verify` passed over tables. Expiry was tested before the files.

**Fix.** Each run compares its nights' files in the table with a listing, and copies again what is missing or has another size. That costs two requests for each night and table. Only a refresh takes files over. A manifest records each file's CRC, and `verify` reads the tables; with `--server` it names their stale nights. Where the last release recorded no CRC, it checks those of the pages. At first it did not, and called such files sound, as it did with a damaged `metadata.json`; a second tester showed both. That file now has a checksum too. An expired night that lacks a file fails.

**Test.** `TestAQuietNightGetsItsLostFilesBack` in `internal/transfer/lake`, `TestVerifyFindsWhatIsWrongWithATable` in `internal/dev/e2e/nightly`, and the end of `TestExpiredNightsAreLeftAlone` in `internal/dev/e2e/retention`.
