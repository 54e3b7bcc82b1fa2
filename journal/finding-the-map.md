# Finding the map

A replica may not need the map for hours, and a standby root never. Meanwhile all the placers that it knows, and the founders, [can be renewed](bugs/renewing-machines-can-cost-the-map.md). The code is in `placer/find.go`.

## Three ways

| Who | When | What |
|---|---|---|
| The first placer | In its patrol, which already asked the roots and three storage nodes a second for [rival maps](asking-around-for-another-map.md) | Also asks one other placer. Sends the placers and the layout to each node whose answer lacks them. It goes ten times as fast while nodes have missed a placer or a machine. Leaves and mids hear from their parents. |
| Any node | After a request, a round or a read of the tokens has failed, at most every 2 s | Asks three more storage nodes, and follows where they lead. |
| The status, and an override | Before they believe that there is no quorum | Ask all storage nodes and roots, and look again if a placer has a later copy. |

The patrol keeps the nodes current, so that a search nearly always ends at the first node. The search covers the time until a node's turn, a first placer of cbf88cf3, and a map without a quorum, which has no patrol.

## Hints

What a node hears from another is a hint. It is asked after the placers that the map itself last named, and is dropped at the map's next answer. So hearsay never replaces what a node knows. That matters when former placers return on old disks: the node's own list may be the only lead to their successors.
For the same reason a placer sends news only if it has accepted a value since its start, and the patrol has found no rival.

## What was not chosen

- **Every node asks every 30 s.** That is 80 calls a second on the fleet, for ever, and a link from each node to a placer. The patrol's calls were made anyway.
- **Sending a failed request on to storage nodes.** Each node that is asked runs its own round. Without a quorum, thousands would become rivals.
- **Naming the placers in the layout.** Each move of the map would change the layout, which spreads by its revision and is saved on every node. And the layout did not reach those nodes either.
