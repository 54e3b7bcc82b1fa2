# The true night

## Questions for a fleet of the full size

One machine cannot hold 800 full shards, and a small fleet has neither their fan-in nor their jitter.

1. Do 2,400 replicas upgrade, and learn a job from the map, as quickly as 192 did?
2. How far is the cold night from plain TCP, once a worker merges 1,600 streams from excerpts?
3. Beside 25 million samples a second, what do the night, the writes and small queries lose? Does the tenth night differ from the first?
4. What do the first writes after a start meet, and those across midnight?
5. What does a destroyed machine cost, and its replacement?
