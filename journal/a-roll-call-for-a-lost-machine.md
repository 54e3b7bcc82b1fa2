# A roll call for a lost machine

**Problem.** A lost machine cost the night 65%, and one that stayed away 75%. A task has up to 100 inputs on that machine, and only [the input that holds up the merge](switching-where-the-merge-runs-dry.md) was ever watched.
So it met them one after another, each for a tick, a share of the budget for spares, and a handshake. After 30 s it forgot them.

| Option | Verdict |
|---|---|
| Race at once when a dry input's node is known to be silent | Still 100 opens in a row, each a round trip under load and a handshake: 2 s a task, by calculation. |
| Suspect a whole machine when one of its nodes is silent | It does nothing for frozen processes on a live machine, and blames 99 sound nodes for one. |
| **Probe every input, and move all that do not answer, before they run dry** | Chosen. It costs two timeouts, however many there are. |

A moved input keeps the frame at hand, and opens its new stream where that ends. Inputs whose links have broken move together too, without any timeout. A silent node is pinged every 10 s, and stays a suspect while it does not answer.
An answer does not clear it at once: a machine behind a slow link answers as soon as nobody reads from it.

## What went wrong on the way

Figures are single runs of [the reference night](the-roofline-of-the-night.md).

| Finding | Cure | Night with a machine cut off; away; against none |
|---|---|---|
| On a first night, 38,000 handshakes made many sound nodes late, and 9,000 inputs moved for nothing. | Move only once most have answered, and the answers have dried up. | 22.3; 22.5; 12.8 s |
| A stream whose request still waited in line lost its probe, so half of the dead were found only by the next call, 1.1 s later. | The roll call keeps its own record of what each link had heard. | |
| The lost machine's data all went to the next replica in the ring, which then sent twice its share. | Half of the workers go round the other way. | |
| The whole bound then came to wait at those two machines, whose nodes looked silent in turn. | One machine gets at most twice an equal share of the bound. | 17.8; 16.4; 11.9 s, for these three |
| The two still sent 4.7 GB each, against 2.8. | [Packed heads](a-bound-on-the-bytes-in-flight.md) make that 4.2. | 14.8; 14.8; 11.5 s |
| The simulation found a livelock. A moved input's frame was from its old node, and the witness opened on that node again and again. | Both inputs open anew. | |

## Where the rest goes

`sluice topology` puts a shard's replicas on three neighbouring machines, so 24 machines are 8 groups of three. When one is lost, **two machines must send what three did:** 4.2 GB each, which takes their links 10.8 s at the rate of plain TCP.
That is the whole night without a fault. On the next fleet, where the cores set the pace, [the same faults cost 1 to 21%](figures-of-earlier-releases.md#the-real-night), against 60% before. The search for workers waits 0.3 s for the absent, and the tasks 0.3 s for the roll call. The export's last question, for the cluster's lineage, waited up to 1.4 s in these runs, and now waits 0.1 s for each tier.

Spreading each machine's partners over its racks would share that load among 16. But then any two lost machines of different racks would stop some shards, where now 2 pairs in 23 do, and 64 times as many triples would lose data.
That is too dear for a gain that exists only while the senders' links are the limit. They are not beside writes, nor with a machine for each storage node. The layout stays.
