package refill

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// restartTime is enough for a killed process to start again, and bootTime for a machine.
	restartTime, bootTime = 6 * time.Second, 10 * time.Minute
	// usualRate stands in for that of a copy from before a restart, in bytes a second. It is a gigabit link's.
	usualRate = 100 << 20
)

// A partialCopy is what a refill has fetched so far. It outlasts a failed call, and a restart of either side.
//
// It is of use only with its source, since each peer's files are different. So when the source fails, the replica
// waits for it, for as long as copying as much again would take. That costs at most twice what knowing
// the future would. journal/waiting-for-a-refills-source.md has the alternatives.
type partialCopy struct {
	*store.Copy
	source int
	dir    string
	// bytes is what the folder holds. That last changed at grew.
	bytes int64
	grew  time.Time
	rate  rate
}

// A rate is so many bytes in so much time.
type rate struct {
	bytes int64
	took  time.Duration
}

func (r rate) timeFor(bytes int64) time.Duration {
	if r.bytes == 0 {
		r = rate{usualRate, time.Second}
	}
	return time.Duration(float64(r.took) * float64(bytes) / float64(r.bytes))
}

// newPartialCopy returns the copy from a source, which has its own folder.
func newPartialCopy(target *datadir.Store, source int) *partialCopy {
	dir := target.Dir.FS.PathJoin(target.Dir.Path(datadir.RefillDir), strconv.Itoa(source))
	c := store.NewCopy(target.Dir.FS, dir, target.Identity)
	return &partialCopy{Copy: c, source: source, dir: dir, bytes: c.Bytes(), grew: time.Now()}
}

// findPartialCopy returns the unfinished copy that an earlier Refiller has left, or nil.
func findPartialCopy(target *datadir.Store) *partialCopy {
	for source := range raft.Size {
		if c := newPartialCopy(target, source); c.bytes > 0 {
			return c
		}
	}
	return nil
}

// fill fetches the rest of a snapshot, and measures how fast that goes.
func (c *partialCopy) fill(from *download) error {
	err := c.Fill(from.from, from.request.Sound)
	if bytes := c.Bytes(); bytes != c.bytes {
		c.bytes, c.grew = bytes, time.Now()
		c.rate = rate{c.rate.bytes + from.rate.bytes, c.rate.took + from.rate.took}
	}
	return err
}

// patience returns how much longer to wait for the source. For a copy that is worth it, that covers a restart.
func (c *partialCopy) patience() time.Duration {
	if c == nil {
		return 0
	}
	atWorst := rate{peer.SlowestLink, time.Second}.timeFor(c.bytes)
	return min(max(c.rate.timeFor(c.bytes), restartTime), atWorst, bootTime) - time.Since(c.grew)
}

// explainWait returns err, which is why the source does not go on, with what the replica does about it.
func (c *partialCopy) explainWait(err error) error {
	return fmt.Errorf("waits up to %v before it gives up the %s copied so far, and asks the other peer; %w",
		c.patience().Round(time.Second), humanize.IBytes(uint64(c.bytes)), err)
}

// order returns the peers to try, given those that can be: the source first, and no other while it is waited for.
func (c *partialCopy) order(peers []int) []int {
	switch {
	case c.patience() > 0:
		return []int{c.source}
	case c != nil && c.bytes > 0 && slices.Contains(peers, c.source):
		return append([]int{c.source}, slices.DeleteFunc(peers, func(slot int) bool { return slot == c.source })...)
	default:
		return peers
	}
}
