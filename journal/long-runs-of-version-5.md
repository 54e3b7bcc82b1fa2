# Long runs of version 5

**Problem.** Rosters, reseeds and the map had passed only 10,000 schedules of the shard's simulation, and each longer run had found something. A schedule took 0.45 s of CPU.

## Making a schedule cheaper

A third of the time went into the placers' calls to each other, once a second, and a seventh into growing the stack of each message's goroutine. No check and no move was changed.

| 50 schedules on a busy machine | CPU, seconds a schedule |
|---|---|
| Before, with 4 threads | 0.46 |
| A placer leaves out the descent that its asker has, and one deep stack makes goroutines start larger (timed together) | 0.32 |
| One process a core, with `GOMAXPROCS=1` | 0.27 |
| The first placer decodes the map only when that changes, and a message sleeps without a channel (over thousands) | 0.24 |

The profile is then flat. The tests that simulate whole days had each taken over 40 s, nearly all for the placers, which there now call each other once a minute.

## What the runs found

Four processes ran the seeds from 2000001, 3000001, 4000001 and 5000001 on, about 20,400 each, while the code changed. No schedule of healing failed.

| At the commit | One shard | Failed | Healing |
|---|---|---|---|
| "Make the placers' calls and the simulation cheaper" | 22,500 | 1 | 480 |
| 29de5df0 | 11,500 | 3 | 240 |
| 98a893f0 | 19,000 | 2 | 420 |
| 731e3675 | 11,500 | 0 | 240 |
| 4c5450e7 | 15,500 | 0 | 360 |

| Seed | Symptom | Outcome |
|---|---|---|
| 4005119, 5008487 | No two replicas could be read beside a pair that version 4 had made. | Fixed by [fixed pairs](fixed-pairs.md). |
| 2008472 | The same beside an idle leader whose store hung. | [Fixed](bugs/an-idle-leader-whose-store-hung-stopped-reads.md). |
| 3011559 | The map forked. | [Fixed](bugs/a-replaced-machine-forked-the-map.md). |
| 5012996 | A restart waited for a map that had lost its quorum. | [Open](bugs/a-restart-beside-a-dead-replica-needs-the-map.md). |
| 2006772 | The test flushed a store just as a reseed opened it anew. | The test now waits for the store. |

None lost a write or gave a wrong answer. A message's delay depends on its bytes, so a seed does not replay on other code.

## A later run

At commit 04dd593c, 63,500 further schedules ran from seed 6000001 on, and two failed.

| Seed | Symptom | Outcome |
|---|---|---|
| 6001530 | A sample that the test had damaged on all three disks came back. | A refill under way held a fourth, sound copy. The test now damages nothing during one. |
| 6059354 | The survivor of two lost disks gave up a sample in the override, and logged that. | [Fixed](bugs/a-power-cut-made-an-override-undo-a-sound-mend.md). The first guess was that all three disks had been bad, and the test wrong. |
