# What TLS costs

Every real cluster uses TLS, and it added 60 to 85% to the CPU of the nightly export. The aim was an export that takes at most 1.35 times as long as without.

Each byte crosses four connections, so it is encrypted or decrypted eight times. But the cipher was only about half of the cost. Go's TLS makes a system call for each record of 16 KiB,
each of which runs the kernel's whole sending path and wakes the peer. They also go through Go's scheduler, unlike our raw calls, so links under TLS had lost their [quiet sockets](quiet-sockets-and-bursts.md).
We had once [dismissed this](what-a-real-network-showed.md#a-wrong-guess-tlss-small-writes), on machines that were bound by their links.

| Option | Verdict |
|---|---|
| **A layer below TLS that sends up to 128 KiB at once, and reads ahead** | Kept. It holds a pooled buffer only while data moves, so thousands of idle links cost nothing. |
| **Raw system calls below that layer** | Kept, for links. |
| **No checksum of our own on a data frame under TLS** | Kept. GCM's tag is stronger, and the samples' sums still go from the disk to the client. |
| The kernel's TLS | The kernels here lack it, and Go's TLS does not hand over its keys. |
| A faster cipher, on keys exported from the handshake | Not built. See below. |
| No TLS between nodes of one machine | Refused: `--secure` would no longer mean what it says. |

On a quarter of the full tree, on one 8-core machine, an export under TLS took 241 CPU-seconds before and 174 after, the second with a profiler running. Without TLS it took 122.
Each is the median of two runs, and the first lacks the other changes of [that day](a-root-that-uses-its-cores.md).

On the full tree, two exports under TLS took 1,087 and 1,093 CPU-seconds, and two without took 837 and 775. That is 1.30 to 1.41 times. The machine was busy with other work, so their wall times say nothing.

## Knowing when to send

The layer must not hold the last record of a message. A flush by the caller would run outside TLS's lock, and a `Close` would then wait behind it for as long as the peer is stuck.
So the caller says beforehand how many bytes are coming. Encryption only makes them more, so once that many have passed, the layer sends all that it has, from within TLS's own write.

A client's connection gets this only once it has proved fast, and so has a share of the memory for large queues.

## What is left

AES-GCM is now 15% of all CPU under TLS. Go's runs at 2.6 to 2.9 GB/s on a core of these virtual machines, with 128-bit instructions. Go's TLS also copies each byte once on either side, and the new layer once more.

Code with 512-bit AES instructions should be several times as fast, but `crypto/tls` takes no cipher from outside. Using one would mean a record layer of our own, which nobody else would have reviewed.
That is not worth a fifth of the time on one crowded machine. On separate machines the links are the limit, and a root at 300 MB/s uses little more than one core.
