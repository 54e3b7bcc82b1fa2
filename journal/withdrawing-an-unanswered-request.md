# Withdrawing a request that got no answer

`sluice delete` with two servers: the first was frozen behind a relay that hid the client's hang-up. After a minute the command went through the second, and exited 0. The operator wrote
the right values, the first server thawed, and its copy deleted them. `import` and `import --replace` could undo a correction in the same way. The manual only warned of it.

Inside the cluster a late copy is [harmless](a-retry-behind-a-deletion.md), since a call names the last edit that its sender knew. But a server that thaws has not made its call yet. It asks for the last edit only now, and so passes that check.

| Option | Verdict |
|---|---|
| Exit 1 after any attempt without an answer | Right, and ten lines. But a root that dies during a five-hour import would end it, which it did not before. |
| A deadline in the request, which the client waits out | A clock would decide an answer, and a paused virtual machine stops its clocks. |
| The client names every shard's last edit | Exact. But it needs a moment without an edit on any of 800 shards, and each request of an `import --replace` is an edit that would make its other requests stale. |
| Record the abandoned attempt in every shard's log | Exact even while the server stays frozen. It seemed too costly at first, and is [how a withdrawal now works](withdrawals-in-the-log.md). |
| **Send the body only when the server asks, and withdraw an attempt whose body has left** | Kept. |

`Expect: 100-continue` settles the common case, also with servers of earlier releases: one that is frozen already never gets the body, and the client moves on after 5 s, not 60. It costs a round trip for each request, of up to 1 MiB.

Otherwise the client asks any server to withdraw the attempt's ID. Two details came from working through schedules:

- **Withdraw first, and then send again.** Until it is withdrawn, the first copy could still take effect behind the second.
- **A 502, 503 or 504 is an answer only if a query server gave it.** A proxy's says nothing about what the server holds.
