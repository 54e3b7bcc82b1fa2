# The only mid gave its own clients no drain

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently, as a lead.

**How it showed.** In the simulation, a client's export through the only mid stopped when that began to drain, and failed 15 s later with "waited 15.2s for mid-0 or a spare".

**Cause.** The mid does the root's job for its client, and opens the mid's job on itself. A drain ended all streams for parents, that one too, and there was no spare.

**Fix.** A drain keeps the streams that descend from the server's own clients' queries, and goes on accepting them. They end with those queries.

**Test.** `TestTheOnlyServerOfATierServesItsClientsWhileItDrains` in `internal/dev/treesim`.
