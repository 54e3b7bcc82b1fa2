package selector

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves what the pools hold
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
	long.Only(t)
	for _, pattern := range []string{
		"a", ".*", "a.*b", "a|b", names("%x", 20), names("feeder-%05d", 10_000), names("%x", 20_000), names("%x.?", 15_000), names("(?i:k%x)", 9000),
		"[a-p][a-p]", "(?i)[a-p][a-p]", "([0-4]?[0-8]?){800}", "[a-z]{1000}[0-9]{1000}x{1000}y{1000}", `\pL`, `(?i)\PL+\pN`, strings.Repeat(`\pL`, 32), `\pL{900}x`,
		`(?i)[\x{100}-\x{ffff}]+`, strings.Repeat(".?", 10_000), strings.Repeat(`\w`, 900),
		"[a-p][a-p]" + strings.Repeat("x", 5000), ".*(a|b)[0-9][0-9]" + strings.Repeat("x", 5000) + ".*", `0?1?2?3?4?5?6?7?8?9?-?_?=?\pL`, `\pL{1,64}`,
		"(" + names("feeder-%05d", 9000) + ")", names("%x.*", 100), `meter-\d{3}`,
		"[a-p][a-p]" + strings.Repeat("x", 60_000),
		names(".*%x[a-p][a-p].*", 100), `[\x{100}-\x{1ff}]`, "(ab|cd)(ef|gh)(ij|kl)(mn|op)(ab|cd)(ef|gh)(ij|kl)(mn|op)",
	} {
		copies := max(4, 1000/int64(len(pattern))) // so that what the runtime holds counts for little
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
		cost := Cost(selectors) + grown.Bytes
		if t.Logf("%.40s (%d bytes) holds %d bytes and costs %d, with %+v", pattern, len(pattern), held, cost, grown); held > cost {
			t.Error("that is more than its cost")
		}
	}
}

// allocated returns what f allocates, garbage included. A slice that grows leaves four times
// its size behind, so up to half of that is live at once, with the collector's delay.
func allocated(f func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// generatedPatterns repeats each construct, and random runs of them, in each way that a pattern can.
func generatedPatterns() (patterns []string) {
	units := []string{
		"a", "ab.", ".", ".?", ".*", "a+", "^", `\b`, `\d`, `\W`, "[^a]", "[a-p]", "[A-z]", "[[:alpha:]]", "[!-\u07ff]", "()", "(a)",
		"(a|bc)", "(|a)", "a{2}", "a{0,9}", `\Qa\E`, "(?i)a(?-i)a", "\u4e00", `\pL`, `[\x{100}-\x{ffff}]`, "(?P<n>a)",
		"[" + strings.Repeat("a", 1000) + "]a{0,1000}", "[" + strings.Repeat(`\W`, 100) + "]", "[a-p][a-p]" + strings.Repeat("()", 20),
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		units = append(units, randomText(random, 4, units[:20]...))
	}
	for _, unit := range units {
		for _, count := range []int{1, 30, 3000 / len(unit)} {
			run := strings.Repeat(unit, count)
			patterns = append(patterns,
				run, "(?i)"+run, strings.Repeat(unit+"|", count)+"z.", words("%s"+unit, latin, 2, count), words(unit+"%s", latin, 2, count),
				run[:min(count, 300)*len(unit)]+"y|"+run[:min(count, 300)*len(unit)]+"z",
				strings.Repeat("(?:.", 60)+run+strings.Repeat(")", 60),
			)
		}
	}
	return patterns
}

// It reads the heap, so it does not run in parallel.
func TestCostBoundsWhatEachStepAllocates(t *testing.T) {
	long.Only(t)
	compiled := 0
	for _, pattern := range generatedPatterns() {
		selectors := []Selector{{{labels.MatchRegexp, "id", pattern}}}
		var grown Expansion
		var err error
		cost := Cost(selectors)
		if got := allocated(func() { grown, err = Expand([]string{pattern}) }); got > 2*cost+slack {
			t.Errorf("measuring %.60q (%d bytes) allocates %d bytes, and costs %d", pattern, len(pattern), got, cost)
		}
		if err != nil {
			continue
		}
		compiled++
		// The parser's tree and then the table both take their turn in cost.
		got := allocated(func() { filterOf(t, labels.MatchRegexp, pattern)[0][0].Matches("aaaaaaaaaaaaaaaaaaaay") })
		if got > 4*cost+2*grown.Bytes+slack {
			t.Errorf("compiling %.60q (%d bytes) allocates %d bytes, and costs %d and %d", pattern, len(pattern), got, cost, grown.Bytes)
		}
	}
	if compiled < 800 {
		t.Errorf("only %d patterns were accepted", compiled)
	}
}

// slack is for what the runtime allocates meanwhile.
const slack = 16 << 10

func TestTextsThatAreSlowToParseAreRefusedByName(t *testing.T) {
	deep := strings.Repeat("(?:a", MaxNesting+1) + strings.Repeat(")", MaxNesting+1)
	for pattern, reason := range map[string]string{
		deep:                                   "nested more than 64",
		`[!-[:alpha:]` + deep:                  "nested more than 64",
		`[]\]][^]]\Q[\E\[` + deep:              "nested more than 64",
		strings.Repeat(`([)]\)`, MaxNesting+1): "nested more than 64",
		strings.Repeat(".", 100_000) + "a|" + strings.Repeat(".", 100_000) + "b":    "more than 1000 classes, groups",
		strings.Repeat("(?:a|b)", 2000):                                             "more than 1000 classes, groups",
		"[" + strings.Repeat("[:", 100_000):                                         "such as [:alpha:]",
		strings.Repeat(`\pL`, MaxUnicodeClasses+1):                                  "32 Unicode classes",
		"(?i)" + strings.Repeat("[A-\u07ff]", 50_000):                               "32 Unicode classes",
		"[" + strings.Repeat("a", 150_000) + "]" + strings.Repeat("a{0,1000}", 150): "8192 instructions",
	} {
		if _, err := Expand([]string{pattern}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%.40s gives %v", pattern, err)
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
