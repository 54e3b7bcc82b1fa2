# Status through the tree

An operator asks one server about 2,841 nodes, and asks most urgently when some of them are frozen.

| Option | Why not, or why |
|---|---|
| Nodes push their state on a timer | A wake-up costs about 0.1 ms (an earlier experiment), and an idle cluster should have none. |
| The command asks every node | Clients talk only to the servers that they name, and may reach no others. |
| The server asks every node | 2,840 links that stay open afterwards, on a server that may have 64 MiB. |
| **Each server asks its children** | Uses the links that queries need anyway. The root talks to 40 nodes. |

The catch is a frozen mid, which hides 70 healthy nodes and whose silence looks like a slow survey. So each server gets two questions: first about itself,
with 1.5 s to answer, and only then about its descendants. If either fails, the asker goes to its children directly. With frozen mids, leaves and replicas
together, the full tree takes 4.5 s on a simulated clock, and the root calls 72 nodes (`TestFrozenNodesCostOneLimitATier`).

The page is static, and fetches the same JSON as the command. A page rendered on the server would have needed a cookie, since a browser can't add a bearer
token to a navigation, and a cookie would have needed defences against cross-site requests.
