# Where the night's time goes

## Questions for the fleet

Every earlier night at full size ran in one room, with tasks on machines of their own. The target is 24 machines of 32 cores in three data centres, which do everything. One machine cannot hold that.

1. How far is the night from this hardware's limit, in one room and across three sites?
2. Are the machines busy, waiting, or held up by a few?
3. What do writes and small queries lose beside it, when they share all machines with it?
