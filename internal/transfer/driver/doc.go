// Package driver has a cluster's query servers write an export to a bucket. It cuts the keys into ranges,
// sends each to a worker as a task, and signs the parts that the worker uploads. No sample passes through it.
//
// Each attempt at a task has an upload of its own, and only the winner's is completed. So a worker that is late or
// never stops cannot change the export. A job is divided and then run:
//
//	survey, err := job.Divide(ctx)
//	err = job.Run(ctx, ranges, output)
//
// # Tasks
//
//   - How many. One task runs for each 16 cores of a machine, and at least one on each. Beyond 32, each machine gets
//     the same number, and at most 64 machines get one. --parallel N sets that, up to 256. Each task does up to four
//     ranges, the smallest last; a small export, or one of many small shards, has fewer. Without that flag, a machine's
//     second worker begins the next task while the last one ends. A PromQL query that combines series is one range. A
//     range goes on in a further file after 4 GiB, or after about a hundred row groups on a server of 64 MiB.
//   - Which servers. The workers, spread over the machines. Without workers, the mids and leaves, and the roots too if
//     there are fewer than eight others. A server that has at least 1 MiB of memory for each shard of the cluster reads
//     the storage nodes itself, and a smaller one goes through the tree. A task computes up to 1,536 steps itself, as
//     it encodes. On a worker that reads the storage nodes, that includes --agg over less than two days. The leaves
//     compute the rest: other aggregates, calendar days, steps beyond the look-back, and most --query.
//   - Memory. A task reserves from 17 MiB to about 500 MiB to encode and upload, and up to 0.6 MiB for each shard to
//     read ahead, by what its server has free. With 800 shards, allow 1 GiB. A server without the room refuses, and
//     another takes the task. The job waits up to 30 minutes for memory that other work holds, and fails within seconds
//     if every server is too small.
//   - A slow store. A task that mostly waits for its uploads spends that time on smaller pages. So two exports of the
//     same samples may differ in size.
//   - Watching. sluice status lists the running tasks under the job's one id, and sluice cancel ID ends the job. Each
//     server logs its tasks, and counts them in sluice_export_tasks_total and sluice_export_task_bytes_total.
//
// # Failures
//
// A worker that is silent for 1.5 s is replaced. One that runs below a quarter of the usual rate, or below half once no
// range is waiting, races a second worker. A worker's error may come from its own link or settings, so the job believes
// it only once a server on another machine, and with sites in another site, reports the same.
package driver
