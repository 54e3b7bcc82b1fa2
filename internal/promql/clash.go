package promql

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// clashes decides when two series of a match group on a join's "one" side are an error. As in Prometheus,
// that is at a step where the "many" side has any point at all. Either may be seen first.
type clashes struct {
	memory *holding
	blocks map[int]*blockClashes // by their first steps
	// hasAllPoints says that the whole "many" side has been seen.
	hasAllPoints bool
}

type blockClashes struct {
	// These have a bit for each step.
	points, duplicates [(blockSteps + 63) / 64]uint64
	isFull             bool  // every step has a point
	err                error // names the first duplicate
}

// blockClashesBytes covers a blockClashes, with its error and its place in the map.
const blockClashesBytes = 2 << 10

func newClashes(env *Env) *clashes {
	return &clashes{memory: env.hold("the steps of a join"), blocks: make(map[int]*blockClashes)}
}

func (c *clashes) close() { c.memory.release() }

func (c *clashes) block(first int) (*blockClashes, error) {
	if c.blocks[first] == nil {
		// The first is within the join's fixed share.
		if err := c.memory.resize(int64(len(c.blocks)) * blockClashesBytes); err != nil {
			return nil, err
		}
		c.blocks[first] = new(blockClashes)
	}
	return c.blocks[first], nil
}

// addDuplicate takes a step at which the "one" side has a second series, and the error that says so.
func (c *clashes) addDuplicate(step int, describe func() error) error {
	b, err := c.block(blockOf(step))
	if err != nil {
		return err
	}
	i := step % blockSteps
	if b.points[i/64]>>(i%64)&1 != 0 {
		return describe()
	}
	b.duplicates[i/64] |= 1 << (i % 64)
	if b.err == nil {
		b.err = describe()
	}
	return nil
}

// addPoints takes a column of the "many" side.
func (c *clashes) addPoints(many column) error {
	b, err := c.block(many.first)
	if err != nil || b.isFull {
		return err
	}
	b.isFull = true
	for i, v := range many.values {
		if !isAbsent(v) {
			b.points[i/64] |= 1 << (i % 64)
		}
		b.isFull = b.isFull && b.points[i/64]>>(i%64)&1 != 0
	}
	for i := range b.points {
		if b.points[i]&b.duplicates[i] != 0 {
			return b.err
		}
	}
	return nil
}

// addAllPoints takes the whole "many" side.
func (c *clashes) addAllPoints(many columns) error {
	c.hasAllPoints = true
	return many(c.addPoints)
}

// results finds two matches that give the same labels at one step, in one block of a join's match group.
type results struct {
	memory *holding
	steps  map[string][]byte // a bit for each step at which the labels have been given
	bytes  int64
}

func newResults(env *Env) *results {
	return &results{memory: env.hold("the results of one match group")}
}

func (r *results) close() { r.memory.release() }

func (r *results) reset() { r.steps, r.bytes = nil, 0 }

// add takes the labels that two sides give at the steps where both have a point.
func (r *results) add(key series.Key, many, one []float64) error {
	taken := r.steps[string(key)]
	if taken == nil {
		size := (len(many) + 7) / 8
		r.bytes += int64(entryBytes + len(key) + size)
		if err := r.memory.resize(max(r.memory.bytes, r.bytes)); err != nil {
			return err
		}
		if r.steps == nil {
			r.steps = make(map[string][]byte)
		}
		taken = make([]byte, size)
		r.steps[string(key)] = taken
	}
	for i, v := range many {
		switch bit := byte(1) << (i % 8); {
		case isAbsent(v) || isAbsent(one[i]):
		case taken[i/8]&bit != 0:
			return fault.New(fault.BadRequest, "multiple matches for labels: grouping labels must ensure unique matches")
		default:
			taken[i/8] |= bit
		}
	}
	return nil
}
