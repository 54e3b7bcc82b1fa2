# A padded selector was compiled before its memory was reserved

**Class:** crash. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** `[aaa...a]a{0,1000}a{0,1000}...` of 150 KB killed a root of 64 MiB, and 25 of 380 KB killed one of 2 GiB. Beside ordinary writes, one reader had all three replicas of 224 MiB killed with it.

**Cause.** To measure a pattern, nodes compiled it. The limit that came first forgave two instructions for each byte of text, and the letters of a class make none. So 760,000 instructions were compiled with 128 bytes reserved for each byte.

**Fix.** Measuring only parses, and counts instructions in the tree. Counted repeats are compared with the instructions that the pattern has without them. What parsing takes is reckoned from one pass over the text,
on roots and storage nodes alike; those had lacked the roots' charge for each operator. A request that can never fit gets no `Retry-After`, and 422 on Prometheus's endpoints.
A storage node reserves its total in one step: at first it grew a reservation, whose refusal named only the growth, and 4,000 names were told to retry on a node that could never hold them.

The rates are tested against what about 1,000 generated patterns allocate. The first run found one more gap: spelling out the values of `[a-p][a-p]()()...` copied all 256 for each part.

**Test.** `TestCostBoundsWhatEachStepAllocates` in `internal/model/selector`, `TestASelectorThatNeverFitsIsToldSo` in `internal/storage`, and `TestARequestThatNeverFitsIsNotToldToRetry` in `internal/httpapi/prom`.
