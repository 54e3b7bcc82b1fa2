// Package exportsim runs exports to a bucket in simulated time: the real drivers, relays and workers, with a store
// and a tree in memory. Its tests kill, freeze and slow each of them at every step.
//
// A seed fixes the faults and the delays, but not the order of goroutines. So repeat a failure with -count.
//
//	go test ./internal/dev/exportsim -run TestSchedules -schedules 10000
package exportsim
