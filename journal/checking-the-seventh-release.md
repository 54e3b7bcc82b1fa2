# Checking the seventh release

A model that wrote none of the release's features checked it from outside, on one 32-core machine that other work kept busy. The code was that of the last two hours before the release.

## The scripts that first showed earlier bugs

Independent testers (models) have left 324 scripts, each of which starts real processes and shows one bug. 297 passed as they were. None of the others showed a new fault.

| Scripts | Why they did not pass | What we did |
|---|---|---|
| 7 | They put all disks back to copies, and the shard then waits for an override, since [servers record their writes](recording-every-write.md). | Added the manual's new step, to two of them before their first run. They pass. |
| 8 | They predate workers, a refusal of import, the token that `/metrics` needs, the upgrade with one stop, an export's first request, or today's manual. One needs Prometheus 3. | Changed a copy, and had two testers check that it is as strict. They pass. |
| 5 | They met their limits of time at a load average of 300 or more. | Ran them with a larger share of the cores. They pass. |
| 3 | They show waits that the known issues list. | Nothing |
| 2 | They run fd531f7c beside this release, which [is now refused](only-the-last-release-runs-beside-us.md). | Saw the refusal. |
| 1 | An override of damage drops late writes of version 4 that lie within the lost chunk. That is the price of reviving no refused value, and the export warns of the loss. | Nothing |
| 1 | Its third case names a file that has had another name since 94bc2de8. | Its other two cases pass. |

One of the five looked like a regression. The eight ranges of a nested join were refused 179 times in two minutes, and none ended. With cores to spare they took 7.4 s, against 5.8 s in 94bc2de8, in one run each. One range alone took 0.5 s against 1.9. So ranges that crowd each other gain nothing from [joins on the leaves](joins-on-the-leaves.md). We suspect the fallback to the merge join, and have not confirmed it.

On commit d6d89eaa we ran them all again, with the changed copies, and 313 passed. Two of those copies check less than their originals. Seven failed for the reasons in the table's last four rows. Three failed under load, and then passed three times each; in one of them a query was silent for 100 s, which we cannot explain. One showed [a stall beside a slow link](bugs/a-slow-link-beside-a-fence-stops-writes.md).
The six releases' data opened whole on that commit too, and the upgrade under load had 1,762 writes, 258 queries and 91 exports, all right.

## Upgrades

- Each of the six releases made a cluster with TLS, which was then stopped or killed. All 67,200 samples were read through every pair of replicas. For the last two, so were archived days, and their tokens, backups and Iceberg tables went on.
- A cluster of 94bc2de8 with TLS was upgraded node by node, and then got workers. Meanwhile it confirmed 1,203 writes, and answered 234 queries and 73 exports of both clients. No answer lacked a confirmed write, and no request failed unless its own root was restarting.
- `TestPruningBesideNodesOfTheLastRelease` and `TestPruningBesideARefill` are new. Both fail if a shard that cannot tell is left out.
- The recorded archives of this release were first made by a commit from shortly before it, since a commit cannot name itself, and later again by cb4f9845. They add notaries, a server's record of its writes, and computed values.

## The generated night

On the full tree with six workers, an export in the cluster had the generator's 30 million series, 43,163,502,245 samples and checksum. Meanwhile 7 workers and 11 storage nodes were killed, and 10 and 15 frozen for 5 s. The longest pause was 0.9 s. It took 197 s on a share of 18 cores, into a store that drops the bytes.

The first try crashed 35 nodes as they started, because we had capped the tree at 24,000 process ids. With its files in memory it needed 22,300. We suspect threads that wait for a busy disk.

## The quick tests had grown

After the README's demo, the first `go test ./...` in a fresh clone also compiles and vets every test. On eight cores it took 277 s, and 1,294 CPU-seconds. The replicas' package ran alone for the last 85 s of a later run.
So some tests [became long ones](quick-tests-and-long-ones.md), in two steps. Each row is one run, and the aim is 180 s.

| Tests moved | Eight cores that were | First run, s | Its CPU-seconds | A repeat with `-count 1`, s |
|---|---|---|---|---|
| None | Shared, with a large weight | 277 | 1,294 | |
| 92 | The same, with files in memory | 168 | 1,048 | 90 |
| 92 | Our own, beside others' use of the disk | 200 | 1,059 | 119 |
| 190 | The same | 214 | 996 | 120 |

**A first run still misses the aim,** and the second step gained less than the runs differ. The replicas' package starts late, and most of its tests run in turn, for 60 to 75 s. Running those in parallel is the next thing to try.

On a disk that others saturate it takes far longer: one package then spent 169 s in syncs, with 9 s of CPU.
