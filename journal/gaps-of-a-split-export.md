# Each gap of a split export has an end

An export in key ranges (`--parallel`, `--part`) is several queries. A shard that is away for a few seconds is lost to the ranges that run then, and not to the others.
The joined trailer kept one entry for each shard, with its earliest position. The manual said to fetch the shard from there on, which repeated every series that a later range held.
The manual admitted that, but a user had no way to tell which series those were.

| Option | Verdict |
|---|---|
| Drop the shard from all later ranges | They run at the same time, or on other machines, and have written its series already. |
| Have the client fetch the gaps by itself | The shard may be away for hours. Whoever passes `--allow-partial` wants the files now. |
| Give each entry a list of stretches | A script that knows only `after` would pass over the list in silence. |
| **An entry for each gap, with `through`** | Each entry is one command, with flags that exist. |

Gaps that meet at a border become one. So a shard that is away throughout gives the same single entry as before, and a trailer changes only where the old one misled.
A root's own trailer never has `through`: it answers one range, whose end the asker knows. For parts that the first release wrote, `verify` takes the ends from their manifests.

The test takes a shard away from every other range, fetches each entry, and counts every series' samples.
