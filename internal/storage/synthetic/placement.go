package synthetic

import (
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// hand is how many series of each plan a shard gets in one deal.
const hand = 4

// A placement spreads series over shards. The fleet is dealt out hand×shards
// blocks at a time: each plan's series in those blocks are shuffled, and every
// shard takes a hand of them. Shards thus interleave at random, and yet one can
// list its series of a plan without looking at any other series.
//
// The deal is among the cluster's first shards. Those that are split from one divide its series by a hash of their numbers.
type placement struct {
	fleet  *Fleet
	shard  int64
	blocks shuffle        // those of one deal
	part   series.Residue // of that hash
}

// newPlacement takes the cluster's first count of shards, and the residue of a shard's written series.
func newPlacement(fleet *Fleet, first int, r series.Residue) *placement {
	part := series.Residue{Remainder: r.Remainder / first, Modulus: r.Modulus / first}
	return &placement{fleet, int64(r.Remainder % first), newShuffle(hand * int64(first)), part}
}

func (p *placement) isSplitOff(number int64) bool {
	return p.part.Modulus > 1 && !p.part.Holds(scramble(uint64(number)))
}

// dealSize is the number of series in one deal.
func (p *placement) dealSize() int64 { return int64(p.blocks.size) * plans }

func (p *placement) key(deal, plan int64) dice { return p.fleet.shardDice.at(deal*plans + plan) }

// holds reports whether the shard holds a series.
func (p *placement) holds(number int64) bool {
	deal, block := number/p.dealSize(), number%p.dealSize()/plans
	return p.blocks.backward(p.key(deal, p.fleet.planOf(number)), block)/hand == p.shard && !p.isSplitOff(number)
}

// appendDeal appends, in order, the shard's series of one deal that have one of a set of plans.
func (p *placement) appendDeal(numbers []int64, deal int64, planSet uint64) []int64 {
	for ; planSet != 0; planSet &= planSet - 1 {
		plan := int64(bits.TrailingZeros64(planSet))
		key := p.key(deal, plan)
		for card := range int64(hand) {
			block := deal*int64(p.blocks.size) + p.blocks.forward(key, p.shard*hand+card)
			numbers = append(numbers, p.fleet.inPlan(block, plan))
		}
	}
	numbers = slices.DeleteFunc(numbers, p.isSplitOff)
	slices.Sort(numbers)
	return numbers
}

// A share seeks forward through a shard's series of some plans.
type share struct {
	*placement
	planSet uint64
	// patience is how many series of a deal to test singly before listing the
	// deal, which costs as much as testing all that it lists.
	patience int

	deal, end int64 // the current deal, and the first number after it
	tested    int
	listed    bool
	numbers   []int64
	next      int // an index of numbers
}

// seek returns from if the shard holds that series. Otherwise it returns a later
// number, before which it holds none of its plans. Calls must not go backwards.
func (s *share) seek(from int64) int64 {
	if from >= s.end {
		s.deal = from / s.dealSize()
		s.end, s.tested, s.listed = (s.deal+1)*s.dealSize(), 0, false
	}
	if !s.listed {
		s.tested++
		if s.tested <= s.patience {
			if s.holds(from) {
				return from
			}
			return from + 1
		}
		s.numbers, s.next, s.listed = s.appendDeal(s.numbers[:0], s.deal, s.planSet), 0, true
	}
	for ; s.next < len(s.numbers); s.next++ {
		if s.numbers[s.next] >= from {
			return s.numbers[s.next]
		}
	}
	return s.end
}
