# A token for each cluster

A node without credentials let its operator delete, and nobody else. It told them apart by searching `/proc` for the program at the other end, and judging that by its sockets and its name.
After three fixes that was 240 lines, and [a reverse tunnel still passed](bugs/a-reverse-tunnel-passes-for-the-operator.md). Two more gaps were known. Clients sent the user's one token to any loopback port.
And links, which carry deletions, needed no proof: [a copied folder's root deleted the original's data](bugs/a-copys-root-reached-the-originals-nodes.md).

A tunnel's request is byte for byte a script's, so only a secret can tell them apart. The price is that plain `curl` must send a header. The commands and the Go client still need nothing, though they know only a URL.

## How a client finds the token

| Option | Verdict |
|---|---|
| A file in the user's cache for each address | Clusters in different network namespaces or containers have the same addresses and may share a home. A file also outlives its node, so whoever takes the port gets the token. |
| A file for each cluster id, which the server names | A copied folder has the same id. And client and node must agree on the home folder, which `sudo` and service managers change. |
| A challenge, answered with a MAC that is bound to the dialled port | The only one that stops a stranger who takes a dead node's port and relays to a live one. But it also stops the operator's own tunnel, which works today. Without the port, it is no better than the next. |
| **The server names the file and the token's hash** | Chosen. The client sends the token only if the file's name fits and its hash is that. It costs one more request on loopback. |

So no token goes to another cluster or to an unrelated program. A program that asks the cluster for the hash, and to which the operator then sends an admin request, does get it. Credentials end that.

The user's old token, for all clusters, is still taken, since the manual told scripts to send it and the last release's clients do. Today's clients never send it, and it opens no link.

## Links

`up` draws the secret at each start, and `start` does in a folder that has moved. It lies beside the topology, so a copy's nodes and the original's never share one.
A node dials whatever has its peer's address, so it sends a MAC of that peer's name, and not the secret.

A node demands the key only if the file is there. That is a recorded fact, where the alternatives guess:

| Option | Why not |
|---|---|
| Always demand it | The last release's nodes send none, so no cluster could be upgraded node by node. Nodes on several machines have no secret in common. |
| Demand it of new protocol versions only | A stranger would speak the old one. |

So a cluster that the last release started is guarded from its next `up`, and one that is started by hand only if its operator supplies the file.
