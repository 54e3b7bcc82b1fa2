# One switch for security

Clients and nodes share one port. Separate flags for TLS, node certificates and tokens give eight combinations, and most are holes: tokens without node
certificates let a reader open a link and write, and tokens without TLS travel in the clear. So one folder turns on all three.

- **One name for all nodes.** Each certificate carries a name derived from the cluster's id, which diallers and listeners check. Links then work whatever the
  addresses are, and two clusters under one authority don't accept each other. A node can claim another's name, but it could read all data anyway.
- **Routes are classified by the pattern that the router matched,** not by the URL, so an escaped or dotted path can't reach an admin route as a reader.
  A route outside the known ones is for administrators.
- **Nodes hold hashes of tokens.** A stolen machine gives away none.
- **Without tokens, loopback is not private:** any web page can make the operator's browser post to it, or point its own name at 127.0.0.1. Both are refused.
  On a trusted network everybody is a reader, so admin routes answer only over loopback there.

Left out: reloading without a restart, since a rolling restart fails nothing; and a second, publicly trusted certificate for clients.
