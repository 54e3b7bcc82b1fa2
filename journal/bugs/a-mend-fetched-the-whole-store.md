# One flipped bit made a mend fetch the whole store

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A store had 40 days in order, and then one late reading from each of 40 meters, in a segment of 1,906 bytes. One bit of its page was flipped. The mend fetched 189 of the store's 193 MiB.
With a third of the disk free it never ended: it fetched 730 MiB in 45 s, and each attempt left the disk with a few KiB.

**Cause.** A lost page leaves only a range of keys and the segment's times, and the peer sent all that it had there. A mend also kept no margin on the disk.

**Fix.** The replica [tells the peer which pieces its other segments have](../what-a-mend-may-cost.md), and writes only what they lack. A like case fetches 84 kB where it fetched 80 MB. A mend now leaves the margin that other jobs do.

**Test.** `TestAMendOfLateSamplesCostsAboutWhatWasLost` and `TestRepairsLeaveTheRoomThatWritesNeed` in `internal/storage/store`, and `TestAMendOfLateReadingsFetchesLittleOfTheDaysAroundThem` in `internal/storage/replica`.
