# Going around a server

Exports went on around a dead, frozen or cut-off root. Each other kind of request had a loop of its own, and lacked some of that. Now `internal/transfer/fetch` has one rule for each way in which a server fails.

| The server | How the client learns it | Where |
|---|---|---|
| Is dead, or says that it cannot serve | The attempt fails, and the next server is tried. | `attempts.failed` |
| Misses a shard | The others are asked whether they reach it. Every failure passes here, so no request can forget it. | `attempts.failed`, `turnFrom` |
| Is frozen | Heartbeats stop. For an answer without any, pings on another connection stop. | `watchdog`, `exchange` |
| Answers from the few nodes that it reaches | The answer says what it lacks. The others are then asked once, and the best counts. | `askForBest` |
| Does not reach a worker | The worker answers a ping through another root. | `Route.isCutOff` |

A ping is `GET /-/healthy`, or for a worker a poll for no task. Servers of cbf88cf3 answer both, so no protocol changes.

A ping may be slow on a sound server: a herd of senders has delayed one by 11 s. So the limit of 5 s applies only while some server has not been tried. The last one gets a minute, as before.

Asking every server first which shards it reaches would have been simpler. But each command would pay a query of all shards, and a cut that begins midway would need the rules above anyway.
