# One replica in each site

## The problem

Healing prefers a spare in a third rack, but takes any spare rather than leave a pair. Between data centres that is the wrong trade.
A design review (a model) lost a site on 94bc2de8, and drained two of its three machines. That ended the storm, so all 12 shards got a second replica in one site. When that site was then cut off, it acknowledged 10 of 40 writes alone, which its loss would have destroyed.

## What a site is

| Option | Outcome |
|---|---|
| A new label on each node, above racks | It would need a second hierarchy in placement, and a new field in every node's entry. Nothing needs racks inside a site yet. |
| **A list of the three racks that are sites** | Chosen. A cluster of three racks takes it up with one line, and every rule is `Sites.Allow`: in a site, and in none that a peer has. |

The rule is about a shard's peers, and not about a seat's own site. For a sound shard the two are the same. For one that has drifted, only the first says where a replica should go.

`--sites A,B,C` names the racks in the order of the machines. If the names are 1, 2 and 3, the racks keep their usual machines, so that `--sites 2,1,3` means the same in a new plan as in an edited file.

## What is refused

The file is refused if a site has no root, a machine is in two sites, or a shard's first seats are not one in each site. The last could be mended by healing, but the file is what a new cluster starts from, and it would break the promise from its first write.

A spare or a query server outside the sites is allowed. I first meant to refuse those too. But the map never forgets an added machine, and `machine add` checks a file with all of them. One machine that was ever added to a fourth rack would then have blocked every later one.

Seats that the map has moved into the wrong site cannot be refused, since the cluster runs on them. The status names them, and healing moves them. Learners and heirs that were chosen before are cancelled.

## Rebuilding a lost site

A dark site is a storm, in which nothing is replaced. Something must tell the cluster that the site is gone.

| Option | Outcome |
|---|---|
| The operator drains the dead machines | This still works. But a drain is refused until spares for all its replicas answer, so nothing can be copied while the new machines arrive one by one. |
| No storms in sites, since only that site's spares are at stake | A site that loses half its power for an hour would then copy half the cluster over the long links. |
| Count only machines that fell silent after the last `machine add` | A placer that comes to lead counts silence anew, and the lead changes when the first site is rebuilt. |
| `machine add` drains the silent machines | If they return after all, they are barred from the map and from healing until somebody notices. |
| **`machine add` records the site's silent machines as lost** | Chosen. Their replicas are replaced at once, unless they are held. The record ends when any node of the machine answers. |

The price is that a machine which is only rebooting during a `machine add` in its site gets a needless copy, which is cancelled if it returns first.

Storms are counted in each site, so one dead machine in each of two sites now heals. In a site, a drained machine still counts, so a drain says nothing about its neighbours.

## What was checked

`TestHealingInSites` and `TestGrowingInSites` add three sites, with one spare each for healing, to the simulations of healing and growth. Sites lose power, unsynced writes included, and are cut off, beside all other faults. After each move, no roster and no layout may have two nodes of a shard in one site. At the end one site is destroyed, and every saved write must be read from the other two.

700 schedules of each passed, with 1,223 sites that lost power, 1,304 cuts, 1,102 deaths and 27,263 saved writes. Without the rule for spares, or for heirs, the default 60 schedules fail.

On real processes (nine machines in three network namespaces, 12 shards of almost no data, under writes, once), a site was switched off for good. A drain of its machines was refused, and named the site. Three machines were added under its name, and 38 s after the first command all 12 shards had three voters again. No write failed, and none of 98,700 saved samples was missing.

In the same setting, site 2 lost power for 30 s just after a growth from 12 to 16 shards had chosen its heirs. The growth waited for it, and ended with one voter of each shard in each site.
Then a machine with six replicas died in site 1, which had two spares left. Those took two seats. The four spares of the other sites stayed unused, and the status said that site 1 needed four more.

With 800 shards and a lost site of 800 machines, the scheduler's planning takes 22 ms a tick, and 1.5 ms while all is well. A rebuild with real amounts of data has not been measured.
