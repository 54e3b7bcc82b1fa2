# A leader on a slow link stayed, just after a follower's link had been slow

**Class:** hang. **State:** open. It is nearly always [a slow link beside a fence](a-slow-link-beside-a-fence-stops-writes.md).

**Found by** a model that put [seven faults on one machine](../one-machine-seven-faults.md).

**How it showed.** In 1 of 15 trials a write waited 5.6 s. The leader's link had become slow a few seconds after a follower's had been mended.

**Cause.** We first blamed Linux's BBR, which goes on pacing the follower's connections at the old rate. So we repeated it on three network namespaces of a busy 32-core host (load 15 to 80), with four senders of 1,000 samples at the sound machines.
A follower's link was slow for 6 s, and the leader's for 8 s, from a short while after all nodes were ready again.

| Links, and the pause between them | Trials | A write took over 3 s | Worst |
|---|---|---|---|
| BBR; 1 Mbit/s or 500 kbit/s, or a pause of 3.5 s | 30 | 0 | 1.5 s |
| BBR; 256 kbit/s, 1 s | 36 | 5 | 8.5 s |
| The same, and also waiting until no peer is fenced | 50 | 2 | 4.5 s, with 503 |
| Reno; 256 kbit/s, 1 s | 96 | 6 | 3.5 s |

We kept the logs of 11 of those 13 stalls. In ten, the follower was fenced while the leader's link was slow, so the lift had to pass that link. The follower had not heard of its fence, and said that it was ready.
It can be fenced a second *after* its link is mended, since TCP needs a while to recover. BBR still paced a connection below 500 kbit/s before each of its five stalls with logs, but Reno stalls too, so that is not the cause.
In the eleventh, under Reno, the fence had been lifted 0.8 s before. One follower found the leader slow after 1.5 s, but the other agreed only after 3.4 s. We do not know why.

**Fix.** None of its own. Reno may shorten the worst stall, but is no cure, so links between machines keep the operator's choice.

**Test.** That of the other bug. The eleventh case has none: it showed in one of 212 trials, on the kernel's TCP.
