package placer

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Stopped names nodes, or their machines, of which an operator says that they do not run.
// A node that is only cut off cannot hear that it was given up, and silence does not tell the two apart.
type Stopped []string

// IsSilence reports whether a call's failure leaves open that its node runs.
func IsSilence(err error) bool { return err != nil && fault.ReasonOf(err) != fault.NotRunning }

// Require returns a SilentError unless all of some nodes are named.
func (s Stopped) Require(t *topology.Topology, silent []string) error {
	unnamed := slices.DeleteFunc(slices.Sorted(slices.Values(silent)), func(name string) bool {
		n := t.Node(name)
		return slices.Contains(s, name) || n != nil && slices.Contains(s, n.Host())
	})
	if len(unnamed) > 0 {
		return &SilentError{unnamed}
	}
	return nil
}

// A SilentError refuses to give up nodes that could go on by themselves, if they are only cut off.
type SilentError struct{ Nodes []string }

func (e *SilentError) Error() string {
	return fmt.Sprintf("a node that does not answer may only be cut off, and go on serving; "+
		"make sure that these are stopped, and add --stopped %s", strings.Join(e.Nodes, ","))
}
