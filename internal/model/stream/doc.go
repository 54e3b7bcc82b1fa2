// Package stream defines how series are asked for, and the records that answer.
//
// A read passes through three types, one for each of its stages:
//
//   - A [Query] is a client's question, as the root has parsed it. It may name a PromQL
//     expression or a step, and it never leaves the root.
//   - A [Request] is what one node asks of another. The root compiles a Query into one Request
//     for each selector, and every edge of the tree carries this one type.
//   - A [Scan] is a Request as a storage node carries it out, together with the resources
//     that the node lends to it. It never leaves that node.
//
// For example, the Query `sum(rate(energy[5m]))` becomes a Request for the series of `energy`
// whose Stage tells the leaves to compute rates and partial sums. Each leaf sends two replicas
// of a shard a Request without the Stage, and each replica opens a Scan of its store.
//
// The answer at every stage is a [Source] of [Record] values. Three invariants hold for all of them:
//
//   - Records come in the order of their positions: by series key, and then by time.
//   - A stream's whole state is a position. The same Request, with After set to the position of
//     the last record received, yields exactly the rest. Failover, parking and resuming rely on this.
//   - Only io.EOF says that a stream is whole. Any other end is a failure.
package stream
