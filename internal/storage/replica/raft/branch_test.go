package raft

import "testing"

func TestWhatRulesOutALeap(t *testing.T) {
	leap := Leap{Index: 10, From: 5, To: 5000}
	adopted := Position{overrideStep - 1, 10}
	for name, c := range map[string]struct {
		commit, last Position
		leap         Leap
		want         bool
	}{
		"its own entry":                  {Position{5000, 10}, Position{5000, 10}, leap, false},
		"another commit at its index":    {Position{7000, 10}, Position{7000, 10}, leap, true},
		"an entry that it may replace":   {Position{5, 9}, Position{5, 10}, leap, false},
		"the first entry of a later era": {Position{5, 9}, Position{overrideStep, 10}, leap, true},
		"a store that may have it":       {adopted, adopted, leap, false},
		"an entry that a store may have": {Position{5, 10}, Position{5, 10}, Leap{10, 5, adopted.Term}, false},
	} {
		if got := (Status{Commit: c.commit, Last: c.last}).rulesOut(c.leap); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
