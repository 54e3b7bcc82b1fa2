// Package memo remembers a bounded number of small answers.
//
// A [Map] may drop any answer at any time, so its caller must be able to work one out again:
//
//	if answer, found := answers.Get(question); found {
//		return answer
//	}
package memo

import (
	"crypto/sha256"
	"sync"
)

// Size is how many answers a Map holds: the nights of several years, for a few jobs, in about a megabyte.
const Size = 8192

// A Map finds answers by their questions, of which it keeps only a hash. The zero value is empty. It is safe for concurrent use.
type Map[T any] struct {
	mu      sync.Mutex
	answers map[[sha256.Size]byte]T
}

// Get returns the answer to a question, if m has one.
func (m *Map[T]) Get(question []byte) (answer T, found bool) {
	key := sha256.Sum256(question)
	m.mu.Lock()
	defer m.mu.Unlock()
	answer, found = m.answers[key]
	return answer, found
}

// Put makes room by dropping an answer at random. Questions come in cycles, so the oldest is the next to be asked for.
func (m *Map[T]) Put(question []byte, answer T) {
	key := sha256.Sum256(question)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.answers == nil {
		m.answers = make(map[[sha256.Size]byte]T)
	}
	if _, has := m.answers[key]; !has && len(m.answers) == Size {
		for other := range m.answers {
			delete(m.answers, other)
			break
		}
	}
	m.answers[key] = answer
}
