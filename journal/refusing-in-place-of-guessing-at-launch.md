# Copies and racks: refuse or record

The launcher guessed two facts. Each guess had been patched three times, and each still had a test that no patch could pass.

## Is this folder a copy?

A copy must not run on its original's disks. Those inside the folder come along, so only disks outside it matter. The launcher compared the folder's inode and its last place with the present ones.
[A copy that took its original's name](bugs/a-copy-that-takes-its-originals-name.md) passed, as did a copy of a copy, and a move to another file system was refused.

| Option | Verdict |
|---|---|
| More evidence from the folder | There is none: such a copy is byte for byte a folder put back from a backup. |
| A mark on the disks | It goes to whichever folder starts first. |
| Ask once, and remember the answer | The answer is copied with the folder. |
| **Refuse outside disks, unless the command names the topology** | Chosen. The operator states the fact at each start. |

`start` needs no such word while any node of the folder runs, since that cluster was accepted, and a copy inherits no process's lock. That also keeps a rolling upgrade possible.
A folder that holds one machine's share of a fleet has no data of its own, and is as it was. Three checks and the inode's file went.

## Which rack is this machine in?

`sluice topology` takes machines in rotation from three racks, and did not write that down. The status recovered the rotation from the order of nodes and their ports, in 115 lines.
A root added among the first nodes gives the very file that an earlier release wrote for one more machine, where a move is needed. No rule can tell those apart.

Now each node has a `rack`. The price is that an older file no longer gets its alert until the operator states the racks; the status asks for them.
A machine whose nodes name different racks counts as unknown, and is not refused: changing only a node's address is a documented step, and a wrong label must not keep a cluster from starting.
