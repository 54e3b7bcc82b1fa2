// Package reuse keeps what a request has finished with for the next one. A node with a small heap would
// otherwise collect garbage after every few requests.
//
// Idle values count as garbage, so they need no place in a budget. A value comes back as it was put, and its taker must
// reset it:
//
//	buffers := pool.Take()
//	defer pool.Put(buffers)
package reuse

import (
	"sync"
	"weak"
)

// A Pool holds idle values until the collector wants them back, so they count as garbage and need no place in a budget.
// A sync.Pool would keep them through one collection, and one for each processor that the others cannot take,
// so memory would creep up for as long as goroutines move about.
// The zero value is empty, and it is safe for concurrent use.
type Pool[T any] struct {
	mu   sync.Mutex
	idle []weak.Pointer[T]
}

// Take returns the value that was put last, as it was then, or else a zero one.
func (p *Pool[T]) Take() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		last := len(p.idle) - 1
		value := p.idle[last].Value()
		if p.idle = p.idle[:last]; value != nil {
			return value
		}
	}
	return new(T)
}

// Put takes over a value. Nothing may use it afterwards.
func (p *Pool[T]) Put(value *T) { p.PutWeak(weak.Make(value)) }

// PutWeak is Put for a caller that keeps the weak pointer. Making one for a small value searches among its neighbours'.
func (p *Pool[T]) PutWeak(value weak.Pointer[T]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, value)
}
