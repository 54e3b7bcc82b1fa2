# One node's refusal for memory ended a new query, while its spares were idle

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** Storage nodes had 64 MiB, and one replica's disk hung. Five scans stuck in it with 2 MiB each, and it refused every later one. 53 of 120 small exports got 429.

**Cause.** A refusal before a query's first record was final, since "any other node would say the same". That holds when the cluster is full, and not when one node is.
Leaves and mids were treated alike: in the simulation, one full leaf or mid failed 20 of 20 queries.

**Fix.** A new query asks each sound spare once. Two limits keep that cheap when all are full. A refusal that a child only passes on is final, since that child has tried its own spares;
otherwise a full replica would be asked 16 times through two tiers. And the parent does not do the job itself, since it needs its memory to admit queries.
None of the 120 exports fails now. Where all three replicas' queues are full, a refusal can take 10 s, where it took 5.

**Test.** `TestANodeThatAloneLacksMemoryRefusesNoQuery` and `TestARefusalFromBelowIsNotAskedForAgain` in `internal/dev/treesim`, and the script `internal/query/hedge/testdata/refused`.
