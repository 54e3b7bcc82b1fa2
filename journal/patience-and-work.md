# Patience and work

The outside check restarted two roots in turn beside `sluice export --query --parallel 3`. The export failed with "gave up after 32s",
although one root had been ready for 16 s. The first root had refused it, and the second had then worked for 32 s without a record.
A client's *patience* is how long it goes on trying, which `--retry-for` sets. It counted that from the first failure, and only a record started the count again.

Two other places counted the same way, which tests showed before they were changed:

| Who waits | For | What it did |
|---|---|---|
| The client | A root | With restarts at 1 s and 40 s, it gave up at 40 s. So did surveys and plain requests. |
| The driver of an in-cluster export | A worker | It retired a worker for good at a second restart, and failed the job with the last one. |
| A parent | A replica | After a restart and 20 s of scanning without a match, the next restart gave `shard_unavailable` at once. |

| Option | Why not |
|---|---|
| Give every server a last try once the patience is over | It does nothing for a single server that restarts twice. It is kept for requests without heartbeats, where a long attempt proves nothing. |
| Start the count again after an attempt that lasted long | A dial that hangs lasts long too. |
| Start it again at every sign of work | A request that crashes its server would be sent for ever. |
| **The same, a bounded number of times** | Chosen. The client and a parent do so for 8 breaks between two records. |

The driver differs. It *retires* a worker that keeps failing, which then gets no more tasks. A worker that cannot reach the store shows signs of work too, since it answers its polls. It must still be retired, or it would use up a file's attempts.
So signs of work count only when all workers are retired. Then the driver recalls them all, and counts its patience from the last such sign. It does that at most once for each finished file.

The cost is a later end to hopeless requests. One that crashes a lone server every 11 s ends after 120 s, and not 43 s.
