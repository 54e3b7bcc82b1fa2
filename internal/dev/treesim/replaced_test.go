package treesim

import (
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// The leaf still has the address of a process that was replaced. The successor has saved what only one peer has.
func TestAReplacedProcessIsNotBelieved(t *testing.T) {
	for replaced := range 3 {
		s := plain(20, 1, 1)
		lacking, holder := (replaced+1)%3, (replaced+2)%3
		for _, replica := range []int{replaced, lacking} {
			s.data.replicas[0][replica] = s.data.replicas[0][replica][:10]
		}
		s.data.replicas[0][holder], s.data.caughtUp[lacking] = s.data.saved, func() []stored { return s.data.saved }
		s.data.applied = func(replica int) uint64 { return uint64(len(s.data.replicas[0][replica])) }
		s.data.joined = [3][3]uint64{{1, 1, 1}, {1, 1, 1}, {1, 1, 1}}
		s.data.joined[lacking][replaced], s.data.joined[holder][replaced] = 2, 2
		scenario(t, fmt.Sprint(replaced), s, func(t *testing.T, c *cluster) {
			for range 20 { // for every choice of replicas
				got, err := c.read(t.Context(), everything(), nil)
				if err != nil {
					t.Fatal(err)
				}
				if err := got.check(c.data.expect(everything()), true); err != nil {
					t.Fatal("wrong answer:", err)
				}
			}
			c.kill(c.topology.Replicas(0)[holder].Name)
			if _, err := c.read(t.Context(), everything(), nil); !fault.Is(err, fault.ShardUnavailable) {
				t.Errorf("without the peer that has everything, the query gives %v", err)
			}
		})
	}
}
