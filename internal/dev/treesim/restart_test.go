package treesim

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// The reader is so slow that it meets the end of a stream long after that has ended.
func TestAMissingShardCostsNoOtherItsRollingRestart(t *testing.T) {
	long.Only(t)
	for turn := range 6 {
		scenario(t, fmt.Sprint(turn), plain(3000, 2, 1), func(t *testing.T, c *cluster) {
			killTwo(c, 0)
			replica := func(i int) string { return fmt.Sprintf("storage-1-%c", 'a'+(turn+i)%3) }
			req := everything()
			req.AllowPartial, req.ShardWait = true, 100*time.Millisecond
			got := c.mustRead(req, func(frames int) {
				if frames != 10 {
					return
				}
				time.Sleep(50 * time.Millisecond)
				for i := range 2 {
					restart := drain(c, replica(i))
					time.Sleep(time.Duration(turn/3) * 50 * time.Millisecond) // its streams end with an error, or else with their link
					restart()
				}
				c.kill(replica(2))
				for range 3 { // so the server learns that the third is down
					_, _ = c.read(t.Context(), req, nil)
				}
				time.Sleep(2 * req.ShardWait)
			})
			if _, missed := got.gaps[1]; missed {
				t.Errorf("gaps are %v", got.gaps)
			}
		})
	}
}
