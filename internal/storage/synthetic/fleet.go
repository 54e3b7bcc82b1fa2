// Package synthetic generates series that stand in for a large store.
//
// A Fleet defines them: each series and each sample is a function of the seed,
// the series' number and the time. A Generator serves one replica's share of a
// Fleet. Nothing is stored, so every scan computes every sample that it covers.
//
// So the same settings give the same result on every run and any cluster, and package reference can compute an export's
// checksum without one:
//
//	source := synthetic.New(cfg, shards, shard, replica).Scan(scan, filter)
package synthetic

import (
	"fmt"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Label is one of the labels that every generated series has.
type Label int

// The labels, in name order.
const (
	nameLabel Label = iota
	deviceLabel
	feederLabel
	phaseLabel
	planLabel
	regionLabel
	sourceLabel
	vendorLabel
	// Labels is the number of labels.
	Labels
)

func (l Label) String() string {
	return [Labels]string{"__name__", "device", "feeder", "phase", "plan", "region", series.GeneratedLabel, "vendor"}[l]
}

const (
	plans   = 50
	regions = 24

	// Each yard of consecutive devices is cut into feeders of uneven sizes.
	yardDevices = 32
	yardFeeders = 4
)

// A Fleet is the set of generated series, numbered from 0 in key order: by
// metric, then device, then phase. It is safe for concurrent use.
//
// Every 50 consecutive series, a block, hold each plan once, in a random order.
type Fleet struct {
	size     int64
	noise    bool
	sections []section
	domains  [Labels]domain
	plans    shuffle
	load     loadCurve

	planDice, yardDice, feederDice, deviceDice, seriesDice, shardDice dice
}

// A section is the run of series that share a metric name.
type section struct {
	metric
	index      int
	first, end int64
}

// A domain holds a label's values in order: a list, or else a prefix followed
// by a number of fixed width.
type domain struct {
	list   []string
	prefix string
	digits int
}

// NewFleet returns the series that cfg describes.
func NewFleet(cfg topology.Synthetic) *Fleet {
	seed := dice(cfg.Seed)
	f := &Fleet{
		size: cfg.Series, noise: cfg.Noise, plans: newShuffle(plans), load: newLoadCurve(),
		planDice: seed.at(0), yardDice: seed.at(1), feederDice: seed.at(2),
		deviceDice: seed.at(3), seriesDice: seed.at(4), shardDice: seed.at(5),
	}
	// The last device may report only the first few of its series.
	devices, extra := cfg.Series/seriesPerDevice, cfg.Series%seriesPerDevice
	var names []string
	var first int64
	for i, m := range metrics() {
		phases := int64(len(m.signals))
		end := first + devices*phases + min(extra, phases)
		f.sections = append(f.sections, section{m, i, first, end})
		names, first, extra = append(names, m.name), end, max(extra-phases, 0)
	}
	digits := max(8, len(strconv.FormatInt(devices, 10)))
	f.domains = [Labels]domain{
		nameLabel:   {list: names},
		deviceLabel: {prefix: "ied-", digits: digits},
		feederLabel: {prefix: "fdr-", digits: digits},
		phaseLabel:  {list: []string{phaseA: "a", phaseAll: "all", phaseB: "b", phaseC: "c", phaseN: "n"}},
		planLabel:   {list: numbered("p%02d", plans)},
		regionLabel: {list: numbered("reg-%02d", regions)},
		sourceLabel: {list: []string{series.GeneratedValue}},
		vendorLabel: {list: []string{"altair", "borealis", "corvus", "dorado", "eridan", "fornax"}},
	}
	return f
}

func numbered(format string, n int) (list []string) {
	for i := range n {
		list = append(list, fmt.Sprintf(format, i))
	}
	return list
}

// A Series is one series of a Fleet.
type Series struct {
	number, device int64
	section        *section
	signal         *signal
}

// Series returns the series with the given number, which is below the fleet's size.
func (f *Fleet) Series(number int64) Series {
	i := 0
	for number >= f.sections[i].end {
		i++
	}
	s := &f.sections[i]
	place, phases := number-s.first, int64(len(s.signals))
	return Series{number, place / phases, s, &s.signals[place%phases]}
}

// Device returns the number of the device that reports s.
func (s Series) Device() int64 { return s.device }

// firstOf returns the number of the device's first series in s, or s.end.
func (s *section) firstOf(device int64) int64 {
	return min(s.first+min(device, s.end-s.first)*int64(len(s.signals)), s.end)
}

// AppendValue appends the value of one of s's labels to dst.
func (f *Fleet) AppendValue(dst []byte, s Series, l Label) []byte {
	return f.domains[l].append(dst, f.value(s, l))
}

// value returns the place of a label's value in its domain.
func (f *Fleet) value(s Series, l Label) int64 {
	switch l {
	case nameLabel:
		return int64(s.section.index)
	case deviceLabel:
		return s.device
	case feederLabel:
		return f.feederOf(s.device)
	case phaseLabel:
		return int64(s.signal.phase)
	case planLabel:
		return f.planOf(s.number)
	case regionLabel:
		d := f.feederDice.at(f.feederOf(s.device))
		return d.skewed(regions)
	case vendorLabel:
		d := f.deviceDice.at(s.device)
		return d.skewed(int64(len(f.domains[l].list)))
	default:
		return 0
	}
}

func (f *Fleet) planOf(number int64) int64 {
	return f.plans.backward(f.planDice.at(number/plans), number%plans)
}

// inPlan returns the number of the block's series that has the plan.
func (f *Fleet) inPlan(block, plan int64) int64 {
	return block*plans + f.plans.forward(f.planDice.at(block), plan)
}

// feederStarts returns where in a yard each of its feeders begins.
func (f *Fleet) feederStarts(yard int64) [yardFeeders]int64 {
	r := int64(f.yardDice.at(yard))
	return [...]int64{0, 1 + r&3, 5 + r>>2&7, 13 + r>>5&15}
}

func (f *Fleet) feederOf(device int64) int64 {
	feeder := device/yardDevices*yardFeeders - 1
	for _, start := range f.feederStarts(device / yardDevices) {
		if start <= device%yardDevices {
			feeder++
		}
	}
	return feeder
}

// firstDevice returns the first device that has the given device or feeder number.
func (f *Fleet) firstDevice(l Label, value int64) int64 {
	if l == deviceLabel || value == none {
		return value
	}
	return value/yardFeeders*yardDevices + f.feederStarts(value / yardFeeders)[value%yardFeeders]
}

// append appends the value at a place in the domain.
func (d *domain) append(dst []byte, place int64) []byte {
	if d.list != nil {
		return append(dst, d.list[place]...)
	}
	dst = slices.Grow(append(dst, d.prefix...), d.digits)
	digits := dst[len(dst):][:d.digits]
	for i, rest := len(digits)-1, uint64(place); i >= 0; i, rest = i-1, rest/10 {
		digits[i] = '0' + byte(rest%10)
	}
	return dst[:len(dst)+d.digits]
}
