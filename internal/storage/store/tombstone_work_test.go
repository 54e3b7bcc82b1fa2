package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func joinNumbered(format, separator string, count int) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, 7919*i%1_000_003)
	}
	return strings.Join(parts, separator)
}

// Earlier releases took any of these. With a matcher that backtracks, the first never ends.
func TestAStoreThatHoldsACostlyDeletionStartsAndTakesRepeatedWrites(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, pattern := range []string{
		strings.Repeat(".*0(", 20) + ".*z" + strings.Repeat(")", 20),
		".*" + strings.Repeat(`\d*`, 40_000) + "[yz]",
		"[a-p][a-p]" + strings.Repeat("(x)", 40_000),
		strings.Repeat("(?:.", 100) + strings.Repeat(")", 100) + "|.*7",
		`(?:[a-z]?.?){600}7`,
	} {
		s, m := newStore(t, Options{Memory: 852 << 20}), model{}
		save := func() {
			for i := range 20 {
				key := must(series.KeyFromMap(map[string]string{"id": fmt.Sprintf("%048d", i)}))
				must(put(s, itemsOf(key, evenly(epoch, 1, 1, 1))...))
				m.add(key, evenly(epoch, 1, 1, 1))
			}
		}
		save()
		flush(t, s)
		holdPurges(s)
		text := "{id=~`" + pattern + "`}"
		must(apply(s, command.Deletion{Selectors: must(selector.Unlimited().Parse(text)), Start: epoch, End: epoch}.Encode()))
		m.remove(filterFor(text), epoch, epoch)
		holds(t, s, m)
		save()
		check(t, s.Flush(t.Context()))
		check(t, s.Close())
		s = openStore(t, s.opts)
		holds(t, s, m)
		save()
		holds(t, s, m)
	}
}

func TestADeletionIsRefusedOnlyIfItWouldSlowEveryWrite(t *testing.T) {
	t.Parallel()
	each := func(format string, count int) []string { return strings.Split(joinNumbered(format, "\n", count), "\n") }
	for _, c := range []struct {
		memory  int64
		match   []string
		refusal string
	}{
		{smallStore, []string{`kw{customer=~"(?i)` + joinNumbered(".*n%x.*", "|", 500) + `"}`}, ""},
		{smallStore, []string{`kw{meter=~"` + joinNumbered("m%07d", "|", 10_000) + `"}`}, ""},
		{smallStore, each(`kw{meter="m%d",phase!="a"}`, 1000), ""},
		{smallStore, each(`metric_%d`, 1000), ""},
		{smallStore, []string{`kw{meter=~".*7.{20}"}`}, ""},
		{852 << 20, each(`kw{meter=~"m%d.*"}`, 1000), ""},
		{852 << 20, []string{`kw{meter=~".*7.{40}"}`}, "over 32 instructions"},
		{852 << 20, each(`kw{customer=~"(?i).*n%x.*"}`, 500), "the limit is 512"},
		{852 << 20, each(`kw{meter!="m%d"}`, 1000), "the limit is 512"},
	} {
		_, err := newStore(t, Options{Memory: c.memory}).PrepareDeletion(must(selector.Unlimited().Parse(c.match...)), epoch, epoch)
		if c.refusal == "" && err != nil || c.refusal != "" && (!fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%d selectors like %.50s give %v", len(c.match), c.match[0], err)
		}
	}
}

func TestDeletionsThatSlowWritesWaitForEarlierOnesAndOthersPass(t *testing.T) {
	t.Parallel()
	s := newStore(t, Options{Memory: 852 << 20})
	saveMinute(t, s, model{}, 0, 10, epoch)
	flush(t, s)
	holdPurges(s)
	vague := must(selector.Unlimited().Parse(`{id=~"(?i).*meter.*"}`))
	for range version.MaxTombstoneWork / version.PatternWork {
		must(apply(s, must(s.PrepareDeletion(vague, epoch, epoch))))
	}
	if _, err := s.PrepareDeletion(vague, epoch, epoch); !errors.Is(err, ErrBusy) {
		t.Errorf("one more gives %v", err)
	}
	for _, match := range []string{meter(1), `{id=~"meter-1.*"}`, selector.Everything} {
		deletion(s, match, epoch, epoch)
	}
}
