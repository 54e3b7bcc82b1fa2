package heal

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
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

// askOld returns own with such a replica's retention, or nil. It tells only its peers which cutoff it finds due.
// Until the node is one, the shard's cutoff serves as a guess. That may be left from a retention which has ended.
func (s Spreader) askOld(ctx context.Context, replica *topology.Node, own settings) *peerSettings {
	if votes := s.votes(ctx); votes != nil && replica.Shard == s.Self.Shard && votes.Due[replica.Replica] != nil {
		due := *votes.Due[replica.Replica]
		return &peerSettings{settings: own.keepingFrom(due, time.Now()), IsOutvoted: due < votes.Agreed}
	}
	reports, err := wire.CallJSON[[]oldReport](ctx, s.Placers.Network, replica, "status", struct{}{})
	if err != nil || len(reports) != 1 {
		return nil
	}
	if guess := reports[0].amend(own, time.Now()); guess != nil {
		return &peerSettings{settings: *guess, isGuess: true}
	}
	return nil
}

func (r oldReport) amend(own settings, now time.Time) *settings {
	switch disk := r.Node.Disk; {
	case disk == nil || r.Node.State == "catching up": // its store may be empty or old
		return nil
	case disk.Cutoff == nil:
		return new(own.keepingFrom(series.MinTime, now))
	default:
		return new(own.keepingFrom(disk.Cutoff.UnixMilli(), now))
	}
}

// keepingFrom lengthens the retention if that would pass a cutoff.
func (s settings) keepingFrom(cutoff int64, now time.Time) settings {
	if cutoff == series.MinTime {
		s.Retention = 0
	} else if retention.Due(now, s.Retention) > cutoff {
		s.Retention = now.Truncate(24 * time.Hour).Sub(time.UnixMilli(cutoff))
	}
	return s
}
