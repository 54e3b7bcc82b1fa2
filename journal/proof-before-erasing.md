# One proof before a disk is erased

Five places deleted a replica's data, each by its own test: the voters' consent, a next seat, two paths of an heir, and the `damaged` folder on leaving. Each test showed that the shard did not *need* the disk. None showed that it *held* what was on it, and after an override those differ. Testers found [a loss in all five](bugs/leaving-a-seat-erased-what-an-override-gave-up.md).

## The design

Leave to go is unchanged. Erasing needs a `datadir.Proof`, whose zero value keeps everything, and `Dir.Dispose` moves whatever it does not cover to `overridden`.

`replica/proof.go` gets it. The node sends an inventory to every shard that now has some of its series: its line, the end of its log, how far its store is, and its count of losses. A voter that is current and knows of no damage answers.

| It finds | Answer |
|---|---|
| Another founding, an override since, a fork, forgotten leaps, or damage given up since | Unproven |
| A leap among the entries that the disk has, but does not know to be committed | Unproven. A power cut makes a replica forget commits. |
| Its own log is shorter, or it has other series than the asker thinks | None yet |
| All entries, in a shard that has once lost something | The store and the log may go |
| All entries, and no loss ever | `damaged` may go too |

A shard may have been split off twice, with a rollback between. So for a disk of a new shard, the map must also [know its history](bugs/a-regrown-shard-vouched-for-writes-it-never-had.md).

Each shard must give two answers, and the weakest counts. The node asks for 10 s, and then keeps its disk. It cannot wait for ever, since a shard may need it in another seat. The scrub's removal of `damaged` asks the same function of its own replica.

## What was rejected

- **Comparing history ids.** A stand-in changes the id and loses nothing, so ordinary healing would fill disks.
- **Asking only the map.** It may have gone back, and knows neither of rollbacks nor of damage that was given up.
- **Asking only the disk's own shard.** A disk from before a split also has the child's half, and the parent knows nothing of the child's overrides.
- **Three answers.** The asker may itself be the third voter.

## What it costs

One round of calls before a disk is emptied. These disks are kept although nothing may be missing: one that has missed any override, one whose log is lost in a shard that has had a cold start, one that died with an unconfirmed write just before a cold start or a stand-in, and [a few in an upgrade](bugs/an-upgrade-keeps-needless-copies.md).

A disowned copy of the map has no successor that could be asked, and is small. It is always set aside.
