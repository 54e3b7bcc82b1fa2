# Answers without a quorum

## The problem

One shard without a quorum failed every dashboard and alert. After a blackout that left too little alive, not even last year could be read, though every surviving disk held it.

## Unconfirmed reads

| Question | Choice | The other way |
|---|---|---|
| What is read | The replica that has applied the most. Committed logs are prefixes of one log. | The union of the survivors would bring back what only one has deleted. |
| Who gives up on the quorum | The leaf, after the usual wait, with a reader of its own (`quorum.Survivor`). | Letting unready replicas into the usual reader would have put an exception into each of its rules. |
| How the client learns of it | A note travels up the tree beside the stream, and the root makes a record of it. | A record from the leaf would have to pass every PromQL operator. A trailer alone is lost when a response breaks, and the rest may then look complete. |
| Import | Refused. | An import would turn samples that may be deleted into confirmed ones, and a restore from several exports infers deletions from what one lacks. |

A server remembers an outage for a minute. Its next reads then ask the survivors at once, and go back to the quorum if two of them say that they are ready.

With 12 shards and 83 million samples on one machine, all nodes were killed and one site of three was started. Unsynced writes were not dropped.

| The whole day, with the right trailer | Through a root | `--in-cluster` |
|---|---|---|
| At first | 8.6 s | 29.4 s |
| With one wait for all shards, and none for the dead sites' lineage | 4.0 s | 5.8 s |

Of that, 3 s are the wait. At first each shard gave its silent replicas a turn, for about half a second. A shard now takes a tick of 40 ms, which is still one after the other: a worker that reads 800 shards itself should need about half a minute in its first task. That is not measured.

## Partial PromQL

An export goes on past a shard that fails, and names the key at which it ends. A sum with half a shard in it cannot be described that way.

| Option | Outcome |
|---|---|
| Gaps through every operator | A query reads a shard several times, for two selectors or in passes, and could have it in one read and not in the next. |
| Ask first which shards are there | It adds a round trip to every query, and a shard can still fail afterwards. |
| **Run as usual, and again without the shards that fail** | Chosen. It costs nothing while all is well, and each shard is wholly in or out by construction. |

After the first failure, one probe without a wait finds the other missing shards, so they cost one wait together.

The price is that every query waits for `shard_wait` while a shard is down, and that an answer of over 1 MiB fails if a shard goes missing after its start has been sent.
