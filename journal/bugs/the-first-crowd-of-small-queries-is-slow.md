# The first crowd of small queries is slow

**Class:** promise. **State:** open.

**Found by** [three runs on 24 machines](../a-storm-on-24-machines.md#the-fourth-run), with 800 shards.

**How it showed.** When 64 clients first asked a root for one device after another, their median wait was 7 to 8 s. The next seconds were slow too. Release 94bc2de8 answered its first such crowd in 0.5 s. All answers were right.

**Cause.** In a profile of one root's first crowd, two thirds of the CPU went to dialling over 2,300 links with TLS. A root that [reads few shards](../pruning-shards-by-their-filters.md) asks their replicas itself. The replicas also build their filters at the first question. We have not separated the two.

**Fix.** None yet. A root could dial those links, and the replicas could build their filters, before anybody asks.

**Test.** None yet, since the simulations have no model of a handshake's CPU.
