package replica

import "time"

// The log is read again a batch at a time, one every greetEvery. An idle replica wakes that often anyway.
// After a pass the scrub rests logRestPerBatch for each batch, up to maxLogRest.
const logRestPerBatch, maxLogRest = time.Minute, time.Hour

// logScrub is the state of the search for damage in the log. Trimming removes what it finds.
type logScrub struct {
	// checked is the last index that this pass has read, in so many batches.
	checked   uint64
	batches   int
	notBefore time.Time
}

// scrubLog reads the next committed entries, if it is time.
func (s *session) scrubLog() {
	l := &s.logScrub
	if s.now.Before(l.notBefore) {
		return
	}
	l.checked, l.notBefore = max(l.checked, s.node.Base()), s.now.Add(greetEvery)
	if damaged := s.trimming.damaged; damaged > s.node.Base() {
		if len(s.read(damaged, damaged)) > 0 { // it was a read error that has passed
			s.trimming.damaged = 0
		}
		return
	}
	commit := s.node.Status().Commit.Index
	if l.checked >= commit {
		*l = logScrub{notBefore: s.now.Add(min(time.Duration(l.batches)*logRestPerBatch, maxLogRest))}
		return
	}
	l.checked += uint64(len(s.read(l.checked+1, commit)))
	l.batches++
}
