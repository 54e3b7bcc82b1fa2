package treesim

import (
	"fmt"
	"slices"
	"strings"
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
