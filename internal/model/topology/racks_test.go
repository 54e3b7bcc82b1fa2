package topology

import (
	"fmt"
	"net"
	"strconv"
	"testing"
)

func TestFollowingTheAdviceLeavesAReplicaInEachRack(t *testing.T) {
	for machines := 3; machines <= 11; machines++ {
		fleet := New(Shape{Shards: 30, Tiers: []int{4, 2, 1}})
		for i, n := range fleet.Nodes {
			n.Address = fmt.Sprintf("%d:%d", i%machines, 9400+i)
		}
		moves := 0
		for shard := range fleet.Shards {
			racks := map[int]bool{}
			for _, n := range fleet.Replicas(shard) {
				if better := fleet.MoveOf(n); len(better) > 0 {
					n.Address = net.JoinHostPort(better[shard%len(better)], "9000")
					moves++
				}
				machine, _ := strconv.Atoi(n.Host())
				racks[machine%Racks] = true
			}
			if len(racks) != Racks {
				t.Errorf("of %d machines, shard %d is left in %d racks", machines, shard, len(racks))
			}
		}
		if (moves == 0) != (machines%Racks == 0) {
			t.Errorf("%d machines get %d moves", machines, moves)
		}
	}
}

func TestAMoveToAnAddedMachineHidesNoOther(t *testing.T) {
	fleet := New(Shape{Shards: 30, Tiers: []int{1}})
	for i, n := range fleet.Nodes {
		n.Address = fmt.Sprintf("%d:%d", i%4, 9400+i)
	}
	before := fleet.Moves()
	fleet.Node(before[0].Node).Address = "added:9400"
	if after := fleet.Moves(); len(after) != len(before)-1 {
		t.Errorf("of %d moves, %d are left", len(before), len(after))
	}
	if fleet.NoRacks = true; len(fleet.Moves()) > 0 {
		t.Error("a fleet without racks has moves")
	}
}
