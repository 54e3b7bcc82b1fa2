package promql

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A join is an operator between two vectors. Both come sorted by their matching labels,
// so it merges them. It holds one block of one match group's "one" side, and
// streams the "many" side past that.
type join struct {
	operator operator // also "and", "or" or "unless"
	verdict  verdict
	matching *parser.VectorMatching
	// mayCollide says that two series of the "many" side may give results with the same labels.
	mayCollide bool
	// endsWithMany says that the rest of the "one" side can give neither a result nor an error.
	endsWithMany bool
	// onResult, if set, is told before each result which series it comes from.
	onResult func(member series.Key)
}

// isSwapped reports whether the left side is the one that is held. For "or", the left side filters the right.
func (j *join) isSwapped() bool { return j.matching.Card == parser.CardOneToMany || j.operator == "or" }

func (j *join) isSet() bool { return j.matching.Card == parser.CardManyToMany }

func (j *join) dropsName() bool { return dropsName(j.operator, j.verdict) }

// dropsName reports whether the results of an operator between two vectors lose their names.
func dropsName(op operator, v verdict) bool { return arithmetic[op] != nil || v == asBool }

// over returns the join of two sides, each sorted by match group as vector.members returns it for a span.
func (j *join) over(env *Env, s span, left, right func(span) columns) columns {
	many, one := left, right
	if j.isSwapped() {
		many, one = right, left
	}
	return func(emit func(column) error) error {
		clashes := newClashes(env)
		defer clashes.close()
		m := &matcher{join: j, emit: env.counted(emit), clashes: clashes}
		err := m.run(env, many(s), one(s))
		if !m.isUnsure {
			return err
		}
		// The point that makes the duplicate an error may lie outside s, or come after this stream has broken.
		// So that is settled before any result passes the duplicate.
		if err := clashes.addAllPoints(many(span{})); err != nil {
			return err
		}
		rest := span{series.Cursor{Key: m.block, Time: series.MinTime - 1}, s.through}
		return (&matcher{join: j, emit: m.emit, clashes: clashes}).run(env, many(rest), one(rest))
	}
}

func (m *matcher) run(env *Env, many, one columns) error {
	m.memory = env.hold("the labels of one match group")
	defer m.memory.release()
	m.results = newResults(env)
	defer m.results.close()
	m.labels = resultLabels{kept: allLabels, dropsName: m.dropsName(), include: m.matching.Include}
	if m.matching.Card == parser.CardOneToOne {
		m.labels.kept = grouping{Without: !m.matching.On, Labels: m.matching.MatchingLabels}
	}
	var stop func()
	m.nextOne, stop = pull(one)
	defer stop()
	if err := many(m.match); err != nil || m.endsWithMany {
		return err
	}
	return m.advance([]byte{0xFF}) // the rest of the "one" side may hold an error
}

// A matcher is the state of one run of a join.
type matcher struct {
	*join
	emit    func(column) error
	memory  *holding
	clashes *clashes
	results *results
	// isUnsure says that the run stopped in block, at a duplicate that may or may not be an error.
	isUnsure bool

	nextOne func() (column, error)
	head    column // the next of the "one" side
	hasHead bool
	ended   bool

	// What the "one" side has at the position block: at each step a value, and which of keys it is from.
	block    []byte
	values   []float64
	owners   []int
	keys     []series.Key
	keyBytes int64
	// matched marks the steps that the "many" side has had a point for.
	matched []bool

	result []float64
	labels resultLabels
}

// advance loads the "one" side of the block at a position. It checks those before it for duplicates.
func (m *matcher) advance(block []byte) error {
	for ; ; m.hasHead = false {
		if err := m.peek(); err != nil {
			return err
		}
		if m.ended {
			break
		}
		c := m.head
		_, _, member := splitPosition(c.key)
		position := c.key[:len(c.key)-len(member)]
		if bytes.Compare(position, block) > 0 {
			break
		}
		m.enter(position)
		c.key = member
		if err := m.hold(c); err != nil {
			return err
		}
		if m.operator == "or" {
			if err := m.send(c.key, c); err != nil {
				return err
			}
		}
	}
	m.enter(block)
	return nil
}

// enter forgets what is held, unless it is of the block at this position.
func (m *matcher) enter(block []byte) {
	if !bytes.Equal(block, m.block) {
		m.block, m.keys, m.keyBytes = append(m.block[:0], block...), m.keys[:0], 0
		m.results.reset()
	}
}

func (m *matcher) peek() (err error) {
	if m.hasHead || m.ended {
		return nil
	}
	m.head, err = m.nextOne()
	m.hasHead, m.ended = err == nil, errors.Is(err, io.EOF)
	if m.ended {
		return nil
	}
	return err
}

