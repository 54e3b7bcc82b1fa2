# Renewing machines can cost the map

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Renew all four storage machines (add, drain, switch off, remove) through one of two roots. The other never finds the map again, answers 503 to named tokens, and advises an override. After restarts in turn, both do. A root takes a list of placers only if it has none, or with a later layout, and layouts are pushed without one (`heal/spread.go`).
- Of 15 machines, renew the six with the map, and restart the roots. A dead replica of an untouched shard is never replaced. Its peers ask the map up to six hours apart, and the roots have taken their stale list.
- Renew one of three machines that also runs a root. Once drained, that root is chosen as a fourth placer, and is counted even after its removal (`placer/choose.go`). One more failure takes the quorum.
- Three machines have a root on a fourth, and one of the three dies. `machine remove` of the root exits 0 and takes the quorum. It moves the map only off storage nodes (`admin/machines.go`).
- Add a fourth machine to three. In a shard without a placer, a returning replica still cannot stand in, since its leader hears of the machine only with the map's next reply.

**Fix.** None was tried. A node that misses its placers should ask the current storage nodes, and `machine remove` should move the map off a root first.

**Test.** No test yet.
