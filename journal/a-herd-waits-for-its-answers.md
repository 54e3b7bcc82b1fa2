# A herd waits for its answers

## The problem

Behind a herd of senders on a busy root, `/-/ready` took seconds, and a load balancer would drop every root. We suspected Go's scheduler. But nearly all of a probe's time went into its TLS handshake: it lay in the kernel's backlog.
A root of 512 MiB has room for about 800 connections. Every other sender reconnects for each request, and waits in that backlog.

All figures are single runs: one root with TLS on one core, two shards, senders that send 2,000 samples a request without a pause, and a probe on a new connection every 0.2 s.

## Where can a sender wait?

6,000 senders and 1,000 requests a second make a wait of 6 s, wherever it is. Before the handshake a probe looks like a sender, so it shares any wait that comes before that.

| Option | Verdict |
|---|---|
| Keep every connection, and queue the requests | Not built. One with its body in the kernel costs up to 256 KiB, so 6,000 need 1.5 GiB. |
| Refuse at once | Not built. Each retry costs a handshake, and senders begin again after 30 ms. |
| Accept everything, and serve the newest first | Not built. An accepted socket can take in 128 KiB that nothing has reserved. |
| Tell probes by their address or ClientHello | Not built. It is a guess, and wrong behind a proxy. |
| A port for probes | Not built. Every deployment would have to change. |
| **Hold the answer** | A sender that waits for its 204 sends nothing. The answer is already encrypted, so all that stays is a bare socket, for which we reserve 6 KiB. |

## What each step gained

The probe's median in seconds over a run of 20 to 40 s, the herd's arrival included, on a root of 512 MiB:

| Build | 1,500 senders | 6,000 senders |
|---|---|---|
| Commit fd531f7c | 2.8 | 6.7 |
| Answers are held until a slot is free | 0.56 | 1.1 |
| And only 16 writes a core begin in each round of the scheduler | 0.026 | 3.5 |
| And senders give up their connections while an answer has waited for 2.5 s | 0.029 | 0.044 |

The scheduler was the second cause: each step of a handshake waited behind some 700 runnable writes. A semaphore around decoding would do nothing on one core, since no write blocks while it holds it. So the turnstile yields the core.

That step made 6,000 senders worse. Those that had a connection took most turns, the held answers reached their limit of 10 s together, and their senders filled the backlog again.

With 1,500 senders the root saved 2.3 to 3.4 million samples a second, against 1.8 to 2.2. On a root of 2 GiB with 6,000, the median fell from 5.5 s to 0.058, and it saved 1.7 to 1.9 million against 1.6 to 1.7.

## What is left

A herd that connects all at once is in the backlog before any answer can be held. Probes wait as before until each sender has had one turn: up to 3 s in the first 5 for 1,500 senders, and up to 11 s in the first 15 for 6,000.

We tried accepting ahead of the slots: reserve 168 KiB for each bare socket, peek at its first bytes, and serve a `GET` first. `TestAProbeDoesNotWaitBehindASuddenHerd` then passed with its 100 senders, but failed with 300, since a ledger of 64 MiB had room for 148 sockets. And with TLS there is nothing to peek at. So it was not kept.

A root of 64 MiB can hold only about 770 answers. Behind 1,500 senders its small queries took 1.5 s, and behind 200, 0.02 s. None was refused.
