# Ending work for a silent parent

A cancellation must free every tier within a second, and a frozen root passes none on. Since every stream can be reopened at its cursor, a child loses nothing but time by ending one. So it does not have to know whether the client is gone.

## The rule

While a link has streams or tasks from its peer, the serving side looks at it every 100 ms, and pings if nothing has come. After six silent ticks it ends them all, with the reason `caller_paused`. Ticks are counted, so a node that was itself frozen ends nothing.
Every tier does so, since a machine freezes with its root, mid and leaf together.

A parent that meets this reason opens the stream again on the same node, and blames nobody. A task fails as unavailable, and its driver repeats it. Parents and drivers of the last release mark no work, so theirs is never ended.

## What else it needed

- **Patience must not count one's own pause.** A child closes the link if a frame is half written. A root that wakes after longer than `shard_wait` would find its replicas failed and its time over. So a gap of over a second between two ticks is not counted.
- **An end is not always an answer.** A node that acknowledges a cancellation late is cleared of suspicion. Now a deaf node ends its streams by itself, and `TestOnlyTheSlowNodeIsBlamed` showed it being cleared. Such an end keeps it a suspect.
- **A parent that is always late must still get its answers.** On an overloaded machine or a very long path, work that takes longer than the time between two silences would never finish. So the parent says which work silence may end: a stream by the top bit of its id, a task by its field `watched`. The repeat of a task, or of a stream that had delivered nothing, is left to the keepalive. Counting pauses on each link [failed](bugs/short-pauses-failed-or-starved-jobs.md).
- **A closed link is no verdict.** A node that hangs up keeps its turn, four times in one wait, so it is dialled again even with a `shard_wait` of zero.

## Not taken

A keepalive of under a second would close the link, and with it end writes and elections. Parking the sources would free the scans, but keep each stream's floor and an aggregation's tables.
