# Ranges in rounds, and one task for each machine

**Problem.** Once [streams were cheap](a-bound-on-the-bytes-in-flight.md), the timeline of [the reference night](the-roofline-of-the-night.md) showed what the schedule wasted.

| Seen | Cause | Change |
|---|---|---|
| The links carried 340 MB/s a machine in one second, and 150 in another, while the workers' cores did the reverse. | Ranges were taken in key order, and a key begins with its metric. So all tasks met states, which cost cores, at once, and then floats, which cost links. | Neighbouring ranges belong to different rounds, and each round is spread over all keys. Later rounds are still smaller. |
| 80 GB crossed the links, not 69, and 96 ranges took 148 tasks. | A file ended at 1 GiB, or at 8 MiB of footer. The next task fetched again all that the last had read ahead, up to 400 MB. | The limits are twice that. With the rounds: 14.6 s became 12.7, and 80.5 GB 69.6. |
| The busiest link had 1.6 times the mean. | 32 tasks on 24 machines. | Beyond 32 tasks, every machine gets as many: 24 here. That made it 1.2, for the same time and fewer scans. |
| A range of floats took 6.9 s, and one of states 4.7, though the survey called them equal. | A sample weighed as much as a byte, which held while encoding was dearer. | It weighs half. |
| The survey took 0.36 s before any task began. | Its few shards were read through three tiers, with windows that start small. | The root reads them itself: 0.13 s. |

These gained nothing, in single runs:

| Tried | Night, s | Against |
|---|---|---|
| Twice as many ranges | 13.2, and storage 11.8 ns a sample | 12.7 to 13.9, and 9.6 |
| Rounds of 8, 5, 2 and 1, not 6, 5, 3 and 2 | 11.6 | 10.7 to 11.5 |
| 16 tasks; 40 tasks | 13.5; 12.5 | 10.8 |

An export of many times this size still passes the limit of a file in every range, and so fetches up to a fifth of its bytes twice. Keeping a task's streams open for the next file would end that, and was not built.
