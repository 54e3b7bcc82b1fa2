# Withdrawals in the shards' logs

A client [withdraws a request that got no answer](withdrawing-an-unanswered-request.md) before it sends it again. At commit 3d8839f the server that took the withdrawal told every query server in its topology file, and each kept the last 4,096 in memory.
Three tests with real processes then erased a saved correction by a deletion that had been withdrawn:

- The held copy reached a root that was added later, and so was in nobody else's file.
- It reached a root that had restarted.
- It arrived after 4,096 other withdrawals.

All three rest on a list of "every server", which nobody has.

| Option | Verdict |
|---|---|
| Keep each server's list on its disk, and have added roots register | Query servers have no disk and no membership, and would need both. A frozen one would still fail every withdrawal. |
| The client first asks every shard for a ticket, and edits name it | Exact, with no list. But it costs a call to 800 shards for each request, and programs that choose their own `X-Sluice-Attempt` would lose their protection. |
| Log the attempts that were *saved*, and refuse a repeat | One record for each request of an import, instead of one for each failure. |
| Forget a withdrawal after some days | A clock would decide an answer. |
| A Bloom filter of withdrawals | It never lets one pass, but refuses more and more sound attempts as it fills, and can never be emptied. |
| **An entry in every shard's log, and epochs to bound the list** | Kept. |

Every change passes a shard's leader, so that is the one place that needs no list of servers. The list is a part of the store's state. Restarts, refills and elections then carry it as they carry samples, with no code of their own.
A withdrawal ends its round, as an edit does, so the leader's check is exact. Without that, a test finds a replacement logged behind its withdrawal.

It gains one thing more: a frozen or dead query server no longer makes a withdrawal fail, and the client need not guess whether a server has died. It costs an entry of 17 bytes on every shard, and fails while any shard takes no writes.
The earlier entry rejected this option because a call would have to name hundreds of requests. That guess was wrong: only `import`, `delete` and the Go client name attempts, and remote write does not.

## Forgetting

A copy may arrive at any later time, so a shard can forget a name only by refusing more. A name may have an *epoch*. At 257 withdrawals a shard ends the oldest epoch, and refuses all of its attempts. Any later epoch is safe to name, so shards need not agree.
A client begins with epoch 1, and learns a later one from a 503, which costs it one round trip.

Names without an epoch, as the API has allowed from the start, can never be forgotten. A shard takes 32,768 of them (512 KiB), and then refuses further *withdrawals* of such names. Refusing all such *attempts* instead would stop programs that have had no failure.

## Upgrading

The entry needs version 4 of the log. An old query server cannot name attempts, so a shard that has withdrawn anything refuses all its calls. A new server starts out sending the old format, and names attempts once it has had that refusal.
So no old replica ever gets a name, and a cluster that has withdrawn nothing pays nothing.

The first design sent names at once, fell back when a replica could not read them, and refused only the *edits* of old servers. That sent each call of an import twice during an upgrade, and let a withdrawn write through an old server bring back deleted samples.

## Evidence

The shard's simulation races attempts with their withdrawals, ends epochs, and releases copies after any other moves. It catches four mutants: no check, calls without names, a store that forgets the list, and an ended epoch that is taken.
10,000 schedules passed, with 6,097 withdrawals and 4,971 late copies. With real processes and a budget of 64 MiB, replicas that had taken all 32,768 names without an epoch held about 10 MB each.
