# A process that had been replaced went on answering reads

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** A was frozen, and replaced at a new address, of which one root did not know yet. B and the new A saved 10 writes, and were frozen in turn. The old A thawed. All of some 120 exports through that root said `complete` with 11 of 20 samples.

**Cause.** Any two replicas have every saved write between them only if each name means one process. Peers checked that, but a leaf did not.

**Fix.** The record that opens a scan now also says in which term each replica last recovered, as far as this one knows. If one of a pair knows a later recovery of the other than that one does, the leaf opens both again, and the second time leaves it out. Once may be an ordinary restart. The record is still sent only when it differs from what the leaf expects, and requests have no new field, which older releases would refuse: the field for the expected edit carries a hash instead. So after a restart, a leaf's next query of that shard gets a small frame more. [One case](a-replaced-process-beside-a-peer-that-missed-it.md) stays open.

**Test.** `TestAReplacedProcessIsNotBelieved` in `internal/dev/treesim`.
