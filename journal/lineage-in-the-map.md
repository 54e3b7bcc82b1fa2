# Lineage in the map, with a copy on each disk

## The problem

A restore must [tell a loss from a deletion](lost-is-not-deleted.md), and `export --if-changed` must not replace a good night by a worse cluster's. Both ask when the cluster last went on without what it had saved.
Each disk had such times in `lineage.json`, and a keeper of 146 lines passed them between a shard's replicas, in rounds that depended on the log's era. Now there is a map, and each history carries the time of its loss.
Operators also needed a way to end the warning that follows an override.

## Options

| | Why not |
|---|---|
| The map draws an id or a time at its birth, and `lineage.json` goes. | An export would need the map, which may be down. A map that is rebuilt from nothing would make an old cluster look new, and a cluster in a rolling upgrade has no map yet. Each needs a copy on the storage nodes, which is `lineage.json` again. Release fd531f7c's roots also read the time from each storage node's report. |
| Query servers fetch acknowledgements from the map. | 400 leaves would each keep a cache, and have nothing after a restart. The first query would either wait for the map or warn. |
| Keep the peers' exchange, and add acknowledgements to the map. | Two mechanisms for three numbers that only rise. |
| **The map keeps each shard's three times, and each disk has a copy.** | Chosen. |

## How it works

The times are those of the last `init` or upgrade, of an earlier release's last override, and of the last loss that was acknowledged. Merging takes the later of each, so order and repeats do not matter.
A storage node merges with the map at its start, every 6 hours, and at most every 10 s while it names a loss. Nothing waits for that but `/-/ready`, for 0.3 s after a start.
The package went from 232 lines to 129, with acknowledgements. `/api/v1/lineage` and manifests are unchanged.

An acknowledgement is the time of the loss itself, and not of the command, so no clock can make it cover a later loss. An override also takes a time after it. The command records it in the map, and then tells the shard's replicas, so that the next query is clean.
It changes only what scans say. `/api/v1/lineage` still has the loss, so older nights and backups stay protected.

## What it costs

A disk that is replaced during a rolling upgrade gets its times only once the map exists. If all three of a shard are replaced before that, only the other shards still have the time of `init`.
