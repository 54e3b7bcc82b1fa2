package store

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestADeletionSparesNamesOfTwoParts(t *testing.T) {
	t.Parallel()
	match := must(selector.Unlimited().Parse(`kw{customer!~"` + joinNumbered(".*f%[1]x.*l%[1]d.*", "|", 100) + `"}`))
	if _, err := newStore(t, Options{Memory: 852 << 20}).PrepareDeletion(match, epoch, epoch); err != nil {
		t.Error(err)
	}
}

// Together these alternatives have too many states for one table.
func TestADeletionTakesNamesOfTwoParts(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, pattern := range []string{
		joinNumbered(".*f%[1]x.*l%[1]d.*", "|", 10),
		joinNumbered(".*f%[1]x.*l%[1]d.*", "|", 500),
		"(?i)" + joinNumbered(".*F%[1]x.*L%[1]d.*", "|", 100),
		".*(" + joinNumbered("f%[1]x.*l%[1]d", "|", 500) + ").*",
	} {
		s, m := newStore(t, Options{Memory: 852 << 20}), model{}
		for _, name := range []string{"f0 l0", "dr f1eef l7919", "f0 l7919", "other"} {
			for _, site := range []string{"a", "b"} {
				key := must(series.KeyFromMap(map[string]string{"customer": name, "site": site}))
				must(put(s, itemsOf(key, evenly(epoch, 1, 1, 1))...))
				m.add(key, evenly(epoch, 1, 1, 1))
			}
		}
		flush(t, s)
		holdPurges(s)
		cmd, err := s.PrepareDeletion(must(selector.Unlimited().Parse(`{site="a",customer=~"`+pattern+`"}`)), epoch, epoch)
		if err != nil {
			t.Fatalf("%.40s: %v", pattern, err)
		}
		must(apply(s, cmd))
		m.remove(filterFor(`{site="a",customer=~"f0 l0|dr f1eef l7919"}`), epoch, epoch)
		holds(t, s, m)
	}
}
