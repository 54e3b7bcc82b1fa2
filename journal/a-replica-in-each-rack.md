# A replica in each rack

`sluice topology` asks for machines in rotation from three racks, and dealt replicas to them in turn. With 4, 5, 7 or 8 machines the turn wraps inside a shard, so two of its replicas shared a rack, and nothing said so.

| Option | Verdict |
|---|---|
| Keep the even spread, and warn | A lost rack would still stop those shards, and could lose their data. |
| Refuse a number that is no multiple of three | It breaks scripts that work today. |
| **Deal to the racks in turn, and within each to its machines** | Chosen. For a multiple of three, the layout is what it was. |

The price is uneven load. With 800 shards on 8 machines, the two of the smallest rack hold 400 replicas each and the others 267, where all held 300. These figures are arithmetic; we did not time such a fleet.
The command says so, and `--no-racks` gives the even spread to machines that fail independently.
