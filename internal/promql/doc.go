// Package promql evaluates PromQL as sorted streams, so that no server holds a whole result.
//
// A query becomes a Plan, which runs on the root. Whatever needs only one series at a
// time is a stage, which the root sends down the tree. For
//
//	sum by (feeder) (rate(energy[5m])) * 60
//
// the work is divided like this:
//
//	each shard   OpenShard   computes rate for each series, and adds it to its feeder's cell
//	each tier    Fold        merges the cells by feeder, and adds up those of one feeder
//	the root     Plan.Open   rounds each sum, multiplies by 60, and encodes the result
//
// Operators pass each other columns: the values of one series at a block of steps.
// Between nodes a column travels as a Piece record, and a cell, which is all that a
// subtree knows of one group at a run of steps, as a Cell record. So credit, spares and
// cursors work as they do for raw samples, given three rules:
//
//  1. A cell counts whole or not at all. One that is too large for a record is cut
//     by time, so that each record has all there is of its steps.
//  2. A fold sends a cell only when every input is past it.
//  3. A stream that is opened at a cursor computes the steps after it afresh.
//
// A join with a small table is a part of the stage too (broadcast.go). Other joins merge their sides on the root (join.go).
//
// Sums are exact until the root rounds them, so a result does not depend on the shape of
// the tree or on faults (package aggregate). Prometheus supplies the parser, and most functions.
//
// # Limits
//
// A query may hold 40% of a server's ledger. If an aggregation has more groups than fit, the server makes several
// passes over its input, each for as many groups as do fit. What cannot fit is refused, and the error names the cause.
//
//	Of                                    Limit                                  Remedy
//	------------------------------------  -------------------------------------  -------------------------------------
//	Passes, of all operators together     256 for each shard of a leaf, 32 on    Fewer series or steps, more leaves,
//	                                      the root                               or --parallel
//	Selectors, if there are more than     Another 40% of a leaf's ledger. Each   Fewer selectors, or more leaves
//	two                                   takes 0.8 MiB, and 0.4 for each of
//	                                      the leaf's shards. One with little to
//	                                      send soon frees that for the next.
//	The patterns and results of           The query's memory. A pattern's share  (?:…) for groups that are not used
//	label_replace and label_join          grows with its length times its
//	                                      number of groups.
//	One series' range, one group's        The query's memory                     A shorter range, or a smaller k
//	ranking, one step of a quantile
//	An answer that is ordered by value    A sixth of the ledger. What is sorted  topk, sort outermost, or no sort
//	                                      below a join that computes must also
//	                                      fit the query's memory.
//	Steps                                 11,000 on query_range; 100 million in  A longer step
//	                                      an export or a subquery; 24,000 in
//	                                      all calls of scalar
//	Text                                  384 KiB, 4,000 tokens and 400
//	                                      operators, and the limits on regular
//	                                      expressions
//	A series' labels and those that it    60 KiB
//	is matched or ranked by, together
//	allow_partial in an export            Only if no series are combined, since
//	                                      an export may lose a shard midway. A
//	                                      subquery combines series that could
//	                                      have the same labels.
package promql
