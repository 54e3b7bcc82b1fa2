// Package version knows which files and memtables make up a store at each moment, and changes that durably.
//
// Three types describe a store, each built on the one before:
//
//   - [Contents] are what the manifest lists: tables of keys, segments of samples, excerpts, tombstones,
//     and the [State] that the log's commands have decided up to the durable index.
//   - A [Checkpoint] is contents whose files are open. They stay readable until its last user releases it,
//     even after a later checkpoint has removed them from the folder.
//   - A [View] is a checkpoint with the memtables that hold the later commands.
//
// A [Set] owns the folder and the current view. It keeps these invariants:
//
//   - Files and contents never change once they are published. Only the active memtable does.
//   - A file is synced before a manifest names it, and is removed only after a durable manifest has dropped it.
//     So a crash leaves the contents of one commit, and files that no manifest names, which Open removes.
//   - A commit publishes its files and retires the memtables that went into them in one step.
//     No view has a sample twice, or lacks one.
//   - A commit that frees space succeeds on a full disk, by way of the [Reserve].
//
// A reader acquires a view, and a merge commits its output:
//
//	v, err := set.Acquire()
//	...
//	defer v.Release()
//	merged := ... // written from some inputs among v.Segments
//	err = set.Commit(version.FilesOf(merged), nil, func(c *version.Contents) {
//		c.Segments = version.ReplaceFiles(c.Segments, inputs, merged)
//	})
//
// # The format
//
// A store of version 1 is migrated. One of version 2 opens as it is, and becomes version 3 once all replicas of its
// shard know that. It becomes version 4 with its first withdrawal or loss.
//
// It becomes version 5 with its first cut or stub. Version 3 compresses the manifest, and the later ones add those
// things to it.
//
// Integers are little-endian, but big-endian in the keys of trees, where times also have their sign bit flipped.
//
// Checksums are CRC-32C. Chunks are described in the chunk format.
//
//	File                     Contents
//	-----------------------  -----------------------------------------------------------------------------------------
//	MANIFEST                 Two copies of: sluice store\n, the uint32 version, deflated JSON and a checksum. Then a
//	                         checksum of both, which lets the first release read the version and refuse it. The JSON
//	                         holds the node's identity, the state at the last seal, the tombstones, the purged ones
//	                         that a peer may lack, the dropped series and the list of files. It is replaced by a
//	                         rename.
//	NNNNNNNN.table           The series with one range of numbers
//	NNNNNNNN.samples         A segment
//	NNNNNNNN.excerpt         A table or a segment with some series of another. One of summaries has chunks of size 0.
//	                         The manifest's Excerpts name that other file, a hash of the selectors, the times of the
//	                         cuts, and for an edge the time at which it begins.
//	NNNNNNNN.*.scratch       Space for sorting, while a table is written
//	HISTORY-ID, FOUNDING-ID  Nothing. They name the store's history and founding, in hexadecimal. ERA-N did that up to
//	                         version 4.
//	BRANCH-TERM-INDEX        Nothing. It names the entry at the shard's last leap, in hexadecimal.
//	SEALED-INDEX             Nothing. It names the last entry of which the files hold anything, in case the manifest
//	                         is lost.
//	LINE                     In a store that began as a copy of its parent's: which of that shard's entries it held,
//	                         and where their terms leap
//	LOCK, RESERVE*           The lock, and two files that take the next manifests on a full disk. Such a manifest has
//	                         random padding after each copy's JSON.
//
// Beside the store, data_dir/lineage.json (version 1) has the time of its shard's sluice init or upgrade, for backups,
// of an earlier release's last override, and of the last loss that was acknowledged. It is a copy of the map's, from
// which a replaced disk takes them.
//
// Numbered files of these kinds that the manifest does not name are removed at the start. Other files are left alone.
// The manifest holds each file's size and checksum, and the place and checksum of each root in it. Each page holds the
// places and checksums of the pages or chunks that it points to.
package version
