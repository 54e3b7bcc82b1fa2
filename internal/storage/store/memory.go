package store

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/labelfilter"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A memory says how large the memtables may grow. They get what the jobs and the indexes leave of the store's budget.
//
// A seal costs about as much for each of its series as twenty live samples do, however few samples the series has.
// So a store with many series for its budget leases more from the ledger, if requests leave that idle. It keeps the lease
// from one memtable to the next: a nightly export could otherwise take the memory just when the store needs it again.
type memory struct {
	budget budget.Budget
	cache  *numberCache
	sealed *sealedIndex
	labels *labelfilter.Set

	lease  *flow.Lease // under Store.applying
	leased atomic.Int64
}

// ampleSeriesBytes hold about an hour of a series' live samples. A memtable with more for each series leases nothing.
const ampleSeriesBytes = 256

// cacheLimit returns the most that the cache of numbers may hold.
func (m *memory) cacheLimit() int64 { return m.budget.Cache() + m.lease.Max()/2 }

// indexBytes returns what the indexes hold.
func (m *memory) indexBytes(v *version.View) int64 {
	return m.cache.bytes.Load() + m.sealed.newest.bytes.Load() + v.FilterBytes() + m.sealed.presence.bytes.Load() + m.labels.Bytes()
}

// limits returns the size at which the active memtable is frozen, and the size of all memtables at which Apply waits for
// a seal. The difference is the slack for the next memtable during the seal. It is three tenths if that holds
// a sample of every series, so that no write waits for the seal. Otherwise fewer seals are worth more.
func (m *memory) limits(v *version.View) (freeze, wait int64) {
	const firstSampleBytes = 40 // half a line, and its place in the index
	room, series := m.room(v), int64(0)
	for each := range v.Memtables {
		series = max(series, each.SeriesWithSamples.Load())
	}
	if slack := room * 3 / 10; firstSampleBytes*series <= slack {
		return room - slack, room - m.repeatBytes(v)
	}
	return room * 8 / 10, room - m.repeatBytes(v)
}

func (m *memory) room(v *version.View) int64 {
	b := m.budget
	room := int64(b) + m.leased.Load() - (1+budget.MaxJobs)*b.Job() - b.Reading() - b.Command() - m.indexBytes(v)
	return room - max(v.Deletions.Bytes-budget.FreeTombstoneBytes, 0)
}

// allowance returns what the memtables may hold during a seal. A quarter of the room that was free when the seal began
// is open at once, and the rest opens up as the seal advances. So a burst of writes is slowed evenly, and never stopped until the seal ends.
func (m *memory) allowance(v *version.View, seal compact.Progress, moreRoom int64) int64 {
	_, wait := m.limits(v)
	wait += moreRoom
	heldBack := max(wait-seal.BytesAtStart, 0) * 3 / 4
	return wait - int64(float64(heldBack)*(1-seal.Done))
}

// admits reports whether the active memtable may take another command while others are being sealed.
func (m *memory) admits(v *version.View, seal compact.Progress) bool {
	// The last memtable that may be frozen takes its new series at the pace of the seal too.
	mayAddSeries := v.MaySealMore() || float64(v.Active.Series.Len()) <= float64(m.budget.FreshSeries())*(1+7*seal.Done)/8 || seal.Done == 1
	// Writes would stop after each step by which the memtable grows, if its spare bytes counted.
	return mayAddSeries && v.MemtableBytes()-v.Active.SpareBytes.Load() <= m.allowance(v, seal, 0)
}

// isSpare reports whether the memtables have taken less than a third of the slack.
func (m *memory) isSpare(v *version.View) bool {
	freeze, wait := m.limits(v)
	return v.MemtableBytes() < freeze+(wait-freeze)/3
}

// isFull reports whether the active memtable has to be frozen for its size, even after leasing what it may.
func (m *memory) isFull(v *version.View) bool {
	bytes := v.Active.Bytes.Load()
	freeze, _ := m.limits(v)
	if bytes > freeze && bytes < ampleSeriesBytes*int64(v.Active.Samples.Len()) {
		m.resize(m.leased.Load() + 2*(bytes-freeze) + m.lease.Max()/8)
		freeze, _ = m.limits(v)
	}
	return bytes > freeze
}

// shrinkToFit gives back the part of the lease that the memtables of v do not need.
func (m *memory) shrinkToFit(v *version.View) {
	freeze, _ := m.limits(v)
	m.resize(m.leased.Load() - max(freeze-v.MemtableBytes(), 0))
}

func (m *memory) resize(bytes int64) { m.leased.Store(m.lease.Resize(bytes)) }

// locatorRoom is for what only repeated and late samples need. It is half of the slack at most, so it never brings a seal forward.
func (m *memory) locatorRoom(v *version.View) int64 { return m.room(v)/10 - m.budget.Spared() }

// repeatBytes returns what those indexes hold.
func (m *memory) repeatBytes(v *version.View) int64 {
	return v.LocatorBytes() + m.sealed.unbuiltBytes.Load() + v.Deletions.Spared.Load().Bytes()
}
