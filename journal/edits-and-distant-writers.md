# Edits and distant writers

A leader refuses a call that [does not name its last edit](a-retry-behind-a-deletion.md), and the server sends it again. We had counted that as one round trip for each edit. But when one root replaces samples back to back,
a root that is 2 to 25 ms further away is always one edit behind. Its writes to other series got 503 after 10 s. Deletions back to back had the same effect, and both kinds of edit also starved a distant root's own edits.

| Option | Verdict |
|---|---|
| Number each server's attempts, and refuse only the abandoned ones | It misses the late copy of a server that has died, or whose sender went through another. |
| Refuse only a call that overlaps a later edit | The leader would keep each recent edit's series and times, and look up a key for every ID to try a deletion's selectors. Two roots that edit the same series would still starve. |
| Delay every edit by the longest round trip | Each of 300 deletions in a row would wait, for a distant writer that may not exist. |
| **Check plain samples only against deletions** | Kept. A plain write never changes a saved value, so no copy of it can undo a replacement. Live writes beside an `import --replace` are then not refused at all. One schedule in 20,000 later showed a catch: a repeat can meet the value that has replaced its own first copy, which readers saw. So a repeat that meets both an edit and a conflict gets 503, and not 400. |
| **Give a refused writer a turn, for which later edits wait** | Kept, for all the rest. An edit waits about one round trip of the writers that the last edit made stale, or 2 s if one never returns. |

Both changes are in the leader alone, so they serve roots of the second release too. Turns decide only who goes first. What is accepted still follows from the log, and no clock decides it.

In the simulated shard, with one root 12 ms further away, a distant write, replacement or deletion failed after 10.25 s, beside either kind of edit from the nearer root. Now each takes under 240 ms (`TestADistantServerGoesOnBesideSustainedEdits`).

## One queue for each kind

A root had one queue for each shard. A deletion that its leader put off kept a worker, and after 10 s the shard counted as stalled, so every write through that root failed.
Writes, replacements and deletions now each have their own queue and their own account of the shard's health. Edits go one call at a time, since each makes the others stale anyway.
