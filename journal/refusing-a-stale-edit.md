# Refusing an edit that its server has held up

[Tickets](tickets-for-late-requests.md) have since replaced all of this but the rule for a pause of a second.

A deletion or replacement by plain HTTP names no attempt, so its client cannot [withdraw](withdrawals-in-the-log.md) it. If its server freezes, the client gives up, and makes its correction through another.
The first server then thaws. It asks the kernel whether the client has [hung up](bugs/a-thawed-root-outruns-the-hang-up.md), but a proxy may hide that.

The server cannot know whether its client still waits. It can know that it has itself been the delay, and then a 503 is safe in both cases.

| Delay | How the server knows |
|---|---|
| The request lay unread | `TCP_INFO` has the age of the last bytes. Under TLS the sender holds the request until the handshake ends, so the connection's time in the backlog counts. Linux only. |
| The process stood still after it had begun to read | A goroutine looks at the clock every 10 ms while the request lives. Each call looks too, since it may wake first. |
| It was cut off from the shard | No replica has replied to any call or probe for a second beyond the usual time. |

| Rule | Verdict |
|---|---|
| Refuse after a second's pause | Kept, for a correction that is a plain write. Alone it misses the case that was found, whose pause is about 0.3 s. |
| Refuse after 0.1 s | A busy machine would refuse edits that endanger nothing. |
| **Refuse after 0.1 s, if the server has since heard of another server's edit** | Kept. Each call names the last edit that it may follow, so the leader covers a freeze after the check. |
| Count the server's own edits too | Clients that send edits side by side to one busy server would refuse each other. |
| Bound an edit's whole life | A large replacement, or a deletion that waits for earlier ones, could never succeed. |
| Have the leader tell the age of its last edit | It would spare the needless 503 below, but changes the protocol, and gives nothing during an upgrade. |

**Cost.** A server that has not written to a shard lately hears of an old edit as if it were new. If it is held up just then, one request gets a needless 503.
Named attempts are exempt, so `sluice delete`, `sluice import` and the Go client see no change.
