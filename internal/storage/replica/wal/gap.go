package wal

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A lost block takes whole records, with both copies of their headers. Raft needs only the terms and the rosters of
// committed entries. Where those are known, the entries keep their indexes as damaged ones, which a peer makes up for.

// scanPastGaps is scan, but goes on after each such gap.
func (l *Log) scanPastGaps(s *segment, offset int64, log *raft.Log) (joined bool, _ error) {
	for {
		joined, err := l.scan(s, offset, log)
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			return false, err
		}
		next, ok := l.bridgeGap(s, log)
		if !ok {
			return joined, err
		}
		offset = int64(next.Offset)
	}
}

// bridgeGap adds the entries that are missing before the next record of s, and returns the place of that.
func (l *Log) bridgeGap(s *segment, log *raft.Log) (_ place, ok bool) {
	last := log.Last()
	data, _ := s.readRest()
	for at, h := range headersIn(data, s.place()) {
		end := h.before()
		if end.Index <= last.Index {
			continue
		}
		missing := l.readOutline().Entries(last, end.Index)
		if len(missing) > 0 {
			last = missing[len(missing)-1].Position
		}
		// One leader has made all entries between two of its term.
		if end.Term != last.Term || last != end && !l.state.Rosters.RulesOut(last.Index, end.Index) {
			break
		}
		if marked := l.readRemainder(log).commit; marked.Index > l.commit.Index {
			l.commit = marked
		}
		if end.Index > l.commit.Index {
			break
		}
		for index := last.Index + 1; index <= end.Index; index++ {
			missing = append(missing, raft.Entry{Position: raft.Position{Term: end.Term, Index: index}, Kind: raft.Command})
		}
		for _, e := range missing {
			l.put(e, log.Last().Term, at) // where Entries finds another index
			log.Add(e)
		}
		return at, true
	}
	return place{}, false
}
