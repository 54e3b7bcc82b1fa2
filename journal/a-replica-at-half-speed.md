# A slow scan sends its frames on time

A replica at a tenth of its speed cost a simulated export 6%, and one at half its speed [up to 47%](mechanisms-that-earn-their-place.md#going-back-from-a-slower-spare). The aim is 10%.
A leaf finds a slow replica by a [*trial*](telling-slow-from-busy.md): it runs a spare, and compares their rates. We had guessed that one input's trial was measured while the leaf's other input was on the slow replica. That was wrong.

A trace of each period's rate showed the cause. A scan sent a frame only when it was full, and a frame of digests holds some 250 series. At 1 ms a series that is two and a half of the 100 ms periods
over which the parent measures a node. So a healthy witness showed rates of 0 and 1,320 in turn, where the truth was 680. Three things followed:

- The high readings raised the rate that counts as normal, and reset the count of slow periods in a row.
- The zeros set off trials of healthy nodes, each of which threw away a part-filled frame. They cost even a healthy export 6%.
- A trial compared the spare with a rate of about zero. Any spare looked better, also the slow replica, which was then kept.

At a tenth of the speed, the difference was large enough to show through that noise.

## Options

Each figure is an export's time, divided by the time that a healthy replica takes to scan its series. Each is the worst of nine runs: each of the first shard's replicas is slowed, from the start or from two later moments.
A shard has 10,000 series. The clock is simulated.

| | 1 ms a series, one shard: healthy | half speed | Three shards: healthy | half speed | 0.3 ms a series, one shard: healthy | half speed |
|---|---|---|---|---|---|---|
| Before | 1.06 | 1.56 | 1.22 | 1.62 | 1.02 | 1.16 |
| Periods run from one delivery to another | 1.02 | 1.06 | 1.23 | 1.73 | 1.01 | 1.11 |
| A frame leaves after 80 ms | 1.01 | 1.05 | 1.07 | 1.20 | 1.01 | 1.79 |
| **Both** | 1.01 | 1.05 | 1.06 | 1.11 | 1.02 | 1.12 |

Neither is enough alone. With exact periods but long frames, the parent must still judge a frame that has not come, and it cannot know how large that will be.
We first assumed that it would be as large as the last one. But frames double while a window grows, so healthy nodes seemed to halve their speed, and a healthy export took 1.16. The parent now allows for a frame of twice the size.
With short frames but fixed periods, a period holds one frame or two, and the worst run took 1.79.

The pump reads the clock at every eighth record. We timed real exports before and after, in turn, four times each, on a virtual machine of 8 cores with generated series and `--format none`.
A million series of a day took 2.54 to 2.97 s before and 2.59 to 3.06 after, and six million of ten minutes 3.69 to 4.11 and 3.50 to 4.16.
The first median rose from 2.67 to 2.93 s, but so did the CPU time of the client, whose code is the same. These runs cannot show a change of under a tenth.

## What remains

- **Finding a slow replica takes about 0.4 s,** whatever the export's length. That is 4% of the first column's 10 s, and 10% of the last one's 3 s.
- **A replica that keeps more than two thirds of its speed may be kept.** At 77% of its speed it cost up to 28%, and at exactly two thirds up to 45%.
  Real rates vary by that much with the data and the load, so a closer threshold would spend the server's budget of trials on healthy nodes. We did not try one.

`go test ./internal/dev/treesim -run SlowDisk -v` runs the first two columns, and the scripts in `query/hedge/testdata/slow` show the rules.
