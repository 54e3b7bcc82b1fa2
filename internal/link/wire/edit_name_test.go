package wire

import "testing"

func TestTheOrderOfEditsDoesNotDependOnWhoRemembersTheLeap(t *testing.T) {
	for name, c := range map[string]struct {
		edit, other uint64
		mayFollow   bool
	}{
		"the same edit, with the leap":    {EditName(1, 7, 5), EditName(1, 0, 5), false},
		"the same edit, without the leap": {EditName(1, 0, 5), EditName(1, 7, 5), false},
		"a later edit, without the leap":  {EditName(1, 0, 6), EditName(1, 7, 5), true},
		"an earlier edit, with the leap":  {EditName(1, 7, 4), EditName(1, 0, 5), false},
		"another override of that era":    {EditName(1, 6, 4), EditName(1, 7, 5), true},
		"a later era":                     {EditName(2, 0, 4), EditName(1, 7, 5), true},
		"an override that lowers the era": {EditName(1, 7, 4), EditName(2, 7, 5), true},
		"no override":                     {4, 5, false},
	} {
		if mayFollow := MayFollow(c.edit, c.other); mayFollow != c.mayFollow {
			t.Errorf("%s: may follow is %v", name, mayFollow)
		}
	}
}
