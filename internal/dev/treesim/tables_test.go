package treesim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// smallLeaves are two of 64 MiB, and a sum whose groups take a fifth of each.
func smallLeaves() (setup, stream.Query) {
	s := plain(3000, 2, 2, 2)
	s.children = 64 // which is the memory that the topology gives each node, in MiB
	s.ledgers = map[string]int64{"leaf-0": flow.Capacity(64 << 20), "leaf-1": flow.Capacity(64 << 20)}
	s.work = func(string) time.Duration { return 100 * time.Microsecond }
	return s, promQL("sum by (n) (m)")
}

// view asks a root until it has the answer, as a dashboard does.
func (c *cluster) view(root string, viewer int, req stream.Query) {
	for {
		ledger := c.process(root).ledger
		ctx := ledger.Arrive(c.t.Context(), fmt.Sprint(viewer))
		ledger.Identify(ctx)
		err := c.drain(ctx, root, req)
		if !fault.Is(err, fault.MemoryBudget) || fault.From(err).NeverFits() {
			if err != nil {
				c.t.Error(err)
			}
			return
		}
		time.Sleep(time.Second)
	}
}

func (c *cluster) drain(ctx context.Context, root string, req stream.Query) error {
	result, err := c.process(root).engine.Open(ctx, req, query.Client{IsImpatient: true})
	if err != nil {
		return err
	}
	defer result.Close()
	for {
		frame, err := result.Next(ctx)
		if err != nil {
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}
		result.Done(frame)
	}
}

func (c *cluster) samplesRead() (n int64) {
	for shard := range c.topology.Shards {
		for _, replica := range c.topology.Replicas(shard) {
			n += c.process(replica.Name).storage.Samples()
		}
	}
	return n
}

func TestACrowdOfSumsDoesNotMultiplyTheWork(t *testing.T) {
	long.Only(t)
	requireLittleMoreWork(t, 1)
}

// With two roots the leaves refuse some queries, which are then tried again as small ones.
func TestACrowdOfSumsThroughTwoRootsDoesNotMultiplyTheWork(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "the crowd has multiplied the work", func(t *testing.T) { requireLittleMoreWork(t, 2) })
}

func requireLittleMoreWork(t *testing.T, roots int) {
	const viewers, mostReads = 24, 1.5 // without turns, each query reads its shards 19 times
	s, req := smallLeaves()
	scenario(t, fmt.Sprint(roots, " roots"), s, func(t *testing.T, c *cluster) {
		c.view("root-0", -1, req)
		alone := c.samplesRead()
		var crowd sync.WaitGroup
		for viewer := range viewers {
			crowd.Go(func() { c.view(fmt.Sprint("root-", viewer%roots), viewer, req) })
		}
		crowd.Wait()
		each := (c.samplesRead() - alone) / viewers
		t.Logf("a query reads %d samples alone, and %d in the crowd", alone, each)
		if float64(each) > mostReads*float64(alone) {
			t.Error("the crowd has multiplied the work")
		}
	})
}
