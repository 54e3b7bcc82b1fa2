package head

// A large head is far larger than the processor's caches, and the way to a
// series' tail is a chain of three misses. Taken one series at a time, the misses
// are most of the cost of a write. So callers first walk the chains of many series
// a link at a time, in loops whose loads the processor can overlap. Go has no
// prefetch instruction: the loads are added to a sum so that they are not removed.

// WarmSeries is how many series are worth warming at once.
const WarmSeries = 64

const cacheLine = 64

// WarmHashes speeds up Find and Insert for up to WarmSeries keys with these hashes.
func (h *Head) WarmHashes(hashes []uint64) {
	var (
		slots [WarmSeries]uint64
		all   [WarmSeries]*Series
	)
	mask, found := uint64(len(h.table)-1), all[:0]
	for i, hash := range hashes {
		slots[i] = h.table[hash>>32&mask]
	}
	for i, hash := range hashes {
		for at, slot := hash>>32, slots[i]; slot != 0; at, slot = at+1, h.table[(at+1)&mask] {
			if slot>>32 == hash>>32 {
				found = append(found, h.Series(ID(slot)-1))
				break
			}
		}
	}
	h.warmth += warmKeys(found)
	h.WarmTails(found)
}

// WarmTails speeds up Insert for some series.
func (h *Head) WarmTails(some []*Series) {
	var sum int64
	for _, s := range some {
		if n := len(s.tail); n > 0 {
			sum += s.tail[n-1].time + s.tail[:cap(s.tail)][min(n, cap(s.tail)-1)].time
		}
	}
	h.warmth += int(sum)
}

func warmKeys(some []*Series) (sum int) {
	for _, s := range some {
		sum += len(s.key)
	}
	for _, s := range some {
		last := len(s.key) - 1
		sum += int(s.key[0] + s.key[min(cacheLine, last)] + s.key[min(2*cacheLine, last)])
	}
	return sum
}
