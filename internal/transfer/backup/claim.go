package backup

import (
	"context"
	"crypto/rand"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A catalogClaim is a run's right to change the head. There is no lease: the newest run
// always takes it, since it cannot tell a dead owner from a slow one.
type catalogClaim struct {
	on  *repository.Repository
	run int
	id  string
}

// newClaim takes the next number, unless admit objects to the head.
func newClaim(ctx context.Context, on *repository.Repository, admit func(*catalog.Head) error) (*catalogClaim, error) {
	id := rand.Text()
	head, err := on.UpdateAsStored(ctx, func(head *catalog.Head) error {
		if head.Run == 0 {
			if err := checkUnused(ctx, on); err != nil {
				return err
			}
		}
		if head.RunID != id {
			if err := on.CatchUp(ctx, head); err != nil {
				return err
			}
			if err := on.RecallHolds(ctx, head); err != nil {
				return err
			}
			head.Run, head.RunID = head.Run+1, id
		}
		return admit(head)
	})
	if err != nil {
		return nil, err
	}
	return &catalogClaim{on, head.Run, id}, on.CheckConditions(ctx, head)
}

// checkUnused refuses a place that has files but no head. If the head was lost, --keep would remove all those files.
func checkUnused(ctx context.Context, place *repository.Repository) error {
	names, err := place.Folder.List(ctx, "")
	if slices.Contains(names, catalog.HeadName) { // another run has just written it, so this one's write will be refused
		return err
	}
	for _, name := range names {
		if !files.IsIncidental(name) {
			return fault.New(fault.BadRequest, "%v holds %q, but no %s; choose a new or an empty place", place, name, catalog.HeadName)
		}
	}
	return err
}

// update changes the head if the run still has the claim. change may be called twice.
func (c *catalogClaim) update(ctx context.Context, change func(*catalog.Head)) (catalog.Head, error) {
	return c.tryUpdate(ctx, func(head *catalog.Head) error { change(head); return nil })
}

// updateHolds is update for a change of holders or gaps. One record of them all then takes the place of the earlier ones.
func (c *catalogClaim) updateHolds(ctx context.Context, change func(*catalog.Head)) (catalog.Head, error) {
	var earlier []string
	head, err := c.tryUpdate(ctx, func(head *catalog.Head) error {
		if err := c.on.RecallHolds(ctx, head); err != nil {
			return err
		}
		earlier = head.HoldRecords
		change(head)
		return c.on.RecordHolds(ctx, head, catalog.HoldRecord{Holders: head.Holders, Gaps: head.Gaps})
	})
	if err != nil {
		return catalog.Head{}, err
	}
	_ = forEach(ctx, earlier, requestsAtOnce, c.on.Folder.Remove) // the head names them, so they can wait for the next run
	return head, nil
}

func (c *catalogClaim) tryUpdate(ctx context.Context, change func(*catalog.Head) error) (catalog.Head, error) {
	return c.on.UpdateAsStored(ctx, func(head *catalog.Head) error {
		if head.RunID != c.id {
			return fault.New(fault.Cancelled, "a newer backup has begun in %v, and this one gives way", c.on)
		}
		return change(head)
	})
}
