package write

import (
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Keys are five times the size of a live request's items, and only new series and refusals need them.
// So a request usually lets them go, and has its source give them again if it must.

// keyEntryBytes is what a key takes beside its text, in a keyList and in a keyTable.
const keyEntryBytes = 72

// A keyList holds keys with their IDs.
type keyList struct {
	text    []byte
	entries []keyEntry
}

type keyEntry struct {
	id       series.ID
	from, to uint32
}

func (l *keyList) add(id series.ID, key series.Key) {
	l.entries = append(l.entries, keyEntry{id, uint32(len(l.text)), uint32(len(l.text) + len(key))})
	l.text = append(l.text, key...)
}

func (l *keyList) reset() { l.text, l.entries = l.text[:0], l.entries[:0] }

func (l *keyList) clone() *keyList { return &keyList{slices.Clone(l.text), slices.Clone(l.entries)} }

// A keyTable finds the keys of a keyList. It does not change.
type keyTable struct {
	list  *keyList
	index map[series.ID]int32
}

func newKeyTable(list *keyList) *keyTable {
	t := &keyTable{list: list, index: make(map[series.ID]int32, len(list.entries))}
	for i, entry := range list.entries {
		t.index[entry.id] = int32(i)
	}
	return t
}

// key returns nil if the table lacks the series, or is nil.
func (t *keyTable) key(id series.ID) series.Key {
	if t == nil {
		return nil
	}
	i, ok := t.index[id]
	if !ok {
		return nil
	}
	return t.list.text[t.list.entries[i].from:t.list.entries[i].to]
}

// loadKeys sets r.keys, unless the request is over. If there is no memory for them, it fails the request:
// a call must not wait for one of its requests.
func (c *Coordinator) loadKeys(r *request) error {
	r.loading.Lock()
	defer r.loading.Unlock()
	if r.keys.Load() != nil || r.source == nil {
		return nil
	}
	if r.keptKeys == nil {
		if err := c.rereadKeys(r); err != nil {
			c.keyDemand.surge()
			r.fail(err)
			return err
		}
	}
	r.keys.Store(newKeyTable(r.keptKeys))
	return nil
}

// rereadKeys leaves r as it was if it fails, since the calls to other shards may try again before r is closed.
func (c *Coordinator) rereadKeys(r *request) error {
	bytes := int64(r.keyBytes + r.series*keyEntryBytes)
	memory, err := c.cfg.Ledger.Reserve(flow.Saving, bytes)
	if err != nil { // new requests keep that pool full
		memory, err = c.cfg.Ledger.Reserve(flow.Overdraft, bytes)
	}
	if err != nil {
		return err
	}
	c.rereads.Inc()
	list := &keyList{text: make([]byte, 0, r.keyBytes), entries: make([]keyEntry, 0, r.series)}
	if err := r.source.Reread(func(key series.Key) { list.add(c.hasher.ID(key), key) }); err != nil {
		memory.Release()
		return err
	}
	r.keptKeys, r.keyMemory = list, memory
	return nil
}

// visitKeys passes visit each of the request's keys, unless that is closed. Unlike loadKeys, it keeps none.
func (r *request) visitKeys(visit func(series.Key)) (isOpen bool, _ error) {
	r.loading.Lock()
	defer r.loading.Unlock()
	switch {
	case r.source == nil:
		return false, nil
	case r.keptKeys == nil:
		return true, r.source.Reread(visit)
	}
	for _, entry := range r.keptKeys.entries {
		visit(r.keptKeys.text[entry.from:entry.to])
	}
	return true, nil
}

// keyDemand is a moving average of the share of requests that have needed their keys. While that is high,
// requests keep them: reading each twice would cost more, and their memory might have gone to others by then.
type keyDemand struct {
	// unneeded counts from 0 up to demandScale, so that a server which has just started expects new series.
	unneeded atomic.Int64
}

const (
	demandScale = 1 << 16
	// demandWeight is about how many requests the average covers.
	demandWeight = 32
)

func (d *keyDemand) isHigh() bool { return d.unneeded.Load() < demandScale/2 }

func (d *keyDemand) observe(needed bool) {
	target := int64(demandScale)
	if needed {
		target = 0
	}
	d.unneeded.Add((target - d.unneeded.Load()) / demandWeight)
}

func (d *keyDemand) surge() { d.unneeded.Store(0) }
