// Package catalog says which day files make up each backup in a bucket or a folder, and reads that.
//
//	catalog.json                 the Head, and the only object that is ever replaced
//	backups/RUN-RANDOM.json      a Manifest: the days of one backup
//	holds/RUN-RANDOM.json        a HoldRecord: holders and gaps, in case an older Head is put back
//	days/DATE/RUN-RANDOM.json    a List: the files of one day
//	days/DATE/RUN-RANDOM.day     a day file
//
// Backups share the lists of the days that have not changed. So one costs what has changed, and a line for each day.
//
// Each JSON object has a "version", its "content", and as "checksum" the XXH64 of that content without blanks.
// Package dayfile specifies the day files.
//
// # Contents
//
//	Object                     Holds
//	-------------------------  ---------------------------------------------------------------------------------------
//	catalog.json               The cluster that may add backups, the last run's number, the backups, an unfinished
//	                           run's draft, the storage nodes' hosts, the clusters that archive from here or were
//	                           restored from here, the days that were damaged at a take-over, and the names in holds
//	                           that it has taken in
//	holds/RUN-RANDOM.json      A copy of some holders and of those days, in case an older catalog.json is put back
//	backups/RUN-RANDOM.json    For each day of one backup its tally, and the name of its list. For each shard, the
//	                           index up to which it has the deletions. The copy of the cluster that made it, and its
//	                           storage nodes' hosts.
//	days/DATE/RUN-RANDOM.json  A list: for each shard a remainder, a modulus, a tally and its files. The first, and
//	                           those marked continues, divide the keys among them; up to seven patches follow. Only
//	                           series whose hash has that remainder count. Each comes whole from the last file that
//	                           has it.
//	days/DATE/RUN-RANDOM.day   A day file: sections, a directory and a footer. Integers are little-endian, and
//	                           checksums are CRC-32C.
package catalog
