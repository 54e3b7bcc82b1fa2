# Three turns at full size

[The first run at full size](the-true-night.md) gave commit fd531f7c one turn, beside its scrub, and the export's paths have changed since. One machine cannot hold 800 full shards.

## Questions for the fleet

1. In three turns each on the same machines, and after their scrubs, what do both versions take for the cold night, alone and beside 25 million samples a second?
2. What do writes and small queries lose meanwhile, and after a start?
3. What does a lost machine cost today's code?
4. What do the stepped night and many short series take at full size?

A fleet of 12 machines rehearses the scripts first. A last one, of thin shards, asks what [the first doubling](a-fifth-of-the-night-on-all-shards.md#the-doubling) left open: the longest write without a fault, and the cost of a night of twice the series.

## Method

[Performance](figures-of-earlier-releases.md#the-true-night) has the shape. All 219 machines had AVX-512. The run took 45 minutes and 621 core-hours, and the rehearsal 3. The new code was commit d25a2d1f, with `heal_after` at 90 s.

A replica that has been upgraded cannot go back, and two loads do not fit the disks. So the loaded segments and tables were shared by hard links, and each version kept its own log and manifest.
A turn starts one version, waits for the scrub that follows a start, and stops it again. The old code's senders began at once after its start, with a ramp of 30 s. The new code's had no ramp.

## Every night, in seconds

| Turn | Commit fd531f7c: alone | beside writes | Now: alone | beside writes | Plain TCP |
|---|---|---|---|---|---|
| 1 | 27.3 | 43.4 | 23.1 at first, beside the scrub; 16.8, 17.5 | 18.1, 18.4, 17.9 | 16.1 |
| 2 | 32.2 | 40.1 | 17.9, 17.7 | 28.5, 23.5, 21.0 | 16.6 |
| 3 | 29.9 | 39.9 | 20.5, 17.5 | 18.8, 17.6, 18.1, 19.6, 17.6, 18.5, 18.9, 18.7, 18.6, 17.1, 17.1, 18.5 | |

Plain TCP sent 72 GB from storage to the workers in equal shares, and took 20.5 and 19.1 s. The table has the harmonic mean of the workers' times, which is what shares by their speed would take.
So the night alone is at 1.08 times its links' floor, and beside writes at 1.13. The aim of 0.35 of the old time is 14 s, which lies below that floor.
The earlier 44 s for the old code alone were too harsh on it, since they included its scrub.

Then a machine with 13 replicas was destroyed 10 s into a night, which took 19.3 s. The next took 18.6, 18.7, 22.1 and 18.8, and one beside the copies to spares 18.3. We do not know what slowed the one of 22.1 s.
No write failed or waited over 1.9 s meanwhile. An export of 2% of the seven written minutes was exact.

## Where the rest goes

**The second turn was slow, and one root explains most of it.** Its senders' 99th percentile had risen to 5 s before any night began, while the other eleven roots' was 0.6. It came down over the three nights, as they did.
Exports [yield to late writes](yielding-to-late-writes.md), which would fit, but we did not record that they did. The same root fell behind after the third turn's beginning. We took no profile of it, so a slow host is only our guess.

**When all senders begin at once,** eleven of twelve roots kept their 99th percentile within 2.3 s. One did not, and answered 1,347 requests with 503 in the first turn; the third turn had 544. The senders repeated them.
The one refusal that was logged says that none of a shard's replicas had answered. [Dialling only the likely leaders](a-roots-first-seconds.md) was enough on a fleet of three roots, and not on this one.

**CPU.** Three quarters of the fleet's cores idle during a night, so neither miss costs wall time here. Storage's upkeep is 3.8 cores, or 1.6 of its 22.5 ns.
Two replicas' profiles have only 37 samples: two fifths in the scan, a quarter in Go's scheduler and a seventh in sending, with system calls a quarter throughout. A replica uses 1% of a core, so it wakes for almost every frame.
The workers' profile is flat: system calls 14%, copying 12%, and no other function over 5%.

**The stepped night** took 19.2 s, where it took 58 before [tasks resampled](a-task-that-resamples.md). That was its first, and read 241 GB.
Later ones and the many short series were **not run**: our script gave up waiting for one replica's new excerpts after 90 s, and we ended the fleet by mistake. That replica's machine was the source of copies to spares.

## The second doubling

The fleet was that of [the first](a-fifth-of-the-night-on-all-shards.md), with a loader that gave a second 2% its whole days. [Performance](../docs/growing.md) has the figures. The work took 35 minutes, but we held the fleet for 55, which is 286 core-hours.

**The longest write is worse than we had reported.** The earlier 3.3 s were from the last nine minutes of a growth. Over all 23, with no fault, the 99th percentile was 5.2 s and the longest wait 7.7, counted from when a request was due.
Small queries' median rose from 84 ms to 241. No write failed, and an export of 2% of ten written minutes was exact.

**The night of twice the series cost twice the CPU for each sample,** 96 ns against 46. Nearly all of that is storage, which read 173 GB to send 29. Its first night had read 347, so excerpts served only part of the later ones.
The status said that none remained to be written, and that they took 95 GiB. The old job's excerpts still existed beside the new job's, and every store had just been split. **We have not found which of the two is the cause.**
The workers' share rose by 15%.
A third suspect is likelier, and untested: a file's excerpts may take a third of its size, and the two jobs' series are most of these thinned files.
