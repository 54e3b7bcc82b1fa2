// Package treesim tests the whole query tree in one process and in virtual time.
//
// The engines, storage servers, links and ledgers are the real ones. The network
// and the replicas' contents are simulated, and a seed decides the tree's shape,
// the data, the query and every fault:
//
//	go test ./internal/dev/treesim -run TestSchedules -schedules 10000
//	go test ./internal/dev/treesim -run TestSchedules -seed 4711 -v
package treesim
