package confirmed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const soundShard, stoppedShard = 0, 1

// twoRoots is a network on which stoppedShard is down. The first root's disk can fail, and the second then stands in.
type twoRoots struct {
	agreeable
	first, second *Keeper
	hasDiskFailed atomic.Bool
}

func (r *twoRoots) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if method == wire.RecordFloors {
		return r.second.answerRecordFloors(ctx, nil, request)
	}
	if to.Shard == stoppedShard {
		return nil, errors.New("the replica is down")
	}
	return r.agreeable.Call(ctx, to, method, request)
}

// withTwoRoots begins after the second root has written to both shards in term 1.
func withTwoRoots(t *testing.T, test func(*testing.T, *twoRoots)) {
	synctest.Test(t, func(t *testing.T) {
		r, cluster := new(twoRoots), topology.Hold(topology.New(topology.Shape{Shards: 2, Tiers: []int{2}}))
		open := func(name string, disk vfs.FS) *Keeper {
			return Open(Config{Name: name, Topology: cluster, Network: r, Log: discard, Files: &Files{FS: disk, Prefix: "/state/" + name}})
		}
		r.second = open("root-1", vfs.NewMem())
		defer r.second.Close()
		r.first = open("root-0", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if r.hasDiskFailed.Load() {
				return errorfs.ErrInjected
			}
			return nil
		})))
		defer r.first.Close()
		must(t, confirm(t, r.second, soundShard, 1))
		must(t, confirm(t, r.second, stoppedShard, 1))
		test(t, r)
	})
}

// confirm records a write that a shard has saved in a term.
func confirm(t *testing.T, k *Keeper, shard int, term uint64) error {
	k.Raise(series.Residue{Remainder: shard, Modulus: 2}, wire.Position{Term: term, Index: 10 * term})
	return k.Record(t.Context())
}

func TestAStoppedShardKeepsNoRootFromStandingInForOthers(t *testing.T) {
	withTwoRoots(t, func(t *testing.T, r *twoRoots) {
		must(t, confirm(t, r.first, stoppedShard, 2))
		r.hasDiskFailed.Store(true)
		must(t, confirm(t, r.first, soundShard, 2))
		if floor := loadFrom(*r.second.cfg.Files).Of(soundShard); floor.Term != 2 {
			t.Errorf("the write is confirmed, and the other root's disk has the floor %+v", floor)
		}
	})
}

func TestAShardThatStopsBeforeItsWriteIsRecordedHoldsUpNoOther(t *testing.T) {
	knownbug.Expect(t, "a write to the sound shard is refused", func(t *testing.T) {
		withTwoRoots(t, func(t *testing.T, r *twoRoots) {
			r.hasDiskFailed.Store(true)
			_ = confirm(t, r.first, stoppedShard, 2) // this one may fail
			if err := confirm(t, r.first, soundShard, 2); err != nil {
				t.Errorf("a write to the sound shard is refused: %v", err)
			}
		})
	})
}
