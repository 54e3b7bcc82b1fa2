# A storm on 24 machines

## Questions

One machine cannot run 2,400 replicas at their real pace, and [the earlier fleets](where-the-time-goes.md) never lost power.

1. A root [ran out of memory](bugs/a-root-ran-out-of-memory-after-a-site-was-lost.md) after the lead site was lost in mid-night. Does it still?
2. Do 800 shards elect within 3 s when their lead site loses power in mid-night, at peak writes?
3. What do writers feel when 800 replicas return at once?
4. Does a blackout that drops unsynced writes lose anything, and how soon do 800 shards serve again?
5. Where does the night's time go on 24 machines, and not on 192?
