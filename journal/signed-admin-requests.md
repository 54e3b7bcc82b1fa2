# Signed admin requests

Without credentials, a client sent [the cluster's token](a-token-for-each-cluster.md) to any server that named its public hash, and [a stranger could name it too](bugs/strangers-can-pass-for-the-operator-or-a-node.md).

To have the server prove itself first does not help: the stranger passes the question on to a node. To bind the proof to the dialled port stops that, but also the operator's own tunnel. So the client now sends a MAC of the request, and the stranger gets only what a proxy has: the power to deliver the operator's own request, perhaps late or twice. The cluster must stand that anyway.

| Choice | Why |
|---|---|
| The time in a signature is the node's, with a MAC of its own | A node's clock may differ from the client's, as it does in the tests of retention. Without that MAC, a stranger could have a request signed for next week. |
| No list of used signatures | Each root would have its own, and lose it at a restart. With a challenge that only its issuer takes, a balancer that alternates between roots would fail every request. |
| A signature that is too old gets 503 | A root that was frozen finds such requests waiting. The client signs again, where a 401 would end it. |
| The body is checked as its last bytes are read | The guard comes before the ledger, so it may not hold a body. Every admin route reads its whole body before it acts. |

## Earlier releases

A root of cbf88cf3 takes only the token itself, and a stranger would simply claim to be one. A mark beside the token, left by the first new node, would shut clients out of the roots that are not upgraded yet, and out of a cluster that has gone back.

So the client asks the kernel who listens at the address. (It first asked about the connection itself, but a crowded root closes that after its answer.) The token goes there only if that is a `query` or `storage` process of the token's owner, which could read the file anyway. An earlier search of `/proc` failed because it had to judge any program by its looks. This one decides by the user, and looks at the command only to leave out that user's tunnels.

The same check lets a node that was started by hand take the links of fd531f7c, which have no key. It is made only when the proof is missing, so a cluster of one release never pays for it.
