package promql

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"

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
	places int // the number of steps at which it is among the best
}

const (
	rankedPointBytes = 48 // with room for its slice to grow, and for the list of winners
	memberBytes      = 48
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

func newRanking(r *rank, steps int) *ranking {
	return &ranking{rank: r, steps: make([]pointHeap, steps), bytes: entryBytes + 24*steps}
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
			heap.Push(p, rankedPoint{score, added})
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

// winners emits a column for each series that has a place.
func (r *ranking) winners(env *Env, first int, emit func(column) error) error {
	type place struct {
		rankedPoint
		step int
	}
	count := 0
	for _, p := range r.steps {
		count += len(p)
	}
	places := make([]place, 0, count)
	for step, p := range r.steps {
		for _, c := range p {
			places = append(places, place{c, step})
		}
	}
	byKey := func(a, b place) int { return bytes.Compare(a.member.key, b.member.key) }
	if err := sortWorking(env, places, 1, byKey); err != nil {
		return err
	}
	var values []float64
	for len(places) > 0 {
		winner := places[0].member
		values = blank(values, len(r.steps))
		for ; len(places) > 0 && places[0].member == winner; places = places[1:] {
			values[places[0].step] = r.score(places[0].score)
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
		var current *ranking
		add := func(member column) error {
			if current == nil {
				current = newRanking(r, len(member.values))
			}
			current.offer(member.key, member.first, member.values)
			return memory.resize(int64(current.bytes))
		}
		return eachGroup(members, env.counted(add), func(_ series.Key, first int) error {
			ended := current
			current = nil
			return ended.winners(env, first, env.counted(emit))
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
	r, before := p.rankings[string(block)], -len(block)
	if r == nil {
		r = newRanking(p.rank, len(c.values))
		p.rankings[string(block)] = r
	} else {
		before = r.bytes
	}
	r.offer(c.key, c.first, c.values)
	if p.memory.tryResize(p.memory.bytes+int64(r.bytes-before)) != nil || p.memory.bytes > p.memory.env.TableBytes/2 {
		p.close()
	}
}

func (p *pruner) close() {
	p.rankings = nil
	p.memory.release()
}
