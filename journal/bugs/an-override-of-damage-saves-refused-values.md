# An override of damage turns refused values into saved samples

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the replicas independently, under random faults.

**How it showed.** 1,000 samples were saved and sealed. Another sender's values for the same times got 400. All three replicas were killed before their next seal, and the chunk was damaged on each.
After `sluice override`, a complete export showed the 1,000 refused values, and writing the true ones got 400. With a clean stop, so that nothing was applied again, the samples were absent, as they should be.

**Cause.** The log held a write, and not its outcome. Applied again after a crash, the write waits at the lost chunk until the override has dropped that. It then finds its times free.

**Fix.** Now [one replica salvages](../one-replica-salvages.md) after it has applied its whole log, without the samples that it cannot compare.

The fix before that, which left narrower cases open and has been deleted, was this. The leader logs which samples of a write met a conflict, and only then answers. A store that has given up samples which later entries could still read looks ahead for those records, and leaves out what they name.
Every replica remembers the conflicts that it has met until it applies their record. So a new leader that refuses the repeat of an unanswered write records the first copy too.

Still open:

- A shard with a replica of an earlier release cannot log the new entry, so what it refuses until it is upgraded is as before.
- A leader may die between a write and its record. If the next leader has sealed that write and restarted, or has been refilled, it records only the repeat. Keeping the conflicts in the manifest would close that. It was not built, since a full disk must always have room for the manifest, and they can take megabytes.
- A leader that hands over, or whose disk fills, between a write and its record answers without one, so those conflicts wait for the shard's next record.
  At first it answered with an error, and a tester showed that rolling restarts then failed writes beside edits: 18 to 37 in 45 restarts, most of them other senders'.
- A replica forgets the conflicts that lack a record once they take 1 MiB, and looks no further ahead than that.
  At first neither had a bound. The writes of an earlier release never get a record, so a tester's 20,000 refused batches before an upgrade got nodes of 64 MiB killed at every start.
- By the code, and not seen: a store looks ahead before it tries an entry. So it misses a record that its log has yet to get, and one for a write that waits for a seal throughout the override.

The first attempt failed: a store remembered the ranges that it had given up, and added nothing in them until it had applied the entry of the loss.

- The replica that took the override left the refused value out. The two that mended from it knew of no range, and kept it, so the three differed.
- That replica also dropped a confirmed sample that lay between the lost ones. Only the lost chunk could tell that write from a refused one.

A seal before each such answer would do too, but two senders that disagree would then cause one for every write.

The cost is another round of the log for a write with a conflict, and for those that its query server sends to the shard with it. With four senders of two samples each, and one shard on one busy machine, the median answer to such a write took 11.8 ms, and before 6.5 ms.
Other writes log nothing more.

**Test.** In `internal/storage/replica`: `TestAnOverrideOfDamageSavesNoValueThatWasRefused`, `TestAnOverrideOfDamageSavesNoValueThatAnEarlierReleaseRefused`, `TestAnOverrideOfDamageSavesNoFirstCopyThatTheNextLeaderHasForgotten`, and the simulation's move `loseASample`.
