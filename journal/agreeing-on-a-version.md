Replaced by [Old data stays, old programs go](only-the-last-release-runs-beside-us.md) in what concerns replicas before version 4.

# Agreeing on a version

The changelog promises upgrades node by node. But one committed entry of a kind that a replica did not know stopped that replica for good, and this release adds entries, calls and store files.
The second release also has no room for a new field: it reads whatever follows a message's header as entries.

| How a replica learns what its peer knows | |
|---|---|
| A new call, with the old one as the fallback | "Nothing serves this call" is also what a node says while it opens its disk. Asking again costs a round trip, and the entries twice. |
| A field in the link's handshake | It describes a link, and the simulation has no links to test it on. A link can outlive a replica's restart. |
| **The lowest bit of the incarnation,** the random number that names each start | The second release always sets it, only so that the number is not 0. An even number says "I know a newer version", in a message that the old release still reads. |

From then on a message has an extension with its own length, so later releases can add fields without such a trick.

| Where the shard records it | |
|---|---|
| An entry in the log | It needs a leader, a place to live on once the log is trimmed, and a way to reach a blank disk. An override could drop it, though files of the new version exist. |
| **The log's state, spread by every message** | It only rises, so the higher of two is right, and no order is needed. It arrives in the same message as the first entry that needs it, and is saved before that entry. |

A replica raises the version only while both peers are reachable and say that they know it, since one that is away may come back with the old release.
The state file then carries the new number, so the old release refuses the disk with a clear message, and changes nothing.

The price is that there is no way back once the third replica of any shard has started. A flag that an operator sets afterwards would keep the way open, but then the default would be the old behaviour.
