package status

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

func TestTheOverrideIsNamedOnlyWhereItWouldHelp(t *testing.T) {
	var (
		recovering = Node{State: CatchingUp, IsBlocked: true}
		paired     = Node{State: Blocked, IsBlocked: true}
		ready      = Node{State: Ready}
		dead       = Node{State: Unreachable}
	)
	for name, tc := range map[string]struct {
		replicas [3]Node
		// absent is what the map waits for.
		absent []string
		want   string
	}{
		"a machine is dead":                    {[3]Node{ready, ready, dead}, nil, ""},
		"it has not returned from a power cut": {[3]Node{recovering, recovering, dead}, nil, "Start storage-0-c, to free 1 shard with"},
		"it was a placer too": {
			[3]Node{recovering, recovering, dead}, []string{"storage-0-c"}, "Start storage-0-c, to free 1 shard and the map with",
		},
		"the map waits for a node that runs":     {[3]Node{recovering, recovering, dead}, []string{"storage-0-b", "storage-0-c"}, ""},
		"two have not returned":                  {[3]Node{recovering, dead, dead}, nil, ""},
		"a learner is about to take its place":   {[3]Node{paired, recovering, dead}, nil, ""},
		"all run, and their disks are the cause": {[3]Node{recovering, recovering, recovering}, nil, ""},
	} {
		c := newFakeCluster(2, 1)
		for seat, node := range tc.replicas {
			name := "storage-0-" + string(rune('a'+seat))
			c.reports[name], c.dead[name] = Report{Node: node}, node.State == Unreachable
		}
		if tc.absent != nil {
			c.view.Lack = &register.QuorumError{Absent: tc.absent}
		}
		if got := c.services["root-0"].Gather(t.Context()).Remedy; !strings.HasPrefix(got, tc.want) || (got == "") != (tc.want == "") {
			t.Errorf("%s: the remedy is %q", name, got)
		}
	}
}
