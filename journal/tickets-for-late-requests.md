# Tickets for late requests

A proxy can answer 504, and deliver the request later. By then its client has repeated it, and has made a correction. The late copy and a new request are the same bytes, so the server must be given something that dates them.
The commands and the Go client name each edit, and [withdraw](withdrawals-in-the-log.md) it. Edits by `curl`, and all admin requests, had nothing.

## Edits

An edit that names no attempt gets 428 and a *ticket*, and counts only when it comes again with that. The ticket stands for the last edit of each shard that it concerns.

| Where the ticket's content lies | Verdict |
|---|---|
| In the header | 800 shards take over 4 KB, which is nginx's default for all headers of an answer. A hash cannot tell which shard has changed. |
| A time, which replicas compare with their edits' | Clocks of different machines would decide an answer. |
| On the leaders | Each election would lose it, and a server that reaches only a follower could not use another server's ticket. |
| **On the query server that issued it** | Kept. The header has 26 random characters and that server's name. Another server redeems it by one call, so it also works only once. |

| Which later edits end it | Verdict |
|---|---|
| Any | It needs no new call, but an import with `--replace` would starve every `curl`. Kept for replicas that cannot say more: those of cbf88cf3, and those that have restarted since. |
| `Store.Version` of its days | It moves with every live write. |
| **Those of the same series and times** | Kept. Each store remembers its last 512 KiB of edits: a deletion's command, or a replacement's series and span of time. |

The server asks a replica whether any edit after the ticket's, through the leader's last, meets the request. Its call then names that last edit, and the leader's existing gate refuses the call after any later one. The server then asks again, while the leader holds its turn.
So the commit is what checks, and no entry, file or existing call has changed. All shards are asked once before any is changed, so a 428 means that nothing was. An edit that is overtaken later, when a part may be saved, gets 503.

Plain writes are guarded by the ticket's [intents](declaring-an-edit.md), which came later, and which end it with a leader's term or a split. A ticket also lasts only 8 s, on the clock of the server that issued it. A person is slower, so the refusal prints a command that fetches its own ticket.
The age is checked until some call may have been saved. A bound on its whole life would leave edits half done.

**Wrong guesses.** Both came from the sweep, which takes an emptied series out of the table within milliseconds.

- Two deletions were to meet if the table had a series that both select. A repeated deletion therefore met nothing, until the correction was written. The table now counts only if it has lost no series since. Otherwise the selectors must exclude each other by their text.
- A replaced series that the table had lost was to meet everything. That starved an edit beside a stream of others. The deletion that emptied the series is a later edit, and is judged by itself.

At first only the leader was asked. In an upgrade of 3 shards on one machine, beside two streams of other edits, over half of the edits then got 503 until the last replica was upgraded, since each restart leaves an old one in the lead. Followers are now asked too.
Each of those refusals also left its turn open, which held up the shard's edits for 2 s. The server now gives it up.
In that test, 35 of 103 edits still got 503 while all replicas were old. Once one of each shard was upgraded, all 281 got 204. A ticket took 2 ms.

Edits of several calls that may meet [go one at a time](bugs/ticketed-edits-fail-each-other.md), so that none ends another's ticket halfway.

This replaces the guesses about short pauses and other servers' edits in [the earlier design](refusing-a-stale-edit.md). Its rule for a pause of a second stays.

**Cost.** Two requests, and three more round trips to each shard. Prometheus's one-step `delete_series` no longer works. With a shard down, such a deletion changes no other shard. Such replacements share no call.
A server that cannot call the issuer gives a new ticket, so a balancer that strictly alternates between two servers which are cut off from each other passes no such edit.

## Admin requests

A command first fetches a ticket from `/api/v1/admin/ticket`, and sends it as `X-Sluice-Admin-Ticket`. It is small, so no server keeps it, and reading it needs no quorum.

| It has | Which is checked |
|---|---|
| The id of the map's last order | In the round that records a token, drain, hold, machine or growth: no order since may have had the same subject. Each order draws a new id, even if it changes nothing else. |
| The sum of the revisions of the request's shards | Before an override, and after an acknowledgement has gathered the losses. Every override raises it. |
| A hash of the troubles: those of its shards that do not serve, and a map without a quorum | With the revisions, which cannot rise while the map is down. Only those two routes get it, since a survey takes seconds. |
| The time | On arrival, against a minute. That stops the copy of a command which failed, and which nothing has followed. |

A refusal is a 428 with a new ticket. A command that still runs takes that and goes on, so clocks that differ only cost a round trip. The ticket has its own header, so that no script which repeats edits renews it by accident.

`drain`, `grow` and `machine remove` waited by giving their order again. Their later requests now only check that it still stands.

| Rejected | Why |
|---|---|
| Withdrawals, as for edits | They need every shard to take writes, and an override is for when some do not. |
| A condition for each kind of request | Ten mechanisms, and a hold that was lifted looks like one that was never given. |
| An id for overrides too | A server that reaches the placers only through another can override, but can make no round of its own. |

A request without a ticket gets 428. It was taken while cbf88cf3, whose commands sent none, had to run beside new servers.
Before the first order, the map's origin stands in for the id, so that `curl` always needs just two requests. A ticket with the id 0 comes from a server that could not read the map, and is never valid.

### Commands side by side

At first every order voided all other tickets, and we guessed that this would only cost a round trip. But of n commands only one wins each round, so the work grows with n², and [most of 200 gave up](bugs/admin-commands-side-by-side-starved.md).

| Option | Verdict |
|---|---|
| Only let the client wait longer | The work stays quadratic, and commands of 94bc2de8 would still give up. |
| A last id for each machine and token | It grows for ever, and a node of 94bc2de8 that drops the field would make old tickets valid again. |
| **The map keeps its last 128 orders, each with checksums of its subjects** | Kept. The ticket's format is unchanged. If the list does not reach back to the ticket, because it is full or an older node has dropped it, the ticket is void as before. |

Orders about one subject must still go one at a time. The server marks that refusal with `X-Sluice-Overtaken`. The client then pauses for a random, growing time, and does not count it against `--retry-for`, since another order has succeeded.

On one busy machine, 200 `machine add` at once now took 6 to 8 s in two runs. 150 `machine hold` of one host took 35 s in one. None failed.
