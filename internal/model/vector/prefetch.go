package vector

import "unsafe"

// maxPrefetch is about as much as a core can have on its way. Beyond it, the processor sees the pattern by itself.
const maxPrefetch = 2 << 10

// Prefetch starts loading the beginning of b into the cache, and does not wait for it.
func Prefetch(b []byte) { prefetch(b[:min(len(b), maxPrefetch)]) }

// PrefetchAt is Prefetch for the first cache line of a value.
func PrefetchAt[T any](p *T) { prefetch((*[1]byte)(unsafe.Pointer(p))[:]) }

// PrefetchAll is Prefetch for all of a value.
func PrefetchAll[T any](p *T) { Prefetch(unsafe.Slice(FirstByte(p), unsafe.Sizeof(*p))) }

// FirstByte returns where a value begins, for Touch.
func FirstByte[T any](p *T) *byte { return (*byte)(unsafe.Pointer(p)) }

// Touch loads scattered bytes into the cache. Their walks of the page tables overlap only if nothing else
// lies between them, since even a prefetch waits for its walk. The sum keeps the compiler from removing the loads.
//
//go:noinline
func Touch(scattered []*byte) (sum byte) {
	for _, p := range scattered {
		sum += *p
	}
	return sum
}
