# A server forgets what an absent root recorded for it

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A root's `--state-dir` was full or read-only, so [another recorded](a-read-only-state-folder-stopped-clients-behind-proxies.md) its writes. After a power cut that one stayed away, and two disks went back to before writes that the third had missed. The first root's exports were complete with 10 of the 110 samples that it had confirmed.

**Cause.** Only the absent root has the floors. So this is one more way into [a loss that nobody remembers](a-loss-that-nobody-remembers.md).

**Why it is open.** The server cannot note on its failed disk that another has recorded for it. To wait for every root after each start would let one dead root stop the others. No fix was built.

**Test.** `TestAServerAnswersNothingWithoutAWriteThatAnAbsentRootRecorded` is expected to fail.
