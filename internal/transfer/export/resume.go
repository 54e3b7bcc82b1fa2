package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// abandonedAfter is the age of a checkpoint that belongs to an earlier job, such as last
// night's. Going on from it would leave out what was written to its series since then.
const abandonedAfter = 12 * time.Hour

// resume returns the checkpoint that the job can go on from, or nil if it must start again.
// It fails, and keeps the checkpoint, if that seems to be somebody else's work.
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
		return s.startAgain(err.Error())
	}

	wanted, trailer := s.job.spec(), saved.trailer()
	published := saved.Sealed && !exists(s.path(dataName))
	switch {
	case published || trailer.Samples == 0:
		return nil, nil
	case time.Since(info.ModTime()) > abandonedAfter:
		return s.startAgain(fmt.Sprintf("%s was left at %s", s.dir, info.ModTime().Format(time.RFC3339)))
	case saved.Spec.withoutTimes().String() != wanted.withoutTimes().String():
		return nil, fault.New(fault.BadRequest,
			"%s belongs to another query: %.1000v; repeat that one, or leave out --resume to start again",
			s.dir, saved.Spec)
	case saved.Spec.String() != wanted.String():
		return s.startAgain(s.dir + " is an unfinished export of another range of time")
	case trailer.Partial() && !s.job.Query.AllowPartial:
		return nil, fault.New(fault.BadRequest,
			"%s lacks shard %d; add --allow-partial, or leave out --resume to start again",
			s.dir, trailer.Missing[0].Shard)
	}
	if err := s.checkStored(saved); err != nil {
		return s.startAgain(err.Error())
	}
	s.job.Notify(fmt.Sprintf("going on after %d series of the unfinished export in %s", trailer.Series, s.dir))
	return saved, nil
}

func (s *staging) startAgain(reason string) (*checkpoint, error) {
	s.job.Notify(reason + "; starting again")
	return nil, nil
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
		if err := part.CheckContent(s.path(dataName)); err != nil {
			return err
		}
	}
	return nil
}
