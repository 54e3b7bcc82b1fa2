# Leaving a seat erased what an override gave up

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** independent testers (models), on real processes.

**How it showed.** After an override, the only disk with the writes that were given up should move to `overridden`. It was erased instead:

- when it returned after a spare had taken its seat;
- when its node had a seat in another shard by then;
- when it was an heir's copy, and the parent was overridden;
- when it was an heir that had died at the split, and the new shard was overridden;
- when the writes lay in `damaged`, and the node was drained or replaced.

**Cause.** Each path had its own test, of seats and foundings. None compared what the disk held with what the shard had.

**Fix.** [One proof](../proof-before-erasing.md) for all. Looking for the same mistake found three more cases: a disk from before a rollback, one from before an override of damage, and a parent's disk from before a split whose child was overridden. A disowned map is set aside too.
An heir has no log, so its store is flushed before it is moved.

**A wrong guess.** Heirs first got a rule of their own for an override of damage. Its mutant survived: every override changes the parent's line, so the proof covers that. A retired replica differs, since it joins the new history. Only its store's count of losses then shows what it has.

**Test.** `proof_test.go` in `internal/storage/replica`, with `TestKeptCopiesCatchMutants`, and `TestAMapThatALayoutDisownsIsSetAside` in `internal/storage/placer`.

**Cost.** Kept folders take room until an operator deletes them. An override still does not go on from an heir's copy.
