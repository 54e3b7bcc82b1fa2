package wire

import "testing"

func TestTheOrderOfEditsDoesNotDependOnWhoRemembersTheLeap(t *testing.T) {
	for name, c := range map[string]struct {
		edit, other uint64
		mayFollow   bool
		order       int
	}{
		"the same edit, with the leap":    {EditName(1, 7, 5), EditName(1, 0, 5), false, 0},
		"the same edit, without the leap": {EditName(1, 0, 5), EditName(1, 7, 5), false, 0},
		"a later edit, without the leap":  {EditName(1, 0, 6), EditName(1, 7, 5), true, 1},
		"an earlier edit, with the leap":  {EditName(1, 7, 4), EditName(1, 0, 5), false, -1},
		"another override of that era":    {EditName(1, 6, 4), EditName(1, 7, 5), true, -1},
		"a later era":                     {EditName(2, 0, 4), EditName(1, 7, 5), true, 1},
		"an override that lowers the era": {EditName(1, 7, 4), EditName(2, 7, 5), true, -1},
		"no override":                     {4, 5, false, -1},
	} {
		if mayFollow, order := MayFollow(c.edit, c.other), CompareEdits(c.edit, c.other); mayFollow != c.mayFollow || order != c.order {
			t.Errorf("%s: may follow is %v, and the order %d", name, mayFollow, order)
		}
	}
}
