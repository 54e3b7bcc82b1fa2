# A site that stands in

## The problem

Site x returns from a power cut, and site y dies a moment later. Site z then has to [reseed](../docs/replication.md#which-log-is-this) every shard with x, which needs the map. Writes stopped for up to 39 s on real processes.

## Where the time went

A log of every round in the simulation, with 12 shards and round trips of 10, 30 and 40 ms, showed one wait behind another. The figures are those of the worst run at each step, with gaps of up to 200 ms between the return and the death.

| The wait | The change | Pause after it |
|---|---|---|
| | None | 10.7 s |
| Each shard asked the placers on its own machines last. So the shards chose different placers, a dead one cost 1.5 s each time, and the rounds of the others overtook each other. | With sites, a request avoids only the site that its replica misses. | 5.1 s |
| After the reseed, both replicas asked the roots again, and waited 2 s for the dead site's. A round that rests on disks waited 1 s for the dead placers, and then 1 s more in its canvass. | The earlier answer serves. The canvass runs during the first wait. | 5.0 s; 8.1 s with a gap of 100 ms, which had not been tried |
| The stand-in waited 2 s, since the replica that had just started could not second the complaint. | With sites it waits 0.5 s for a partner that is silent. | 4.7 s |
| An overtaken round began its waits anew, and its placer paused for as long as that slow round had taken. | The next attempt keeps the canvass, and the pause ends when the rival has written. | 3.3 s |
| A placer that died between two steps of a round was awaited for 10 s. | With sites, a step pings the placers that it waits for. | Blackouts: 7.5 s in place of 12.8 |

I had guessed, as the bug's file did, that rival rounds were nearly all of it. They were half. Shortening the pause by the time that the next attempt saves was tried too, and missed rounds that are overtaken in their last step.

## What is left

In 60 runs with gaps of 0 to 145 ms, the pause was 1.7 to 3.3 s. Of that, 1.2 s is the one round that must wait out the dead site, and each of the five or six rounds that follow takes 110 ms. With a gap of 300 ms it is under 2 s. From 500 ms on, the site votes again before the death, and the pause is that of any lost site.