// hold adds a series to the "one" side. That may have several, if no two have a point at the same step.
func (m *matcher) hold(c column) error {
	if len(m.keys) == 0 {
		m.values = blank(m.values, len(c.values))
		m.owners = append(m.owners[:0], make([]int, len(c.values))...)
		m.matched = append(m.matched[:0], make([]bool, len(c.values))...)
	}
	if len(m.keys) == 0 || !m.isSet() {
		const sliceBytes = 48 // in a list that grows
		m.keyBytes += int64(sliceBytes + len(c.key))
		if err := m.memory.resize(max(m.memory.bytes, m.keyBytes)); err != nil {
			return err
		}
		n := len(m.keys)
		m.keys = slices.Grow(m.keys, 1)[:n+1]
		m.keys[n] = append(m.keys[n][:0], c.key...)
	}
	for i, v := range c.values {
		switch {
		case isAbsent(v):
		case isAbsent(m.values[i]) || m.isSet():
			m.values[i], m.owners[i] = v, len(m.keys)-1
		default:
			duplicate := func() error { return m.duplicate(m.keys[m.owners[i]], c.key) }
			if err := m.clashes.addDuplicate(c.first+i, duplicate); err != nil {
				return err
			}
			if m.isUnsure = !m.clashes.hasAllPoints; m.isUnsure {
				return errStopped
			}
		}
	}
	return nil
}

func (m *matcher) duplicate(a, b series.Key) error {
	side := "right"
	if m.isSwapped() {
		side = "left"
	}
	spell := func(key series.Key) string { return labels.FromMap(key.Map()).String() }
	return fault.New(fault.BadRequest, "found duplicate series for the match group %.300s on the %s hand-side of the "+
		"operation: [%.300s, %.300s];many-to-many matching not allowed: matching labels must be unique on one side",
		spell(groupOf(m.block)), side, spell(a), spell(b))
}

// match takes the next column of the "many" side.
func (m *matcher) match(c column) error {
	if !m.isSet() {
		if err := m.clashes.addPoints(c); err != nil {
			return err
		}
	}
	_, _, member := splitPosition(c.key)
	if block := c.key[:len(c.key)-len(member)]; !bytes.Equal(block, m.block) {
		if err := m.advance(block); err != nil {
			return err
		}
	}
	c.key = member
	if m.isSet() {
		return m.filter(c)
	}
	if len(m.keys) > 0 && m.matching.Card == parser.CardOneToOne {
		for i, v := range c.values {
			if isAbsent(v) || isAbsent(m.values[i]) {
				continue
			}
			if m.matched[i] {
				return fault.New(fault.BadRequest,
					"multiple matches for labels: many-to-one matching must be explicit (group_left/group_right)")
			}
			m.matched[i] = true
		}
	}
	for owner := range m.keys {
		if err := m.combine(c, owner); err != nil {
			return err
		}
	}
	return nil
}

// filter applies a set operator: "and", "or" or "unless".
func (m *matcher) filter(c column) error {
	one := m.values
	if len(m.keys) == 0 {
		one = blankBlock
	}
	keepWhere(c.values, one, m.operator == "and")
	return m.send(c.key, c)
}

// keepWhere keeps the points at the steps where other has one, or those where it has none.
func keepWhere(values, other []float64, hasPoint bool) {
	for i, v := range other[:len(values)] {
		if isAbsent(v) == hasPoint {
			values[i] = absent
		}
	}
}

func (m *matcher) send(member series.Key, result column) error {
	if m.onResult != nil {
		m.onResult(member)
	}
	return m.emit(result)
}

// combine emits the result for the steps at which one series stands for the "one" side.
func (m *matcher) combine(c column, owner int) error {
	m.result = append(m.result[:0], m.values...)
	if len(m.keys) > 1 {
		for i := range m.result {
			if m.owners[i] != owner {
				m.result[i] = absent
			}
		}
	}
	key, err := m.labels.of(c.key, m.keys[owner])
	if err != nil {
		return err
	}
	if m.mayCollide {
		if err := m.results.add(key, c.values, m.result); err != nil {
			return err
		}
	}
	left, right := c.values, m.result
	if m.isSwapped() {
		left, right = right, left
	}
	m.operator.apply(m.result, left, right, m.verdict)
	return m.send(c.key, column{key, c.first, m.result})
}

// resultLabels gives the results of a join their labels.
type resultLabels struct {
	kept      grouping // of the "many" side's labels
	dropsName bool
	include   []string // from the "one" side

	key, scratch series.Key
}

// of returns the labels of a result, which are valid until the next call.
func (l *resultLabels) of(many, one series.Key) (_ series.Key, err error) {
	l.key = l.kept.apply(l.key[:0], many)
	if l.dropsName {
		l.key, l.scratch = withoutName.apply(l.scratch[:0], l.key), l.key
	}
	for _, name := range l.include {
		before := l.key
		if l.key, err = setLabel(l.scratch[:0], before, name, one.Get(name)); err != nil {
			return nil, err
		}
		l.scratch = before
	}
	return l.key, nil
}

// joinNeighbours joins neighbouring columns of one series and block. A result has several
// if different series stood for one side of its match at different steps.
func joinNeighbours(in columns) columns {
	return func(emit func(column) error) error {
		var key series.Key
		var first int
		var held aggregate.Partial
		flush := func() error {
			if held.IsEmpty() {
				return nil
			}
			return emit(column{key, first, held.Values()})
		}
		err := in(func(c column) error {
			if held.IsEmpty() || c.first != first || !bytes.Equal(c.key, key) {
				if err := flush(); err != nil {
					return err
				}
				key, first = append(key[:0], c.key...), c.first
				held.Reset(len(c.values))
			}
			return held.Add(aggregate.Unique, c.values)
		})
		if err != nil {
			return err
		}
		return flush()
	}
}
