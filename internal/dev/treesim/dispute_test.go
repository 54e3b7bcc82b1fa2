package treesim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// As after bad memory, one replica holds other values in sound files.
func TestAValueThatOnlyOneReplicaHoldsIsNeverExported(t *testing.T) {
	for odd := range 3 {
		s := plain(20, 1, 1)
		for _, i := range []int{0, 7, 8, 19} {
			held := &s.data.replicas[0][odd][i]
			held.Values = slices.Clone(held.Values)
			held.Values[i] = 999
		}
		scenario(t, fmt.Sprint(odd), s, func(t *testing.T, c *cluster) {
			for range 20 { // for every choice of replicas
				c.mustRead(everything(), nil)
			}
			c.kill(c.topology.Replicas(0)[(odd+1)%3].Name)
			if _, err := c.read(t.Context(), everything(), nil); err == nil || !strings.Contains(err.Error(), "different values") {
				t.Errorf("with one replica against another, the query gives %v", err)
			}
		})
	}
}

// disputed returns a shard whose replicas have these values for the first sample of some series, and the right ones elsewhere.
func disputed(values map[int][3]float64) setup {
	s := plain(20, 1, 1)
	for i, byReplica := range values {
		for replica, v := range byReplica {
			held := &s.data.replicas[0][replica][i]
			held.Values = slices.Clone(held.Values)
			held.Values[0] = v
		}
	}
	return s
}

func (r *reading) hasOddValue() bool {
	return slices.ContainsFunc(r.points, func(p point) bool { return p.bits == math.Float64bits(999) })
}

func TestAReplacementExcusesNoLaterDifference(t *testing.T) {
	s := disputed(map[int][3]float64{7: {999, 230, 230}, 8: {230, 999, 230}, 9: {230, 230, 999}})
	s.data.edits, s.data.replaced = new(atomic.Uint64), new(1)
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		if got, err := c.read(t.Context(), everything(), nil); err != nil || got.hasOddValue() {
			t.Errorf("the odd value is exported: %t; the error is %v", got.hasOddValue(), err)
		}
	})
}

func TestEditsLetNoOddValuePassWhileAReplicaIsDown(t *testing.T) {
	s := disputed(map[int][3]float64{7: {999, 230, 230}, 8: {230, 999, 230}})
	s.data.edits = new(atomic.Uint64)
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		c.kill(c.topology.Replicas(0)[2].Name)
		if got, err := c.read(t.Context(), everything(), nil); got.hasOddValue() || !strings.Contains(fmt.Sprint(err), "different values") {
			t.Errorf("the odd value is exported: %t; the error is %v", got.hasOddValue(), err)
		}
	})
}

func TestAQueryEndsBesideEndlessReplacementsWhileAReplicaIsDown(t *testing.T) {
	s := plain(20, 1, 1)
	s.data.edits, s.data.replaced = new(atomic.Uint64), new(1)
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		c.kill(c.topology.Replicas(0)[2].Name)
		if _, err := c.read(t.Context(), everything(), nil); err != nil {
			t.Error(err)
		}
	})
}
