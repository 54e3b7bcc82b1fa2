// Package ingest serves the endpoints through which samples come in.
//
// Every way in shares one path, so that all have the same limits, memory budget, quotas and
// meaning of success. A protocol supplies only a [format], which turns a message into series,
// and the wording of its answer. The protocols are Prometheus's remote write, InfluxDB's line protocol
// and OTLP. Sluice's replacements use the messages of remote write.
//
// A request goes through these steps:
//
//  1. readMessage reads enough of the body to know its size, and queues once for all the memory that the
//     request will need. Then it decompresses the body, and has the format check it.
//  2. The message feeds its series to the write coordinator, in one write or, if it is large, in several.
//  3. A receipt adds up what was saved and what was refused, and becomes the answer.
//
// The invariants are:
//
//   - Success means that every sample is on the disks of two replicas.
//   - A 4xx status is given only for what can never be saved, since senders drop those samples.
//     Whatever may work the next time gets 503.
//   - No series outside the sender's scope reaches the coordinator, so no refusal can tell of its samples.
//   - All that a request holds is reserved in the ledger. An ordinary request uses only memory
//     that queries cannot take, so it never waits for them.
//
// For example, a request with 2,000 series, of which one has no labels, saves 1,999 and is answered with a 400 that
// names the other.
package ingest
