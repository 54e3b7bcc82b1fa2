# Links without TLS trust whoever has the port

**Class:** security. **State:** closed as a stated limit.

**Found by** a developer (a model), by reading, while fixing [the operator's token](strangers-can-pass-for-the-operator-or-a-node.md).

**How it shows, and why.**

- A node sends a link's key to whatever has its peer's address, and asks for no proof in return. So a program that takes a stopped node's port can answer for it, and can link to that node once it is back, until the next `up`.
- With `--trusted-network`, a node that has no `operator.token` beside its topology takes any link. Nodes on several machines then have no secret in common.

**Fix.** None. Credentials end both. These were weighed on paper:

| Option | Why not |
|---|---|
| Both ends of a link prove that they have the token | A stranger would pose as cbf88cf3, which must be sent the key. The kernel can vouch for that release only on Linux, on one machine, and with no relay between. This can be done once no such node needs to be dialled. |
| Refuse to start on several machines without the file | A cluster that follows the manual could not be upgraded node by node, since the first node to demand the key shuts out the others. |
| `sluice topology` writes the file | The machine on which it ran would have it, and refuse those that got only the topology. |
| Take links only from the topology's hosts | That refuses added machines, roots that are only in their own file, and machines with two addresses. |

Mutual proof would take two releases, since a stranger can pose as the last one, which gives none. The README's limits and [the manual](../../docs/operating.md#without-credentials) say what a cluster without credentials trusts.

**Test.** None.
