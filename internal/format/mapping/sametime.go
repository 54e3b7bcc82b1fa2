package mapping

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
)

// seriesColumns returns the unknown labels that can only be labels: without one of them,
// nearly all of the first rows would share their series and their time with another row.
// A status tells a correction from its reading in the same way. So a few such rows show nothing, nor do
// any if the user expects duplicates.
func (a *assigner) seriesColumns() (found []*column) {
	if a.unknown == nil || a.HasDuplicates {
		return nil
	}
	keys := make(rowKeys, len(a.unknown[0].cells))
	for _, c := range slices.Concat(a.times.all(), a.labels) {
		keys = keys.toggle(c)
	}
	for _, c := range slices.Backward(a.unknown) {
		rest := keys.toggle(c)
		switch gained := keys.unique() - rest.unique(); {
		case gained == 0: // it may only repeat another, as a name does an id, and then that one counts
			keys = rest
		case 10*gained >= 9*len(keys) && c.recurs() && !a.mayCountPeriods(c) && !c.mayBeStatus():
			found = append(found, c)
		}
	}
	return found
}

// saysWhose reports whether an unknown label tells things apart, and so is no status. A table's key stands before its
// readings, and what follows them describes them. So a name like pump shows a thing there, unless a meter has said all,
// and elsewhere only if no label names a device. Where no other label can, so do cells like P7 or Harbour, but not E.
func (l *layout) saysWhose(c *column) bool {
	others := without(l.labels, c)
	isDescribed := func(other *column) bool {
		return other.namesMeter() || other.namesDevice() && (!l.leads(c) || c.word.is(parties)) ||
			other.word.is(equipment) && other.index < c.index
	}
	mayBeDevice := func(other *column) bool { return !other.namesPlace() }
	isSwitch := func(text string) bool { return nameOf(text).is("on off") }
	isVariant := func(text string) bool { return hasDigit(text) && !nameOf(text).has("v rev "+deliveries) } // P50, not v2
	switch {
	case c.word.has("read reading") || c.content == boolean || c.word.endsIn(equipment) && c.all(isSwitch):
		return false
	case c.holdsStates || c.word == "scenario":
		return true
	case c.namesKind() || c.word.is(versions) && c.all(isVariant):
		return !slices.ContainsFunc(others, isDescribed)
	case c.word.isStatus() || c.word.has(deliveries) || slices.ContainsFunc(others, mayBeDevice):
		return false
	case l.leads(c):
		return c.all(hasDigit) || c.content == text && c.all(isName)
	}
	return len(others) == 0 && c.all(hasDigit)
}

// namesNumbered recognises feeder_name beside feeder_id. A thing keeps its id when it is renamed.
func (l *layout) namesNumbered(c *column) bool {
	thing, isName := strings.CutSuffix(string(c.word), "_name")
	return isName && slices.Contains(l.labels, c) && slices.ContainsFunc(l.labels, func(other *column) bool {
		return other != c && (other.word.isIDOf(thing) || other.word.is(thing))
	})
}

// leads reports whether c stands before the readings.
func (l *layout) leads(c *column) bool {
	return !slices.ContainsFunc(l.values, func(value *column) bool { return value.index < c.index })
}

// isName tells Harbour and Gas from a status, even if cut short to Est, and from a code like EST.
func isName(text string) bool {
	isCode := len(text) < len("EST") || len(text) == len("EST") && (text == strings.ToUpper(text) || text == strings.ToLower(text))
	word := nameOf(text)
	isCutShort := slices.ContainsFunc(strings.Fields(statusWords), func(status string) bool { return strings.HasPrefix(status, string(word)) })
	return !isCode && !isCutShort && !word.has(statusWords)
}

// markStates finds a label state that has places. Codes like CA show that, but for a lone ACT, which also means actual.
// That and whole names must stand before the readings, with no site or device whose state they could be.
func (a *assigner) markStates() {
	for _, c := range a.labels {
		if c.word != "state" || c.content != text {
			continue
		}
		areCodes := c.all(func(text string) bool { return isAmong(stateCodes, text) })
		isFirstName := a.leads(c) && !slices.ContainsFunc(a.labels, func(other *column) bool {
			return other.namesThing() || other.namesID() || other.index < c.index
		})
		c.holdsStates = areCodes && !slices.Equal(c.words(), []string{"ACT"}) || isFirstName && (areCodes || c.all(isName))
	}
}

// recurs reports whether the cells come twice on average, as the ids of rows do not.
func (c *column) recurs() bool { return 2*c.distinct() <= len(c.cells) }

// changesWithin reports whether two of the first rows differ in c, and in none of the others.
func (c *column) changesWithin(others []*column) bool {
	keys := make(rowKeys, len(c.cells))
	for _, other := range others {
		keys = keys.toggle(other)
	}
	first := make(map[uint64]string)
	for row, key := range keys {
		if text, ok := first[key]; ok && text != c.cells[row] {
			return true
		}
		first[key] = c.cells[row]
	}
	return false
}

// mayNumberDevices recognises floats that count like 1.0, 2.0 or 101.0, 102.0, and large ones with about as many rows each.
func (c *column) mayNumberDevices() bool {
	if !c.holdsWholeFloats(0) {
		return false
	}
	rows := make(map[string]int)
	for _, text := range c.cells {
		if hasDigit(text) {
			rows[text]++
		}
	}
	counts := slices.Sorted(maps.Values(rows))
	if len(counts) < 2 || slices.Max(counts) < 2 {
		return false
	}
	least, greatest := c.bounds()
	if greatest-least+1 == len(counts) { // as a steady reading has them too
		return least%100 == 1
	}
	return least >= 1000 && counts[0] > 1 && 2*slices.Max(counts) <= 3*counts[0]
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func (a *assigner) mayCountPeriods(c *column) bool {
	return a.times.mayTakeClock() && a.slots == nil && c.all(hasDigit)
}

// rowKeys have, for each of the first rows, a hash of its cells in some columns.
type rowKeys []uint64

var rowKeySeed = maphash.MakeSeed()

// toggle returns the keys with a column added, or removed if they had it.
func (keys rowKeys) toggle(c *column) rowKeys {
	keys = slices.Clone(keys)
	for row, text := range c.cells {
		keys[row] ^= maphash.Comparable(rowKeySeed, [2]string{c.name, text})
	}
	return keys
}

// unique counts the rows whose key no other has.
func (keys rowKeys) unique() (rows int) {
	counts := make(map[uint64]int, len(keys))
	for _, key := range keys {
		counts[key]++
	}
	for _, count := range counts {
		if count == 1 {
			rows++
		}
	}
	return rows
}
