package replay

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

// An edit replaces a passage that one file of Go's standard library holds exactly once.
type edit struct{ file, old, new string }

// edits take each source of chance out of a bubble. They assume one processor, and no collection but those below.
var edits = []edit{
	// The keys of the maps' hash function, and the seeds that packages draw as they start, are always the same.
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\tglobalRand.state.Init([32]byte{})\n"},
	// Maps, hash/maphash and math/rand draw from the seed. The runtime's own generators would not do,
	// because each thread has its own, and the allocator and the scheduler draw from them too.
	{"runtime/rand.go", "func rand() uint64 {\n", "func rand() uint64 {\nif getg().bubble != nil { return seededRand() }\n"},
	{"runtime/rand.go", "\nvar readRandomFailed bool\n", "\nvar readRandomFailed bool\n" + seededRand},
	{"runtime/synctest.go", "\tbubble.now = synctestBaseTime\n", "\tbubble.now = synctestBaseTime\nseedRand()\n"},
	// So do a select with several ready cases, and timers that are due at the same time.
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "j := randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRand())"},
	// The seed decides whether a goroutine that becomes ready runs next or last. Those outside the bubble never push in.
	{"runtime/proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if next && (gp.bubble == nil || seededRand()&1 == 0) {"},
	// The global queue waits until the local one is empty, and not for a count that includes outsiders.
	{"runtime/proc.go", "if pp.schedtick%61 == 0 && !sched.runq.empty() {", "if false {"},
	// No goroutine loses its turn for the real time that it has run or spent in a system call.
	{"runtime/proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\nif true { return 0 }\n"},
	// Nor does real time put a mutex into its starvation mode.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	// Garbage is collected after a fixed number of steps of the clock, so pools and weak pointers empty at the same points.
	{"runtime/synctest.go", "\tbubble.active++\n\tfor {\n\t\tunlock(&bubble.mu)\n", "\tbubble.active++\n\tfor step := 1; ; step++ {\n\t\tunlock(&bubble.mu)\n" + collect},
	// A context cancels its children in the order of their creation. That of a map depends on their addresses, which vary.
	{"context/context.go", "\tchildren map[canceler]struct{}", "\tchildren map[canceler]int64"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int64)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.children[child] = created.Add(1)"},
	{"context/context.go", "for child := range c.children {", "for _, child := range oldestFirst(c.children) {"},
	{"context/context.go", "\nvar closedchan = make(chan struct{})\n", "\nvar closedchan = make(chan struct{})\n" + oldestFirst},
	{"context/context.go", "\npackage context\n", "\npackage context\nimport \"slices\"\n"},
}

// seededRand is SplitMix64.
const seededRand = `
var seededState uint64

func seedRand() {
	seededState = 0
	for _, digit := range gogetenv("` + seedVariable + `") {
		seededState = seededState*10 + uint64(digit-'0')
	}
}

//go:nosplit
func seededRand() uint64 {
	seededState += 0x9e3779b97f4a7c15
	x := (seededState ^ seededState>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
`

// collect runs while all of the bubble is blocked. It then lets the runtime's own goroutines finish.
const collect = `
if step%4096 == 0 {
	gp.bubble = nil
	GC()
	Gosched()
	gp.bubble = bubble
}
`

const oldestFirst = `
var created atomic.Int64

func oldestFirst(children map[canceler]int64) (sorted []canceler) {
	for child := range children {
		sorted = append(sorted, child)
	}
	slices.SortFunc(sorted, func(a, b canceler) int { return int(children[a] - children[b]) })
	return sorted
}
`

// writeOverlay writes the edited files into dir, and returns the path for the flag -overlay.
func writeOverlay(ctx context.Context, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding Go's source: %w", err)
	}
	replacements := map[string]string{}
	for _, e := range edits {
		original, edited := filepath.Join(strings.TrimSpace(string(root)), "src", e.file), filepath.Join(dir, filepath.Base(e.file))
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if err != nil {
			return "", err
		}
		if strings.Count(string(source), e.old) != 1 {
			return "", fmt.Errorf("%s of %s does not hold %q once; adapt the edits in package replay", original, runtime.Version(), e.old)
		}
		if err := os.WriteFile(edited, []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
		replacements[original] = edited
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replacements}) // strings always marshal
	return overlay, os.WriteFile(overlay, text, 0o600)
}
