// Package outcome lists what a command was asked for, so that it succeeds only if each item is known to be done.
//
// An item counts as failed until it is ended, so work that is forgotten cannot pass for success:
//
//	item := asked.Ask("restore of 2027-01-03")
//	item.End(restore(day))
//	return asked.Err()
package outcome

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// maxNamed keeps the message readable if thousands of items have failed.
const maxNamed = 50

// A List holds the items that are not done. The zero value is empty. It is safe for concurrent use.
type List struct {
	mu       sync.Mutex
	open     map[*Item]bool
	failures []error
}

// An Item is one thing that was asked for. It is not done until End says so.
type Item struct {
	list *List
	name string
}

// Ask adds an item, with a name such as "restore of 2027-01-03".
func (l *List) Ask(name string) *Item {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.open = make(map[*Item]bool)
	}
	item := &Item{l, name}
	l.open[item] = true
	return item
}

// End records the item's result. It is done if every failure is nil. A failure must name what it is about.
func (i *Item) End(failures ...error) {
	l := i.list
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, i)
	for _, err := range failures {
		if err != nil {
			l.failures = append(l.failures, err)
		}
	}
}

// Fail adds an item that has failed already.
func (l *List) Fail(err error) { l.Ask("").End(err) }

// Err is nil if every item is done. Otherwise it has a line for each distinct failure, and for each item that has not ended.
func (l *List) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := slices.Clone(l.failures)
	for item := range l.open {
		all = append(all, fmt.Errorf("%s: not done", item.name))
	}
	slices.SortFunc(all, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
	all = slices.CompactFunc(all, func(a, b error) bool { return a.Error() == b.Error() })
	if more := len(all) - maxNamed; more > 0 {
		all = append(all[:maxNamed], fmt.Errorf("and %d more", more))
	}
	return errors.Join(all...)
}

// IsDoneExcept reports whether every item has ended, with no failures but those that are excused.
func (l *List) IsDoneExcept(isExcused func(error) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.open) == 0 && !slices.ContainsFunc(l.failures, func(err error) bool { return !isExcused(err) })
}
