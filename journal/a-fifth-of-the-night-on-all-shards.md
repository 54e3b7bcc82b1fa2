# A fifth of the night, on all 800 shards

[The run at full size](the-true-night.md) left questions that come from a fan-in of 800 over real round trips, and not from the data's size. One machine has no such round trips, and no room for 4,800 nodes.
So this fleet has all the shards, with a fifth of the series on each, and a fifth of the workers' machines. Each worker then has the full night's work.

1. What do the stepped night and many short series take, now that [a task resamples](a-task-that-resamples.md) and a witness's window stays full?
2. Do small queries lose to the night's queues, or to the cold disks that the benchmark gives it?
3. What do writes and the night meet across a midnight?
4. Do 800 shards become 1,600 under writes, and what does a night of twice the series then cost?
