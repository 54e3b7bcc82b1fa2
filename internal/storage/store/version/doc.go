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
package version
