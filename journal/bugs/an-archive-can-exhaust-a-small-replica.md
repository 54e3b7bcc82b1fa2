# An archive could exhaust a small replica

**Class:** crash. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A restore attached 9,500 days to storage nodes of 64 MiB, and the kernel killed two replicas at the first live writes. With 11,000 days all three died during the restore.
And 200 MiB of spaces under the key `catalog.json` killed all replicas of 256 MiB, again after each restart.

**Cause.** No budget counted either. Each archived day is a stub, which held two descriptors and an entry of a manifest that was encoded whole at each change.
A head, a manifest or a list was read whole, up to 256 MiB, and 32 lists at once.

**Fix.** Both now have a limit that follows the node's memory.

- A store takes one stub for each 4.5 KiB of its memory, and at most a third of its limit of open files. That is 3,679 days at 64 MiB. Further days stay on the disk, where they share segments, and a restore writes them.
- A small stub has one descriptor, and the manifest's segments are encoded and decoded one at a time.
- A node refuses an object of more than a sixteenth of its memory. It also counts the entries of arrays, since `{},` takes forty times its size once decoded. Large objects are read in turn. A refused object does not count as lost, so nothing is mended or given up for it.

**Not taken.** Stubs could have been paid for by the memtables, but those have only a few MiB on the smallest node. The catalog could have gone on the ledger, but then long scans would make the archive look failed, and leaders would hand over.

**Test.** `TestAStoreTakesNoMoreStubsThanItsMemoryBears` in `internal/storage/store`, with a mutant; `TestANodeRefusesACatalogThatItsMemoryCannotHold` in `internal/storage/archive`; and those of `internal/format/catalog`.
With real processes of 64 MiB, a restore of 5,000 days attached 3,679, wrote the others, and an export had every sample. Each node had under 4,000 open files, and about 20 MiB of heap.

`TestADeletionThatTakesTheIndexOfALostOneDeletes` failed its own precondition afterwards. It needs a seal to fail on a full disk, and its seal was so small that a few bytes of the manifest decided that. It now has more samples to seal.

**Cost.** A node of 64 MiB keeps the days beyond ten years on its disk, and cannot use an archive of much over forty years. An object above a 512th of the node's memory takes one more request.

**Limit.** The leader judges an attachment, so a follower with less memory takes what its leader has room for. A store that has more stubs already keeps them.
