# Renting links

A query server that takes writes dials every storage node, and a link costs 40 KiB with TLS. Neither end had those on its ledger. A storage node kept one from each of 441 servers, 17 MiB
of a 64 MiB cap, and one wide write could dial more links than its server had room for. We found this by listing what a request can make a node hold, not by a crash.

| Option | Verdict |
|---|---|
| Put every link on the ledger | An idle node would show reserved bytes, and "nothing reserved" is how cancellation is checked. |
| The listener closes links past a limit | It cannot know whether a call is on its way, so writes would fail now and then. |
| **Keep a share, and rent the rest** | Chosen. |

Each side keeps links within a sixteenth of its memory. A further one is paid from the ledger, and the listener says `rented`; the dialler then closes it after its last call, which only it can know.
The dialler makes room at random, since writes go round the shards and the oldest link is the one needed next.

At first, a listener that could not pay looked unreachable, so a write gave up after 2 s. It now answers `memory_budget`, and is waited for like any busy replica.
