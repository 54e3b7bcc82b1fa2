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
package promql
