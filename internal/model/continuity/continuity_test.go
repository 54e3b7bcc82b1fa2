package continuity

import (
	"fmt"
	"strings"
	"testing"
)

func outline(t *testing.T, text string) (log []entry) {
	for field := range strings.FieldsSeq(text) {
		var e entry
		if _, err := fmt.Sscanf(field, "%d@%d", &e.Index, &e.Term); err != nil {
			t.Fatal(err)
		}
		log = append(log, e)
	}
	return log
}

func TestHolds(t *testing.T) {
	const earlier = "0@0 1@2000 9@2001"
	for name, c := range map[string]struct {
		log     string
		forgot  uint64
		earlier string
		want    Verdict
	}{
		"the same":                        {earlier, 0, earlier, Held},
		"elections":                       {"0@0 1@2000 20@2005", 0, earlier, Held},
		"more elections than a leap":      {"0@0 1@2000 9000@7000", 0, earlier, Held},
		"restarts":                        {"0@0 1@2000 9@2001 10@9000 12@9000 13@30000 13@30000", 0, earlier, Held},
		"a shard that was split off":      {"12@2002 13@30000 14@30000", 0, earlier, Held},
		"no log":                          {"", 0, earlier, Unknown},
		"no earlier log":                  {earlier, 0, "", Unknown},
		"old disks, before a leader":      {"0@0 1@2000 5@2000", 0, earlier, Unknown},
		"old disks, with a leader":        {"0@0 1@2000 5@2000 6@9000 6@9000", 0, earlier, Diverged},
		"old disks, much later":           {"0@0 1@2000 5@2000 6@9000 20@9000 21@30000 90@30001", 0, earlier, Diverged},
		"old disks, and a smaller leap":   {"0@0 1@2000 5@2000 6@4000 6@4000", 0, "0@0 1@2000 5@2000 6@9000 9@9000", Diverged},
		"leaps that end in the same term": {"0@0 1@2000 5@2000 6@8999 20@9005", 0, "0@0 1@2000 5@2000 6@9000 9@9000", Diverged},
		"the earlier one has forgotten":   {"0@0 1@2000 5@2000 6@4000 6@4000", 0, "0@0 1@2000 50@80000 51@90000 60@90000", Unknown},
		"the leap may be forgotten":       {"0@0 1@2000 20@9000 21@30000 90@30001", 20, earlier, Forgotten},
		"only older leaps are forgotten":  {"0@0 1@2000 20@9000 21@30000 90@30001", 20, "0@0 1@2000 15@9000", Held},
	} {
		if got := Holds(outline(t, c.log), c.forgot, outline(t, c.earlier)); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}
