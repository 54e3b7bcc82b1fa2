# With one replica on a hung disk, reads waited a minute and failed

**Class:** hang. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** One of a shard's replicas had its disk calls held, and 5 small exports a second followed for 24 s. Of 120, 37 to 54 took over 10 s, and 2 to 19 failed after a minute with
`shard_unavailable`. The error named a sound replica that had never been asked. With a hung disk added to the simulation, 54 of 200 failed.

**Cause.** The replica's link answers every probe, so it is *stuck*, and not silent. Four rules then met.

- A stuck input got a spare only from the server's budget, which allows one in 2 s. Silence had a way past its budget, and this had none.
- The input gave up when its time was over, whether or not a spare had been tried.
- A node that lost the race was not blamed, so each new query chose it again.
- An input was raced only once. If that spare failed, or was stuck too, no other was asked.

**Fix.** The rules are in `internal/query/hedge/stuck.go`.

| Rule | What keeps it safe under overload |
|---|---|
| After four times the usual wait (2 s for a replica), the race needs no budget. | Waits are counted in probes, which become up to 16 times rarer while many streams wait. |
| A stuck node that loses is a suspect for 30 s, and is raced without budget meanwhile. Only a delivery clears it, and no ping does. | It is not blamed if the spare was stuck too. A suspect is still used when nothing better is left. |
| So is a node that answers, but keeps a cancelled stream for a second. Clients with short timeouts never let a race end. | The same. |
| Each spare gets a turn. | One is open at a time, and each round's turns are twice as long. |
| A shard is given up only when each replica has failed, or has been silent or hung for its full time. | |

None of the 120 exports fails now, and the longest takes 0.5 s. While the disk hangs, a few queries wait that long every 30 s, when the suspicion ends.
A shard with two frozen replicas is given up after 1.1 s at the earliest, where it was 1.0.

**Test.** `TestReadsGoOnBesideAHungDisk` and `TestSchedulesOfPartialFaults` in `internal/dev/treesim`, and the script `internal/query/hedge/testdata/turns`. Each rule has a mutant.
