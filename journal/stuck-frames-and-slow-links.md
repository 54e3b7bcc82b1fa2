# Stuck frames and slow links

[The first runs on a real network](what-a-real-network-showed.md) left three things unexplained or unmet. One root filled only 68% of the fastest links, pauses reached 1.8 s,
and the slowest of eight links set the time. We went back with 8 roots, 8 clients and 24 machines for the tree. [Performance](figures-of-earlier-releases.md#on-separate-machines) has the results.

## The 68% was the wrong yardstick

A link had been measured by sending in one direction. But a root also receives all that it sends, and on these machines one tunnel process carries both. It was using 90 to 98% of a core.
A bare relay of ten lines on the root's machine does little better than Sluice:

| MB/s, on the four fastest pairs | | | | |
|---|---|---|---|---|
| Plain TCP from the root's machine | 406 | 480 | 492 | 578 |
| The same bytes, relayed from the tree's machines | 312 | 340 | 340 | 376 |
| Sluice, over 6 to 7 s with its start | 282 | 292 | 313 | 359 |

With `--parallel 2` through two roots, the last client got 435 and 483 MB/s. We had wrongly suspected the client's window of frames, and the root's window of 8 MiB.

## The trials kept the wrong stripes

A *stripe* is one of an export's connections. The client used to add four, and retire four if the rate had not risen. The server retired whichever next finished a frame, so the fastest went first.
That mattered, since the slow links here seem to be two paths of 78 MB/s, to which connections are dealt by hash. Four connections at times all shared one, and two exports ran at 77 and 99 MB/s on links of 150.

| Connections | Rate | Longest pauses, ms |
|---|---|---|
| 4 | Full, but under half in two runs of eight | 86 to 381, and once 1,164 |
| **8** | Full | 160 to 476 |
| 12 | Full, with a tenth or more of the packets sent twice | 230 to 1,560 |

The runs with 8 connections also had the two fixes below, and those with 4 had an early form of one of them. The number is now fixed by the round trip, and the trials are gone.

## Sending a frame again

TCP waits 200 ms before it sends a lost packet again, and twice as long each further time. One such connection holds up the whole ordered stream.

| Option | Verdict |
|---|---|
| Ask the tree again for the missing range | It wakes every node, and a write in between would spoil the trailer. |
| The server watches its sockets, and sends again by itself | By then the client's window is full, and all other connections are blocked too. |
| The server keeps the export's last frames | It would need over 100 MiB, since the other connections run far ahead. |
| **Each connection keeps its own last 5 MiB, and the client asks for a frame on a new one** | A stuck connection takes no more frames, so it keeps just the right ones. |

At first the client asked for any frame that 28 others had overtaken. With 12 connections that sent up to an eighth of all frames twice, since most were only behind in a queue, and cost up to 16% of the rate.
That is in "Tally on each stripe, send stuck frames again, and batch TLS records". Now a frame must have been overtaken for 250 ms, or for 50 ms in which nothing came. Mostly under 1% are sent twice, and at worst 3%.

Two smaller changes help. Linux 6.15 lets a socket lower TCP's first wait of 200 ms, and links and fast clients now use 50 ms. And only 256 KiB may wait unsent on a connection, not 1 MiB.

CUBIC in place of BBR shortened the longest pause in six of eight pairs, from 330 ms to 198 at the median, at the same rate. We left the choice to the operator, since CUBIC does badly on long paths that lose packets.

## Parts that finish early

| Option | Verdict |
|---|---|
| Clients take over each other's ranges, through a root | Roots hold no state, and a claim that one forgets makes two clients write the same series. A part would also no longer be a fixed range that can be run again. |
| Size the parts by each link's rate | Rates change from minute to minute. |
| **More parts than machines, handed out by the job runner** | It needs no code. With 32 parts, eight clients took 41 s, and with 8 parts 55. |

We had [rejected small ranges](splitting-an-export.md) because each opens a stream on every node. That is a tenth of a second, beside parts of 6 to 15 s.
What is left is the last part on a slow link: the clients ended between 28 and 42 s.
