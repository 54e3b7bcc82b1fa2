# A leader on a slow link stayed, just after a follower's link had been slow

**Class:** hang. **State:** open, and seen once.

**Found by** a model that put [seven faults on one machine](../one-machine-seven-faults.md).

**How it showed.** In 1 of 15 trials a write waited 5.6 s. The leader's link had become slow a few seconds after a follower's had been mended.

**Cause.** Probably Linux's BBR, which went on pacing that follower's connections at the old rate in other trials. The follower then finds both peers equally slow, and deposes nobody.

**Fix.** None. For those seconds the shard has two slow machines, and no leader would do better. Dialling anew after a slow spell might end it, and was not tried.

**Test.** None. It needs the kernel's TCP on shaped links, and came too seldom for a test that must fail.
