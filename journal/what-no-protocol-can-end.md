# What no protocol can end

If two disks of a shard go back, and the only server that knows of a write is away, the nodes that reach each other are exactly a cluster from before that write.
