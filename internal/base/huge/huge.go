// Package huge puts large tables in huge pages. A random read then needs no walk of the page
// tables, which in a virtual machine costs about as much as the cache miss itself.
//
// The elements must have no pointers:
//
//	slots := huge.Make[uint64](1 << 24)
package huge

import "unsafe"

const pageBytes = 2 << 20

// Make is make([]T, n), for a T without pointers. A large table takes all its memory at once.
func Make[T any](n int) []T {
	table := make([]T, n)
	start := unsafe.Pointer(unsafe.SliceData(table))
	if size := uintptr(n) * unsafe.Sizeof(*new(T)); size >= 2*pageBytes {
		skip := -uintptr(start) % pageBytes
		populate(unsafe.Slice((*byte)(unsafe.Add(start, skip)), (size-skip)/pageBytes*pageBytes))
	}
	return table
}
