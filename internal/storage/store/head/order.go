package head

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// order keeps a head's series sorted by key.
type order struct {
	behind atomic.Int64 // series that are enqueued and not yet in the tree

	queueMu sync.Mutex
	queue   []*Series

	sorting sync.Mutex // held from taking the queue until it is in the tree

	mu   sync.RWMutex
	tree *btree.BTreeG[item]
}

type item struct {
	series    *Series
	signature signature
}

func (o *order) enqueue(created []*Series) {
	o.queueMu.Lock()
	defer o.queueMu.Unlock()
	o.queue = append(o.queue, created...)
	o.behind.Add(int64(len(created)))
}

func (o *order) catchUp() {
	if o.behind.Load() == 0 {
		return
	}
	o.sorting.Lock()
	defer o.sorting.Unlock()
	o.queueMu.Lock()
	queue := o.queue
	o.queue = nil
	o.queueMu.Unlock()

	slices.SortFunc(queue, func(a, b *Series) int { return bytes.Compare(a.key, b.key) })
	var (
		hint  btree.PathHint
		items [256]item
	)
	for part := range slices.Chunk(queue, len(items)) {
		for i, s := range part {
			items[i] = item{s, signatureOf(s.key)}
		}
		o.mu.Lock()
		if o.tree == nil {
			less := func(a, b item) bool { return bytes.Compare(a.series.key, b.series.key) < 0 }
			o.tree = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
		}
		for _, it := range items[:len(part)] {
			o.tree.SetHint(it, &hint)
		}
		o.mu.Unlock()
	}
	o.behind.Add(-int64(len(queue)))
}

// ascend visits the series from the given one on, until visit returns false.
func (o *order) ascend(from *Series, visit func(item) bool) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.tree != nil {
		o.tree.Ascend(item{series: from}, visit)
	}
}
