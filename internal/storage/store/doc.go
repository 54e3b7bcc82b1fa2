// Package store keeps one replica's samples on disk, as the state machine of its shard's log.
//
// The leader Judges a batch to make a command, the log orders the commands, and every replica Applies
// them. Equal commands in equal order give equal contents, series numbers and Results, whatever a
// replica's memory, timing and files. The store has no log of its own: after a crash it opens at
// its Durable index, and the replica applies the rest again.
//
// A key is written once, into the table of series, and a number stands for it everywhere else.
// Samples go into a memtable, which is sealed into immutable segments that are merged in the
// background.
//
// An idle store has no goroutine and no timer.
//
// For example, a leader turns the batch "volts is 230 at 12:00" into a command. Every replica then runs:
//
//	result, err := s.Apply(ctx, index, command)
//
// # Packages
//
//	Package under internal/storage/store  Job
//	------------------------------------  ----------------------------------------------------------------------------
//	(itself)                              Comparing writes, applying commands, and snapshots
//	version, budget                       The manifest and the views of the files; the shares of memory
//	scan, read                            Streams of series, pieces and labels; taking one series through its layers
//	compact, output, repair               Seals and merges; writing their files; scrubbing and mending
//	excerpt, offload, stub, sweep         Excerpts; leaving days to the archive, and their stubs; dropping empty
//	                                      series
//	command, value                        The encoding of commands, and of one live sample's value
//	verdict                               Which samples of a write are accepted, and whether later entries have
//	                                      changed that
//	table                                 The table of series, in memory and on disk
//	head, segment                         Samples, in memory and on disk
//	piece                                 The union of one series' layers, without what was deleted, cut into pieces
//	tree, disk                            The immutable B+tree, checksums and errors
//
// Packages version, command, table and segment specify the formats.
//
// # Seals
//
// A memtable is sealed when it is full, would take too long to replay, or covers 64 to 128 MiB of the log. It is also
// sealed at a deletion, when the disk is nearly full, soon after a replacement or a day's last writes, after six idle
// minutes, and after 50 minutes at the latest. If memory runs short meanwhile, writes slow down to the pace of the
// seal.
//
// # Caches
//
// Caches use memory that the ledger has idle, and give it back as soon as a request needs it. None can change an
// answer.
//
//	Cache        Holds                                                          Ends with          Share of the ledger
//	-----------  -------------------------------------------------------------  -----------------  -------------------
//	Pages        Checked pages of tables and segments, but no chunks. One scan  Their file         An eighth
//	             adds at most 512.
//	Matches      The series that a selector picks in one table file, up to 64   That file          A sixteenth
//	             KiB
//	Inventories  A list's names or values, each with a time in which it is      An edit or a mend  A twelfth
//	             known to have samples. New series, and values that are not
//	             known for the range, are looked up each time.
//
// # Removing data
//
//	Command                    At once                                     On disk
//	-------------------------  ------------------------------------------  -------------------------------------------
//	A deletion                 A tombstone hides the samples.              Within seconds, the store starts to rewrite
//	                                                                       each segment that holds any of them.
//	A replacement              The new values win.                         The same, within two minutes.
//	A cut                      As a deletion, of the series whose hashes   The same.
//	                           have gone to another shard.
//	A cutoff, for retention    Earlier samples are hidden and refused. An  Nothing, so it can be taken back.
//	                           export that starts before it fails, and
//	                           lists leave that time out. Steps that
//	                           began before the move may still read its
//	                           last day.
//	A purge, up to the cutoff  The cutoff can no longer go back past it.   Wholly expired segments are removed, and
//	                                                                       any other with expired samples is
//	                                                                       rewritten.
//
// One rewrite runs at a time, at roughly 150 MB/s. So a deletion that touches every day of a terabyte takes about two
// hours to leave the disk. No write waits for it. Then, or after a minute at most, the leader sweeps the table for
// series that have no samples left, and drops them through the log. Their keys leave the disk when the table's files
// have been rewritten.
//
// # When the disk fails
//
//	Event                                                     What the store does
//	--------------------------------------------------------  --------------------------------------------------------
//	Power loss or a kill                                      Opens at its last seal, by reading only its manifest.
//	The disk is full                                          It counts as full a little early, when there is just
//	                                                          room to seal the memtables, plus up to 8 MiB, and with
//	                                                          an archive to write one stub, so that days still leave.
//	                                                          The shard then gives it no more samples. Reads and
//	                                                          deletions go on, and so do writes once there is room. If
//	                                                          another program takes the room for the seal, the
//	                                                          memtables take up to 8 MiB more, for the writes under
//	                                                          way; a replica that is further behind waits for space.
//	                                                          Deleting whole days frees their files; any other
//	                                                          deletion hides its samples, and is purged once there is
//	                                                          room for a day. While no seal succeeds, a file with
//	                                                          replacements is freed only after the files with their
//	                                                          old values. At least 128 KiB are held back so that the
//	                                                          manifest can change, also while another program takes
//	                                                          all that is freed. With no byte free, the selectors of
//	                                                          waiting deletions may take about 20 KiB, and then only *
//	                                                          is taken.
//	A file is damaged, cut short or missing                   Only what needs the damaged blocks fails. The file is
//	                                                          rewritten from what is left of it, and the peers supply
//	                                                          the lost chunks, pages or keys. Keys that no peer
//	                                                          supplies are rebuilt from the table's postings and IDs.
//	                                                          A segment that does not fit is rewritten a part at a
//	                                                          time, up to the damage, unless the root of its tree is
//	                                                          lost.
//	One copy of the manifest is damaged or cut off            The other is used, and the next scrub writes both again.
//	A file's inode is damaged                                 It is mended like a missing one. Only fsck can free its
//	                                                          room, so a folder with such a file moves to
//	                                                          data_dir/undeletable when it is due to be deleted.
//	A seal fails                                              It is tried again within 15 s. Meanwhile the replica is
//	                                                          not ready, and hands over the lead.
//	The folder is another node's, is in use, or has a newer   The node refuses to start, and says which.
//	format
//
// On Btrfs, a node exempts the files of its log, its map and that reserve from copy-on-write, as chattr +C does, so
// that a full disk still takes elections and deletions. A snapshot of the data folder undoes that, and keeps deleted
// files on the disk. Btrfs also needs room for its own metadata.
//
// # Limits
//
//	What                                 Limit
//	-----------------------------------  -----------------------------------------------------------------------------
//	Samples of a series, days            None but the disk. How many days may be archived depends on the memory.
//	Series                               4.4 trillion in a shard's life
//	Memory                               The node's share for the store: 852 MiB of a 2 GiB cap, and 18 MiB of 64. A
//	                                     store whose memtable would hold under an hour of its series leases up to 60%
//	                                     of the ledger too, if requests leave that idle. Each open scan holds 2 MiB
//	                                     more, and may borrow from the ledger for a long range or archived days.
//	Active series                        None. See Sizing. With up to 11 million in 2 GiB, or 80,000 in 64 MiB, every
//	                                     replica keeps their numbers in memory, at 29 to 35 bytes each, and loads them
//	                                     before it is ready; beyond that, some cost a read. Beyond 16 million, or
//	                                     500,000, live samples are also checked against the disk.
//	Samples in random order              None. With one sample for each series and day, a store takes about 250,000 a
//	                                     second, as long as one bit for each series and day fits in a third of its
//	                                     memory. Otherwise each costs a read in every segment that overlaps it: 30,000
//	                                     to 130,000 a second while their pages fit the page cache, and far fewer
//	                                     beyond. Sort such a backfill by series or by time.
//	Days in one scan                     None. A scan of weeks or more borrows about 32 KiB for each segment, from
//	                                     memory that nothing else needs. Without that, each series costs two reads in
//	                                     each segment beyond about 60.
//	Series without samples in the range  A seal or a scan may pass over all series that the table holds, at about 30
//	                                     ns each. That shows only in exports of series with few samples, from a table
//	                                     with many times as many old series as active ones.
//	Free space for merging               A day of data, and a tenth of the store during a restore. A merge or a mend
//	                                     that has no room waits, and takes none that writes need.
//	Deletions that wait to be purged     4,096, whose compiled selectors may take an eighth of the store's memory, or
//	                                     4 MiB. Further ones wait. If the disk has no room for their purges, only * is
//	                                     taken. A replica that catches up holds twice that, and then waits for its
//	                                     purges. Each takes 1.5 KiB. A list of values, such as {id=~"a|b|c"}, adds
//	                                     about 160 bytes for each, and any other expression about 500 for each of its
//	                                     bytes. Waiting deletions slow a scan (journal/what-a-scan-passes-over.md) by
//	                                     about a fifth, or by half at the limit. One that spells out no part of a
//	                                     value, such as {id!="a"}, is tried on every series, so those have a limit of
//	                                     their own.
//	Values of one label                  None. They are listed in passes of 256 KiB. Each pass visits every group of
//	                                     the table, so millions of distinct values take minutes.
package store
