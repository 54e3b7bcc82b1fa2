package cli

import (
	"io"
	"testing"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/link/wire"
)

func TestARebuiltMapDoesNotHideAFailedOverride(t *testing.T) {
	rebuilt := admin.Overridden{Node: "map", OverrideReply: wire.OverrideReply{Taken: true}}
	for _, failed := range []bool{false, true} {
		if err := reportOverride(io.Discard, []admin.Overridden{rebuilt, {Node: "storage-0-a", Failed: failed}}); (err != nil) != failed {
			t.Errorf("with Failed %v, the command ends with %v", failed, err)
		}
	}
}
