package selector

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func names(format string, n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf(format, i*7919%100_003)
	}
	return strings.Join(list, "|")
}

// The expressions are the costliest of their kinds.
func TestCostBoundsWhatAFilterHolds(t *testing.T) {
	for _, pattern := range []string{
		"a", ".*", "a.*b", "a|b", names("%x", 20), names("feeder-%05d", 10_000), names("%x", 20_000), names("%x.?", 15_000), names("(?i:k%x)", 9000),
		"[a-p][a-p]", "(?i)[a-p][a-p]", "([0-4]?[0-8]?){800}", "[a-z]{1000}[0-9]{1000}x{1000}y{1000}", `\pL`, `(?i)\PL+\pN`, strings.Repeat(`\pL`, 32), `\pL{900}x`,
		`(?i)[\x{100}-\x{ffff}]+`, strings.Repeat(".?", 10_000), strings.Repeat(`\w`, 900),
		"[a-p][a-p]" + strings.Repeat("x", 5000), ".*(a|b)[0-9][0-9]" + strings.Repeat("x", 5000) + ".*", `0?1?2?3?4?5?6?7?8?9?-?_?=?\pL`, `\pL{1,64}`,
		"(" + names("feeder-%05d", 9000) + ")", names("%x.*", 100), `meter-\d{3}`,
		"[a-p][a-p]" + strings.Repeat("x", 60_000),
		names(".*%x[a-p][a-p].*", 100), `[\x{100}-\x{1ff}]`, "(ab|cd)(ef|gh)(ij|kl)(mn|op)(ab|cd)(ef|gh)(ij|kl)(mn|op)",
	} {
		const copies = 4
		selectors := []Selector{{{labels.MatchRegexp, "id", pattern}}}
		before, filters := heapBytes(), make([]Filter, copies)
		for i := range filters {
			var err error
			if filters[i], err = Compile(selectors); err != nil {
				t.Fatal(err)
			}
		}
		held := (heapBytes() - before) / copies
		runtime.KeepAlive(filters)
		grown, err := Expand([]string{pattern})
		if err != nil {
			if pattern != `\pL{900}x` {
				t.Errorf("%.40s holds %d bytes and is refused: %v", pattern, held, err)
			}
			continue
		}
		closer, _ := HeldBytes(selectors, math.MaxInt64)
		cost := min(Cost(selectors)+grown.Bytes, closer)
		if t.Logf("%.40s (%d bytes) holds %d bytes and costs %d, with %+v", pattern, len(pattern), held, cost, grown); held > cost {
			t.Error("that is more than its cost")
		}
	}
}

func FuzzExpand(f *testing.F) {
	for _, pattern := range []string{`\pL{900}x`, "(a|bc){2,}[^x]?", `(?i)^[a-k]\b(?:x{0}){3}$`, "[^\\x00-\\x{10FFFF}]"} {
		f.Add(pattern)
	}
	f.Fuzz(func(t *testing.T, pattern string) {
		if grown, err := Expand([]string{pattern}); err == nil && grown.Bytes < 0 {
			t.Errorf("got %+v", grown)
		}
	})
}
