package repository

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/catalog"
)

// lossesNamed keeps the message readable if a whole folder is gone.
const lossesNamed = 50

// Losses gathers the objects that a job finds missing or damaged, so that one does not keep it from all the others.
// It is safe for concurrent use.
type Losses struct {
	mu    sync.Mutex
	found []string
}

// Note keeps err if it is about a lost object, and otherwise returns it.
func (l *Losses) Note(err error) error {
	if !catalog.IsLost(err) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.found = append(l.found, err.Error())
	return nil
}

// Err names each loss on a line, in the order of their days. It is nil if there is none.
func (l *Losses) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines := slices.Compact(slices.Sorted(slices.Values(l.found)))
	if len(lines) == 0 {
		return nil
	}
	if more := len(lines) - lossesNamed; more > 0 {
		lines = append(lines[:lossesNamed], fmt.Sprintf("and %d more", more))
	}
	return errors.New(strings.Join(lines, "\n"))
}
