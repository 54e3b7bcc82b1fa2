package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/table"
)

// abandonedAfter is the age of a checkpoint that belongs to an earlier job, such as last
// night's. Where its series cannot be compared with the cluster's, they would lack too much.
const abandonedAfter = 12 * time.Hour

// resumes reports whether the job goes on from saved, which may be nil, and tells the user.
// It last grew in where at the given time. checkStored says what has changed of that since, or why it cannot tell.
func (j Job) resumes(saved *checkpoint, left time.Time, where string, checkStored func() (changed, err error)) (bool, error) {
	if !j.wants(saved) {
		return false, nil
	}
	reason, err := j.obstacle(saved, left, where)
	if err != nil {
		return false, err
	}
	if reason == "" {
		if changed, err := checkStored(); err != nil {
			return false, err
		} else if changed != nil {
			reason = changed.Error()
		}
	}
	if reason != "" {
		j.Notify(reason + "; starting again")
		return false, nil
	}
	j.Notify(fmt.Sprintf("going on after %d series of the unfinished export in %s", saved.trailer().Series, where))
	return true, nil
}

func (j Job) wants(saved *checkpoint) bool {
	return j.Resume && saved != nil && saved.trailer().Samples > 0
}

// obstacle returns why a job that wants to go on from saved must start again, if it must.
// It fails if saved seems to be somebody else's work, which is then kept.
func (j Job) obstacle(saved *checkpoint, left time.Time, where string) (reason string, _ error) {
	switch wanted := j.spec(); {
	case !j.wants(saved):
	case time.Since(left) > abandonedAfter:
		return fmt.Sprintf("%s was left at %s", where, left.Format(time.RFC3339)), nil
	case saved.Spec.withoutTimes().String() != wanted.withoutTimes().String():
		return "", fault.New(fault.BadRequest,
			"%s belongs to another query: %.1000v; repeat that one, or leave out --resume to start again",
			where, saved.Spec)
	case saved.Spec.Query.ZoneRules != wanted.Query.ZoneRules:
		return where + " may follow other rules of the time zone than this machine's tzdata has", nil
	case saved.Spec.String() != wanted.String():
		return where + " is an unfinished export of another range of time", nil
	case !saved.Planned.Equal(j.Planned):
		return where + " is an unfinished part of another plan", nil
	case saved.Began.UnixMilli() <= j.Query.End && j.Query.End < time.Now().UnixMilli():
		// As --day today is to the next morning's --day yesterday.
		return where + " began before its range of time had ended", nil
	case len(saved.trailer().Unconfirmed) > 0 && !j.Query.AllowUnconfirmed:
		return fmt.Sprintf("%s has unconfirmed samples of shard %d", where, saved.trailer().Unconfirmed[0]), nil
	case saved.trailer().Partial() && !j.Query.AllowPartial:
		return "", fault.New(fault.BadRequest,
			"%s lacks shard %d; add --allow-partial, or leave out --resume to start again",
			where, saved.trailer().Missing[0].Shard)
	}
	return "", nil
}

// resume returns the checkpoint that the job can go on from, or nil if it must start again.
func (s *staging) resume() (*checkpoint, error) {
	info, err := os.Stat(s.path(checkpointName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	saved := new(checkpoint)
	if err := saved.load(s.path(checkpointName)); err != nil {
		s.job.Notify(err.Error() + "; starting again")
		return nil, nil
	}
	checkStored := func() (changed, _ error) {
		if saved.Sealed {
			if err := s.scatter(saved); err != nil {
				return nil, err
			}
		}
		return s.checkStored(saved), nil
	}
	if ok, err := s.job.resumes(saved, info.ModTime(), s.dir, checkStored); !ok {
		return nil, err
	}
	return saved, nil
}

// checkStored reads all that c counts on, and fails if any of it has changed.
func (s *staging) checkStored(c *checkpoint) error {
	for i, lane := range c.Lanes {
		if lane.Stored.Bytes == 0 {
			continue
		}
		if err := copyStored(io.Discard, s.lanePath(i), lane.Stored); err != nil {
			return err
		}
	}
	for _, part := range c.parts() {
		if err := part.CheckContent(table.Disk{}, s.path(dataName)); err != nil {
			return err
		}
	}
	return nil
}
