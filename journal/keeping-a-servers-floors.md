# Keeping a server's floors

A query server may be the last to know of a write. Its *floor* for a shard is the last entry that it was told is saved there, and it uses no log that lacks that entry.
The [first version](bugs/a-root-served-a-history-without-its-own-writes.md) kept floors inside the write path, by shard number, in memory. Testers got past it in three ways, so one package (now `confirmed`) owns them.

The choice of which floors go on disk, and their trial after a restart, have since been [replaced](recording-every-write.md).

## The rules

- **Whatever confirms an entry raises the floor:** writes, edits and [attachments](bugs/a-root-forgot-its-attachments.md).
- **A floor belongs to a residue of the hashes,** not to a shard's number. It binds every shard that is [split off later](bugs/a-growth-ended-a-roots-refusal.md), and none that was split off before. That needs no knowledge of the layout, which a root may lack.
- **A replica that is shown a lost entry refuses every server,** and says that it is blocked. So the loss is the shard's state, which the status shows and [an override ends](bugs/no-override-ended-a-roots-refusal.md). The replica keeps the entry in memory, and tests it anew each time, so one that had only missed an override recovers by itself.
- **Only a leader can call an entry lost that lies beyond its log,** once a voter has [confirmed its term](bugs/a-floor-of-a-higher-term-stopped-no-shard.md). It tells its peers.
- **A server shows its floors unasked:** each second while it writes, and then every 30 s.
- **A floor that only two replicas have is on the server's disk.**

## Which floors go on disk

The manual's way back to copies of all disks is: stop everything, put the copies in place, and start. To a server that keeps every floor, that is a loss, and each shard would wait for an override.

| Option | |
|---|---|
| Keep every floor | Adds a step to that procedure, and a sync on the server to every write. |
| Forget them at a stop in good order | A rolling restart would forget them too. |
| Record each write on a third storage node | Three machines would take no writes after one fault. |
| **Keep the floors that some replica lacks** | Chosen. Only those can be lost with two bad disks. Three replicas that keep up cause no file. |

A leader's reply says whether its third replica is away. If so, the server syncs the floor before it answers 204, and calls that come meanwhile share the next sync.
A third that has only fallen silent does not count as away for a few seconds. The server's next question finds that case, and a [slow third](bugs/a-busy-root-recorded-nothing-beside-a-slow-replica.md). It also drops a floor from the file once all three have it.

The file helps only after two faults elsewhere, so it must cause none. If it is lost or damaged, or cannot be written, the server goes on without it. A hung disk delays writes once, by a second.

## Floors that are recalled from the file

A [stop under load](bugs/a-stop-under-load-spoiled-the-way-back-to-copies.md) leaves a file too, so each floor there comes with the last entry that all three replicas had.
If only two disks go back, the third supplies that entry, and the shard lacks just the floor. If the shard lacks both, all three have gone back.

| The shard's log | The recalled floor |
|---|---|
| Holds the floor | Binds like any other from then on |
| Holds only the entry that all three had | Stops the shard, at its start or when it is shown |
| Holds neither, by a leader that has confirmed its term | Is forgotten |
| [Has not been split off](bugs/the-floor-of-an-undone-growth-blocked-the-next.md), by such a leader of its parent | Is forgotten |

A pair starts without asking a fenced replica, so what that one has fetched since its fence does not count.

## What is left

- **Copies of all disks need an override** if the replica that was away had got nothing since the copies: that is exactly the state after two bad disks. So do they if nobody could say how far it had come, because the leader has restarted since it left, and the server had not written there before.
- **All three disks go back, and the servers restart.** That is the manual's procedure, and it is not noticed, on purpose.
- **The server that knows is away,** or has lost its file too. Others answer until it is back. To close that, a cold start would have to wait for every server that takes writes, and one dead root would need an operator.
- **The first seconds of a silent third replica,** if the server or the leader is then killed within 3 s of the write. Closing that takes the first option above.
- **Any later era ends a floor,** also that of an override in a line which was abandoned before the write. One attempt to force this brought all three disks of such a line back; the map then saw two lines, and stopped the shard first. An override could list the floors that it gives up, but each server that was silent just then would need another.
- **Replicas of cbf88cf3** cannot be asked, and do not say that the third is away.

## Cost

While a replica is away, each call to its shard waits for two syncs on the server. The median of 60 single writes to one local shard went from 4 ms to 8 ms, in one run on a busy machine. Otherwise there is one call for each server and shard every 30 s, if that server has written there and does not now.
