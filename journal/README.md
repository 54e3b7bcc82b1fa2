# Journal

One file for each key decision: the problem, the options with their figures, the choice, and what failed. Figures here are from the time of
the decision; [Performance](../docs/performance.md) has the current ones.

## The tree

- [Own frames on shared links](own-frames-on-shared-links.md)
- [Switching where the merge runs dry](switching-where-the-merge-runs-dry.md)
- [Telling a slow node from a busy one](telling-slow-from-busy.md)
- [A witness, or two data streams](witness-or-two-streams.md)
- [Windows that follow the reader](windows-that-follow-the-reader.md)
- [Slow readers in crowds](slow-readers-in-crowds.md)
- [Pacing the starts of queries](pacing-starts.md)
- [A long export in the memory of a short one](flat-memory.md)
- [Resampling like PromQL](resampling-like-promql.md)

## Samples and storage

- [Samples are stored as bit-packed decimals](decimal-codec.md)
- [Generated series are numbered in key order and dealt to shards](generated-series.md)
- [Own segments, not Pebble](own-segments-not-pebble.md)
- [Logging what was accepted, and a head without postings](logging-what-was-accepted.md)
- [Joining fragments without decoding them](joining-fragments.md)
- [Digests by the minute](digests-by-the-minute.md)
- [Reading a cold disk](reading-a-cold-disk.md)
- [Sorting new series](sorting-new-series.md)

## Writes and recovery

- [Ordering racing writes](ordering-racing-writes.md)
- [Which votes a restarted replica keeps](which-votes-a-restarted-replica-keeps.md)
- [Lifting a fence takes both fencers](lifting-a-fence.md)
- [Catching up by what differs](catching-up-by-what-differs.md)
- [Settling casts the lost vote](settling-casts-the-lost-vote.md)
- [The memory of a write request](memory-of-a-write-request.md)

## Clients and files

- [Filling the client's link, and noticing a frozen root](stripes-and-heartbeats.md)
- [Encoding on all cores, in order and in bounded memory](ordered-workers.md)
- [Heartbeats that pass a proxy, and a cancellation that sticks](exports-behind-a-proxy.md)
- [What an export's exit status 0 means](what-exit-0-means.md)
- [Borders for parallel exports, and estimates](splitting-an-export.md)
- [Parquet pages written by the run](parquet-pages-by-the-run.md)
- [Parquet past the page cache](parquet-past-the-page-cache.md)
- [Arrow as a stream](arrow-as-a-stream.md)
- [Import reads everything first](import-reads-everything-first.md)
- [An XOR encoder of our own for remote read](own-xor-encoder.md)

## Running nodes

- [Running nodes without a supervisor](running-nodes-without-a-supervisor.md)
- [Connections have slots](connections-have-slots.md)
- [Renting links](renting-links.md)
- [Overload in order of arrival](overload-in-order-of-arrival.md)
- [Scans take turns](scans-take-turns.md)
- [What a small node can hold](what-a-small-node-can-hold.md)
- [The collector stays at its default pace](collector-at-its-default-pace.md)
- [One switch for security](one-switch-for-security.md)
- [Status through the tree](status-through-the-tree.md)

## Speed and scale

- [The baseline](baseline.md)
- [2,841 processes on 32 cores](a-crowded-machine.md)
- [Quiet sockets, and credit in bursts](quiet-sockets-and-bursts.md)
- [A small cluster on one machine](a-small-cluster-on-one-machine.md)
- [What a real network showed](what-a-real-network-showed.md)
- [A fleet ten times as large](a-fleet-ten-times-as-large.md)

## Checking

- [Simulating the tree](simulating-the-tree.md)
- [Judging responses as they stream, through relays](outside-check.md)
- [What the benchmark trusts](what-the-benchmark-trusts.md)
- [What the code assumed, and which of it was wrong](what-we-assumed.md)
