# A spare on a full disk exited when it was given a seat

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An idle spare's disk fills up, and a replica dies. The spare is chosen, and its process exits with "no space left on device". Another spare heals the shard.

**Cause.** A spare ends its run first, and writes the note of its seat afterwards.

**Fix.** It stays a spare while its disk has no room for the layout that gives it the seat, and tries again each second. The scheduler [replaces it](a-spare-that-only-a-root-reached-stopped-healing.md) meanwhile.

**Test.** `TestASpareOnAFullDiskTakesNoSeat`, with a mutant.

**Cost.** None. A disk that has room for the layout and not for the two notes after it still ends the process, with nothing lost.
