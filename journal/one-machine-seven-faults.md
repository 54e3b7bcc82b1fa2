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
