package backup

import "testing"

func TestOnlyAMoveOfAllDisksLooksLikeACopy(t *testing.T) {
	type hosts = map[string]string
	was := hosts{"a": "1", "b": "2"}
	for name, c := range map[string]struct {
		was, now hosts
		want     bool
	}{
		"a copy":                {was, hosts{"a": "3", "b": "4"}, true},
		"a copy that has grown": {was, hosts{"a": "3", "b": "4", "c": "5"}, true},
		"a repair":              {was, hosts{"a": "1", "b": "4"}, false},
		"healing":               {was, hosts{"c": "3", "d": "4"}, false},
		"an earlier catalog":    {nil, was, false},
		"an earlier server":     {was, nil, false},
	} {
		if got := hasMoved(c.was, c.now); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
