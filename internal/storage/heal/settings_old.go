package heal

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An oldReport is the part of a status that shows the retention of release cbf88cf3, which has no settingsCall.
type oldReport struct {
	Node struct {
		State string
		Disk  *struct {
			Cutoff *time.Time `json:"retention_cutoff"`
		}
	}
}

// askOld returns own with the retention that such a replica's cutoff shows, or nil.
func (s Spreader) askOld(ctx context.Context, replica *topology.Node, own settings) *settings {
	reports, err := wire.CallJSON[[]oldReport](ctx, s.Placers.Network, replica, "status", struct{}{})
	if err != nil || len(reports) != 1 {
		return nil
	}
	return reports[0].amend(own, time.Now())
}

func (r oldReport) amend(own settings, now time.Time) *settings {
	const day = 24 * time.Hour
	switch disk := r.Node.Disk; {
	case disk == nil || r.Node.State == "catching up": // its store may be empty or old
		return nil
	case disk.Cutoff == nil:
		own.Retention = 0
	case now.Add(-own.Retention).Truncate(day).After(*disk.Cutoff):
		own.Retention = now.Truncate(day).Sub(*disk.Cutoff)
	}
	return &own
}
