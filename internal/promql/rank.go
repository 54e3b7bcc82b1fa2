package promql

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A rank is topk or bottomk.
type rank struct {
	K      *scalar
	Bottom bool `json:",omitempty"`
}

// A ranking holds the k best points at each step of one group's block. NaN is worst, and
// among equals the lower labels win, so the order in which series come does not matter.
type ranking struct {
	*rank
	steps []pointHeap
	room  []rankedPoint // of those heaps, while they have one point at most
	bytes int
}

// A pointHeap is the best points of one step, as a heap with the worst of them on top.
type pointHeap []rankedPoint

type rankedPoint struct {
	score  float64 // the value, negated for bottomk
	member *member
}

type member struct {
	key    series.Key
	places int   // the number of steps at which it is among the best
	won    []win // those steps, once all series have been offered
}

// A win is a step at which a series is among the best.
type win struct {
	step  int
	score float64
}

const (
	rankedPointBytes = 48 // with room for its slice to grow, and for the list of winners
	memberBytes      = 80
	stepBytes        = 40 // a heap, and its room
)

func (c rankedPoint) isWorse(score float64, key series.Key) bool {
	return cmp.Or(cmp.Compare(c.score, score), bytes.Compare(key, c.member.key)) < 0
}

func (p pointHeap) Len() int           { return len(p) }
func (p pointHeap) Less(i, j int) bool { return p[i].isWorse(p[j].score, p[j].member.key) }
func (p pointHeap) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *pointHeap) Push(c any)        { *p = append(*p, c.(rankedPoint)) }
func (p *pointHeap) Pop() (c any) {
	c, *p = (*p)[len(*p)-1], (*p)[:len(*p)-1]
	return c
}

// reset empties r for a block of so many steps. It keeps a point's room for each of them.
func (r *ranking) reset(steps int) {
	r.steps, r.room = slices.Grow(r.steps[:0], steps)[:steps], slices.Grow(r.room[:0], steps)[:steps]
	clear(r.room)
	for i := range r.steps {
		r.steps[i] = r.room[i : i : i+1]
	}
	r.bytes = entryBytes + stepBytes*steps
}

func (r *rank) score(value float64) float64 {
	if r.Bottom {
		return -value
	}
	return value
}

// offer enters a series' points, and blanks those that are not among the best so far.
func (r *ranking) offer(key series.Key, first int, values []float64) {
	var added *member
	for i, k := range r.K.column(first) {
		p, score := &r.steps[i], r.score(values[i])
		isFull := float64(len(*p)) >= math.Floor(k)
		if isAbsent(values[i]) || isFull && (len(*p) == 0 || score < (*p)[0].score || !(*p)[0].isWorse(score, key)) {
			values[i] = absent
			continue
		}
		if added == nil {
			added = &member{key: bytes.Clone(key)}
			r.bytes += memberBytes + len(key)
		}
		added.places++
		if !isFull {
			if *p = append(*p, rankedPoint{score, added}); len(*p) > 1 { // heap.Push would allocate
				heap.Fix(p, len(*p)-1)
			}
			r.bytes += rankedPointBytes
			continue
		}
		evicted := (*p)[0].member
		evicted.places--
		if evicted.places == 0 {
			r.bytes -= memberBytes + len(evicted.key)
		}
		(*p)[0] = rankedPoint{score, added}
		heap.Fix(p, 0)
	}
}

// winWork is what listing a win costs, which misses the cache.
const winWork = 8

// winners emits a column for each series that has a place.
func (r *ranking) winners(env *Env, first int, emit func(column) error) error {
	var winners []*member
	for step, p := range r.steps {
		for _, c := range p {
			if c.member.won == nil {
				winners, c.member.won = append(winners, c.member), make([]win, 0, c.member.places)
			}
			c.member.won = append(c.member.won, win{step, c.score})
		}
		if err := env.worked(len(p) * winWork); err != nil {
			return err
		}
	}
	if err := sortWorking(env, winners, 1, func(a, b *member) int { return bytes.Compare(a.key, b.key) }); err != nil {
		return err
	}
	var values []float64
	for _, winner := range winners {
		values = blank(values, len(r.steps))
		for _, w := range winner.won {
			values[w.step] = r.score(w.score)
		}
		if err := emit(column{winner.key, first, values}); err != nil {
			return err
		}
	}
	return nil
}

// best returns the winners of each group, given the groups' members.
func best(env *Env, r *rank, members columns) columns {
	return func(emit func(column) error) error {
		memory := env.hold("the ranking of one group")
		defer memory.release()
		emit = env.counted(emit)
		// A group's first member waits for a second. In a table of assets most have none, and need no ranking.
		var first column
		current, count := &ranking{rank: r}, 0
		add := func(member column) error {
			switch count++; count {
			case 1:
				first = column{append(first.key[:0], member.key...), member.first, append(first.values[:0], member.values...)}
				return nil
			case 2:
				current.reset(len(first.values))
				current.offer(first.key, first.first, first.values)
			}
			current.offer(member.key, member.first, member.values)
			return memory.resize(int64(current.bytes))
		}
		return eachGroup(members, env.counted(add), func(series.Key, int) error {
			isAlone := count == 1
			if count = 0; !isAlone {
				return current.winners(env, first.first, emit)
			}
			for i, k := range r.K.column(first.first) {
				if k < 1 {
					first.values[i] = absent
				}
			}
			if isBlank(first.values) {
				return nil
			}
			return emit(first)
		})
	}
}

// A pruner blanks points that k others of their group have beaten, so that they need not
// travel to the root. It saves only work, so it stops when it has no memory.
type pruner struct {
	rank     *rank
	memory   *holding
	rankings map[string]*ranking // nil once it has stopped
}

func newPruner(env *Env, r *rank) *pruner {
	return &pruner{r, env.hold("the rankings"), make(map[string]*ranking)}
}

// prune takes a column, and the position of its group's block.
func (p *pruner) prune(block []byte, c column) {
	if p.rankings == nil {
		return
	}
	var grown int
	if r := p.rankings[string(block)]; r == nil { // the first member passes, since many groups have no other
		p.rankings[string(block)], grown = &ranking{rank: p.rank}, entryBytes+len(block)
	} else {
		if grown = -r.bytes; r.steps == nil {
			r.reset(len(c.values))
		}
		r.offer(c.key, c.first, c.values)
		grown += r.bytes
	}
	if p.memory.tryResize(p.memory.bytes+int64(grown)) != nil || p.memory.bytes > p.memory.env.TableBytes/2 {
		p.close()
	}
}

func (p *pruner) close() {
	p.rankings = nil
	p.memory.release()
}
