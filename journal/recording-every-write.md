# Recording every write

**Problem.** A query server kept [only some floors on its disk](keeping-a-servers-floors.md): those that it knew a third replica to lack. After a restart it guessed whether all disks had gone back on purpose, and forgot the floor if so.
Four bugs came from those two rules, and each fix added a case:

- A third replica that [answered but fell behind](bugs/a-busy-root-recorded-nothing-beside-a-slow-replica.md) did not count as away.
- One that had [only just fallen silent](bugs/a-loss-that-nobody-remembers.md) did not either, for up to 3 s.
- A [stop under load](bugs/a-stop-under-load-spoiled-the-way-back-to-copies.md) left a file where the design expected none. The guess was the fix for that.
- [Two disks of an earlier pair](bugs/two-disks-of-an-earlier-pair-pass-for-all-three.md) looked to the guess like all three.

**Decision.** A server records the floor before every answer, and forgets none because disks went back. Each confirmed write is then known to three disks: two replicas have it, and the server knows of it.
Whether disks have gone back on purpose is a fact that only the operator has. The operator states it, by deleting the servers' files or by an override.
