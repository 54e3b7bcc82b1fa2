package refill

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const gigabit = 125_000_000 // bytes a second

// A path serves a snapshot through a link with one queue.
type path struct {
	peer.Set
	// A call takes up to jitter longer than roundTrip.
	roundTrip, jitter time.Duration
	// These are in bytes a second. The receiver's disk takes no time if it has no rate.
	linkRate, diskRate, scanRate int
	mostBytes                    int
	isUrgent                     bool

	snapshot []byte
	yielder  yielder
	mu       sync.Mutex
	freeAt   time.Time
	noted    time.Time
	queues   []time.Duration
}

func (p *path) Call(ctx context.Context, _ int, _ string, encoded []byte) ([]byte, error) {
	var req request
	if err := json.Unmarshal(encoded, &req); err != nil {
		return nil, err
	}
	data := p.snapshot[req.Offset:][:req.Bytes]
	if p.mostBytes > 0 {
		data = data[:min(len(data), p.mostBytes)]
	}
	if !req.Urgent {
		time.Sleep(p.yielder.restBefore(time.Now(), len(data)))
	}
	p.mu.Lock()
	p.yielder.scanned.Add(int64(time.Since(p.noted).Seconds() * float64(p.scanRate)))
	queue := max(0, time.Until(p.freeAt)) + time.Duration(len(data))*time.Second/time.Duration(p.linkRate)
	p.freeAt, p.noted, p.queues = time.Now().Add(queue), time.Now(), append(p.queues, queue)
	p.mu.Unlock()
	timing.Sleep(ctx, queue+p.roundTrip+time.Duration(series.Mix(uint64(req.Offset))%uint64(p.jitter+1)))
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(p.snapshot))), data...), ctx.Err()
}

func (p *path) download(t *testing.T) *download {
	const batchBytes = 2 << 20
	return &download{
		ctx: t.Context(), peers: p, isUrgent: func() bool { return p.isUrgent }, onFetch: func(int, Progress) {},
		request: request{Bytes: batchBytes}, window: newWindow(batchBytes),
	}
}

// copy returns the share of the link that a copy takes, and the 99th percentile of the link's queue.
func (p *path) copy(t *testing.T) (share float64, queue time.Duration) {
	d := p.download(t)
	defer d.stop()
	began, stretch := time.Now(), make([]byte, disk.DirtyBytes)
	p.noted = began
	for want := range slices.Chunk(p.snapshot, len(stretch)) {
		if _, err := io.ReadFull(d, stretch); err != nil || !bytes.Equal(stretch, want) {
			t.Fatalf("the copy differs before byte %d: %v", d.request.Offset, err)
		}
		if p.diskRate > 0 {
			time.Sleep(disk.DirtyBytes * time.Second / time.Duration(p.diskRate))
		}
	}
	slices.Sort(p.queues)
	return float64(len(p.snapshot)) / time.Since(began).Seconds() / float64(p.linkRate), p.queues[len(p.queues)*99/100]
}

func TestACopyFillsItsPathButNoQueue(t *testing.T) {
	snapshot := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(snapshot)
	const near, ms = 200 * time.Microsecond, time.Millisecond
	for name, c := range map[string]struct {
		path        *path
		least, most float64
		queue       time.Duration
	}{
		"alone":                      {&path{roundTrip: near, linkRate: gigabit}, .95, 1, 4 * ms},
		"a disk as slow as the link": {&path{roundTrip: near, linkRate: gigabit, diskRate: gigabit}, .85, 1, 4 * ms},
		"a fast link":                {&path{roundTrip: near, linkRate: 10 * gigabit}, .9, 1, 4 * ms},
		"another zone":               {&path{roundTrip: 4 * ms, linkRate: gigabit}, .9, 1, 8 * ms},
		"jitter":                     {&path{roundTrip: ms, jitter: 8 * ms, linkRate: gigabit / 2}, .85, 1, 12 * ms},
		"a source with less memory":  {&path{roundTrip: near, linkRate: gigabit, mostBytes: 40_000}, .9, 1, 4 * ms},
		"beside a slow reader":       {&path{roundTrip: near, linkRate: gigabit, scanRate: 1 << 20}, .9, 1, 4 * ms},
		"beside a night":             {&path{roundTrip: near, linkRate: gigabit, scanRate: gigabit / 3}, .04, .1, 4 * ms},
		"a shard waits":              {&path{roundTrip: near, linkRate: gigabit, scanRate: gigabit, isUrgent: true}, .95, 1, 20 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c.path.snapshot = snapshot
				share, queue := c.path.copy(t)
				if t.Logf("%.2f of the link, and a queue of %v", share, queue); share < c.least || share > c.most || queue > c.queue {
					t.Fail()
				}
			})
		})
	}
}

// The disk is a cloud volume's: a write takes no time, unless it exceeds the rate, or comes behind one that does.
func TestACopyLeavesRoomOnADiskThatIsItsLimit(t *testing.T) {
	const diskRate, burst = 2 << 20, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		p := &path{roundTrip: time.Millisecond, linkRate: gigabit, snapshot: make([]byte, 32<<20)}
		d := p.download(t)
		defer d.stop()
		var heldBack time.Duration
		began, paidAt, buffer := time.Now(), time.Now(), make([]byte, 64<<10)
		for n, err := d.Read(buffer); err == nil; n, err = d.Read(buffer) {
			owed := max(0, time.Until(paidAt)) + time.Duration(n)*time.Second/diskRate
			paidAt, heldBack = time.Now().Add(owed), heldBack+max(0, owed-burst)
			time.Sleep(owed - burst)
		}
		if share := float64(d.request.Offset) / time.Since(began).Seconds() / diskRate; share < .85 || heldBack > 2*paceSpan {
			t.Errorf("the copy has %.2f of the disk, which holds writes back for %v", share, heldBack)
		}
	})
}

func TestACopyWhoseDiskHasStalledRestsTooBrieflyToLoseItsSnapshot(t *testing.T) {
	const stall = 10 * time.Second
	var p pacer
	now := time.Now()
	p.restAfter(now, leastPartBytes, 0)
	p.restAfter(now.Add(stall), leastPartBytes, stall)
	if rest := p.restAfter(now.Add(stall), 256<<10, 0); rest <= 0 || rest > snapshotTimeout/10 {
		t.Errorf("it rests for %v", rest)
	}
}
