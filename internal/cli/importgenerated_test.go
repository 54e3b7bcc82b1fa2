package cli

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
)

var sheets = flag.Int("sheets", 200, "how many sheets to generate for import")

// TestAGeneratedSheetGivesItsSamplesOrNothing imports each sheet with the flags that the manual asks for, with only
// those that no cell can replace, and with its untouched draft. Then it runs every command that those imports print.
func TestAGeneratedSheetGivesItsSamplesOrNothing(t *testing.T) {
	long.Only(t)
	count := *sheets
	if long.Short() {
		count /= 20
	}
	for seed := range uint64(count + count/4 + len(oddForms)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generate := newSheet
			if seed >= uint64(count) {
				generate = newOddSheet
			}
			s, dir := generate(seed), t.TempDir()
			u := &sheetUser{T: t, sheet: s, cluster: newEmptyCluster(t), path: filepath.Join(dir, "t.csv"), want: s.samples("")}
			writeTable(t, u.path, s.text)

			draft := filepath.Join(dir, "draft.json")
			u.run(slices.Concat(s.needed, s.spelling, []string{"--dry-run", "--draft " + draft}))
			if status, _ := u.run([]string{"--mapping " + draft}); status == 0 {
				u.requireSamples("the untouched draft")
				if text, _ := os.ReadFile(draft); regexp.MustCompile(`true|"absent"|"repeated_hour"`).Match(text) { // or the import had failed
					t.Errorf("no flag has stated all of this draft: %s", text)
				}
			}

			if s.title != "" {
				mapping := filepath.Join(dir, "feed.json")
				writeTable(t, mapping, fmt.Sprintf(`{"title": %q, "zone": "UTC"}`, s.title))
				s.needed, u.want = append(s.needed, "--mapping "+mapping), s.samples(s.labels)
			}
			u.follow(s.needed, true)
			u.follow(slices.Concat(s.needed, s.stated), s.mayAsk)
		})
	}
}

// A sheetUser imports a sheet. Its flags are each a name, and any value after a space.
type sheetUser struct {
	*testing.T
	sheet      *sheet
	cluster    *emptyCluster
	path, want string
}

func (u *sheetUser) run(flags []string) (status int, output string) {
	words := []string{"import", "--server", u.cluster.URL, u.path}
	for _, flag := range flags {
		words = append(words, strings.SplitN(flag, " ", 2)...)
	}
	var out strings.Builder
	return Run(u.Context(), words, &out, &out), out.String()
}

func (u *sheetUser) requireSamples(command string) {
	got, want := strings.Split(u.cluster.take(), "\n"), strings.Split(u.want, "\n")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			u.Fatalf("%s saves %q in place of %q, from\n%.500s", command, got[i], want[i], u.sheet.text)
		}
	}
}

var printedFlag = regexp.MustCompile(`(--[a-z-]+)(?: '([^']*)'| (-?[^-' ][^ ]*))?`)

// follow imports the sheet, and runs the commands that a refusal prints. All must work. Those that are true of the sheet must
// give its samples, and one must be. The others may lose no reading, unless they choose among duplicates or all are equal.
func (u *sheetUser) follow(flags []string, mayAsk bool) {
	status, refusal := u.run(flags)
	if status == 0 {
		u.requireSamples(fmt.Sprint(flags))
		return
	} else if u.cluster.take() != "" || !mayAsk && !u.sheet.mayStop {
		u.Fatalf("%s has saved something, or is not ambiguous: %s\n%.500s", flags, refusal, u.sheet.text)
	}
	hasWayOn := u.sheet.mayStop
	for line := range strings.Lines(refusal) {
		command, ok := strings.CutPrefix(strings.TrimSuffix(line, " "+u.path+"\n"), "  "+os.Args[0]+" import")
		if !ok {
			continue
		}
		var printed []string
		isTrue := true
		for _, m := range printedFlag.FindAllStringSubmatch(command, -1) {
			flag := strings.TrimSpace(m[1] + " " + m[2] + m[3])
			isTyped := slices.Contains([]string{"--server", "--period", "--mapping"}, m[1])
			printed, isTrue = append(printed, flag), isTrue && (isTyped || u.sheet.truths[flag])
		}
		if status, out := u.run(printed); status != 0 {
			u.Fatalf("%s prints %s, which fails: %s", flags, printed, out)
		} else if isTrue {
			u.requireSamples(fmt.Sprint(printed))
			hasWayOn = true
		} else if n := strings.Count(u.cluster.take(), "\n"); n < strings.Count(u.want, "\n") && !u.sheet.isFlat && !strings.Contains(command, "--duplicates") {
			u.Fatalf("%s prints %s, which saves only %d samples", flags, printed, n)
		}
	}
	if !hasWayOn {
		u.Fatalf("%s prints no command that is true: %s\n%.500s", flags, refusal, u.sheet.text)
	}
}
