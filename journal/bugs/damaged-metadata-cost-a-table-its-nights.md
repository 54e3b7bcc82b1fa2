# One bad bit in a table's metadata made the next job drop or delete sound nights

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With a bit flipped in a night's manifest, or that file cut after its header, the next job deleted the night's current data file. The same damage to the list of manifests made it commit a snapshot without earlier nights. Both exited with 0. A schema without fields gave a panic.

**Cause.** Avro's deflate has no checksum, and a file that ends after its header is valid and empty. Whatever decoded was believed, and what it did not name was garbage.

**Fix.** Each Avro file has a checksum in its header. Avro's snappy codec has one of its own, but pyiceberg needs another package for that. For the last release's files, which have none, a list is compared with its snapshot's totals and with the folder, and a manifest with its export and with the files that exist. If that fails, nothing is committed or removed.
Our first version only compared the totals. That cannot see a flipped letter in a manifest's name.

**Test.** `TestDamagedMetadataCostsATableNoNight` in `internal/transfer/lake`, with and without checksums.

A second tester found that one lost manifest then stopped all other nights. A missing name now counts against the list only if an unlisted manifest has its length, and its date or digest. The length alone was not enough, as a third tester showed: any replaced manifest could have it.
