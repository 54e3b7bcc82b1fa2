# A parked list of labels did its work again for each frame

**Class:** slow. **State:** fixed.

**Found by** a model that timed Grafana's requests beside VictoriaMetrics.

**How it showed.** Listing 25,000 devices among 500,000 series took 2.1 s, and 270,000 reads of 1.9 GB for an answer of 350 kB. Thirty such requests held six cores for 95 s.

**Cause.** A list gathers 256 KiB of values before its first record. A storage node parks a scan when a slow reader's credit is spent, and every new stream looks slow, since its window starts at 16 KiB.
So each frame cost a whole pass. Parking only where memory is scarce had since hidden this on large idle nodes, but not on small or busy ones.

**Fix.** A scan that opens at a cursor begins with a pass of 16 KiB, and doubles it. For a small pass to be cheap, it now learns its values from the postings, and stops walking them once it is full.
Before, it walked all of the first group's postings, and found its bound only by reading series.

| Design | Why not |
|---|---|
| Never park a list | It was tried first: 0.23 s. But each slow reader then holds a scan's 2 MiB, and a node of 64 MiB has five of those. |
| Keep the gathered values while parked | 256 KiB for each slow reader must come from some pool, and each pool either starves new streams or must be given back when the node is busy. |

A stream's whole state thus stays its cursor.

**Test.** `TestAListThatIsParkedAfterEachFrameDoesLittleAgain` in `internal/storage/store`. Parked after every 400 of 30,000 values, the list read 6,778 pages before, and reads 809 now. In one go it read 306, and reads 197.
