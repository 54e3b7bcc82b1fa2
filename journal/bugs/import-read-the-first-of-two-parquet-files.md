# Of two Parquet files joined by `cat`, only the first was imported

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** Two uncompressed files of one layout, with 100 rows each, gave the first one's rows and exit 0. pyarrow reads the same 100 rows.

**Cause.** A reader finds only the last footer. Its offsets count from the start of the joined file, and so point into the first file, whose pages fit if they have the same sizes.

**Fix.** The bytes that the footer does not describe are as many as precede the last file. Refusing any such bytes would be wrong, since the format allows gaps, and a Bloom filter need not state its length.
So the reader looks at that offset for the seam, `PAR1PAR1`, and refuses the file if it is there. A file without undescribed bytes costs no further read.

**Test.** `TestJoinedFilesAreRefused` in `internal/transfer/upload`.
