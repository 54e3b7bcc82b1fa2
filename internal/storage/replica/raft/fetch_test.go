package raft

import "testing"

// The answer to a fetch may come late. No random walk has depended on these guards, so each is tested by itself.
func TestALateFetchIsTakenOnlyIfItIsStillWanted(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Node, *Message)
		taken  bool
	}{
		"as asked for":                  {func(*Node, *Message) {}, true},
		"by a candidate":                {change: func(n *Node, _ *Message) { n.role = Candidate }},
		"by a leader":                   {change: func(n *Node, _ *Message) { n.role = Leader }},
		"in a later term":               {change: func(n *Node, _ *Message) { n.state.Term++ }},
		"in a later term of a recovery": {func(n *Node, _ *Message) { n.state.Term, n.role = 3, Recovering }, true},
		"after a better log":            {change: func(n *Node, _ *Message) { n.log.Add(Entry{Position: Position{Term: 2, Index: 1}}) }},
	} {
		n, fetched := New(Config{Node: 1, Founders: founders, Incarnation: 1, State: NewState(false)}), Entry{Position: Position{Term: 1, Index: 1}}
		n.state.Term, n.role = 2, Follower
		m := Message{Entries: []Entry{fetched}}
		m.From, m.Term, m.OK, m.Last = 1, 2, true, fetched.Position
		test.change(n, &m)
		n.fetched(m)
		if taken := n.log.last == fetched.Position; taken != test.taken {
			t.Errorf("%s: the log ends at %+v", name, n.log.last)
		}
	}
}
