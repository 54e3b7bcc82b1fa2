# Nodes by name, topologies by snapshot

Replicas are to move while processes run. But the topology never changed, and nodes were compared, and used as map keys, by pointer: a search by type found about 50 such places.
With a second topology in the process, a server would silently have forgotten its suspects, and failed to recognise itself.

| Option | Verdict |
|---|---|
| Change nodes in place, under a lock | Every reader needs the lock, and a query could see a seat change between two steps. |
| Keep one pointer for each name across topologies | Comparisons would go on working, but a node's address and seat could then not differ between snapshots. |
| A type of its own for ids, passed in place of nodes | Each use would need a topology to find the address, and some nodes, such as an added root, are in none. |
| **Immutable snapshots behind an atomic pointer, and `Node.Is`** | Chosen. A query, a write's call and a gathering of the status each take one snapshot. |

The compiler still accepts `==` on two nodes. The tree's simulation gives each process a copy of its own node, as a change of topology would.
