# Seven faults on one machine

Do writes through the other machines go on within 3 s, and do all reads succeed, whatever happens to one machine?

**Method.** Three network namespaces on a bridge, on one host of 32 cores that other work shared. Each has a root, a leaf and a replica of one shard.
Through each sound machine's root, two clients write 1,000 samples and pause for 0.1 s, and one exports 4,000 samples and pauses for 0.25 s. Nothing is retried.
A fault lasts 12 s, and hits the leader's machine and a follower's in turn. The next begins 3.5 s after all are ready again. Waits count from the fault until then, so they include the return.

| Fault | The five trials |
|---|---|
| A cut in one direction | `nft` drops all TCP that comes in, or all that goes out. |
| A cut by who dials | It drops or resets the connections that the machine dials, or those that it accepts. |
| Lost large packets | With an MTU of 9,000, it drops packets of over 1,500 bytes: in, out, or both. |
| A slow link | `tc tbf` both ways, with 400 ms of queue: 2 and 1 Mbit/s, and 500, 256 and 64 kbit/s. |
| A hung disk | `strace` holds the replica's syncs, or its reads and writes too. |
| An orderly stop | SIGTERM to all three processes at once, or `sluice down`. |
| A freeze | SIGSTOP to all three. |

## Worst waits, in seconds

No write and no read failed in these three runs, of about 39,000, 32,000 and 17,000 requests. The load is the host's average over a minute.

| Fault | Before the fixes, load 27 to 122: write, fault on the leader / a follower | read | After, load 164 to 230: write | read | Six shards, without the third fix, load 302 to 392: write | read |
|---|---|---|---|---|---|---|
| A cut in one direction | 1.7 / 0.4 | 0.3 | 1.2 / 0.4 | 0.5 | 0.8 | 0.5 |
| A cut by who dials | 2.2 / 0.4 | 1.0 | 2.4 / 0.4 | 1.2 | 0.7 | 2.1 |
| Lost large packets | 2.3 / 0.2 | 1.2 | 2.5 / 0.5 | 1.1 | 2.4 | 1.3 |
| A slow link | **3.5** / 0.3 | 0.8 | 1.5 / 0.4 | 2.3 | 2.3 | 0.9 |
| A hung disk | 2.2 / 0.3 | 0.6 | 2.3 / 0.9 | 0.8 | 2.3 | 0.8 |
| An orderly stop | 0.2 / 0.3 | 0.5 | 0.4 / 0.5 | 0.7 | 0.4 | 0.5 |
| A freeze | 2.3 / 0.3 | 0.3 | 2.4 / 0.8 | 2.2 | 1.8 | 0.7 |

## The slow link

Only that passed 3 s, on a leader, and seconds after a follower's own link had been slow. So we repeated it at 1 Mbit/s, 500 and 256 kbit/s, while making [three fixes](bugs/a-follower-that-had-caught-up-excused-a-slow-leader.md).
The load varied too much to say what each gains here; their tests show that.

| Fixes | Load | Trials on a leader | Over 3 s | Worst write |
|---|---|---|---|---|
| None, with each ping logged | 60 to 77 | 12 | 3 | 5.5 s; four writes of one trial got 503 |
| The first | 36 to 266 | 15 | 7, six of them at a load of over 200 | 7.1 s |
| The first, with each ping logged | 289 to 324 | 15 | 11 | 5.9 s |
| The first two | 227 to 261 | 15 | 2 | 12.2 s; two writes got 503 |
| All three | 118 to 153 | 15 | 1 | 5.6 s |

**What is left.** A link that was slow stays so for some seconds after it is mended: `ss` showed Linux's BBR still pacing connections between the followers at the old rate, once all nodes were ready.
If the leader's link gets slow just then, that follower finds both peers equally slow, and deposes nobody. In the trial of 5.6 s, the leader had named that follower as slow 2 s before the fault, so we thought that this was the cause. [It is nearly always a fence](bugs/a-mended-link-stays-slow-for-seconds.md).
A busy host adds to any wait by design, since syncs of 100 ms make followers more patient.
