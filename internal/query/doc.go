// Package query is the query server: the same code is root, mid and leaf.
//
// A stream on a server is one goroutine, a run (plan.go). It pulls from a merge of inputs, each a window
// onto a child's stream, and pushes into a feed.Pump. On a leaf, each input of the merge is a shard, which
// package quorum reads from two replicas. On the root, the pump feeds a client's Result, once that has passed admission.
//
// An input that runs dry waits in place (wait.go), and that wait is where a dead, frozen or slow
// child is replaced: the input's buffer is empty, so its cursor is all there is to carry over.
//
// Every frame lies in memory that was reserved before its credit was granted. A result is whole only if it ends with
// io.EOF, and ending its context frees it on every tier:
//
//	result, err := engine.Open(ctx, query, client)
//	...
//	defer result.Close()
//	frame, err := result.Next(ctx)
//	result.Done(frame)
package query
