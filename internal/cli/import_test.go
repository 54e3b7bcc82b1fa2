package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// TestImportScripts runs the files in testdata/import. A case is the word import, and then lines with
//
//	flags: FLAG...   the flags, as a shell would get them, if there are any
//	== PATH          the start of a file, if there are several
//
// and the tables. The output has what --dry-run shows. If import asks, each command that it prints
// goes through a shell, and is followed by its result. To add a case, write it and run with -rewrite.
func TestImportScripts(t *testing.T) {
	long.Only(t)
	datadriven.Walk(t, "testdata/import", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			dir, flags, name := t.TempDir(), "", "t.csv"
			texts := make(map[string]string)
			for line := range strings.Lines(d.Input + "\n") {
				if rest, ok := strings.CutPrefix(line, "flags: "); ok {
					flags = strings.TrimSpace(rest)
				} else if rest, ok := strings.CutPrefix(line, "== "); ok {
					name = strings.TrimSpace(rest)
				} else {
					texts[filepath.Join(dir, name)] += line
				}
			}
			for path, text := range texts {
				writeTable(t, path, text)
			}
			out := followImport(t, fmt.Sprintf("sluice import --dry-run %s '%s'", flags, dir), "")
			return strings.NewReplacer(" "+dir+"\n", "\n", dir+"/", "", os.Args[0]+" import", "$", " --dry-run", "").Replace(out)
		})
	})
}

func TestThePrintedCommandsFitEveryTableOfAFolder(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"1.csv": "time,kw\n2027-05-14T06:00:00Z,1.5\n",
		"2.csv": "time,kw,pump\n2027-05-15T06:00:00Z,2.5,1\n",
	} {
		writeTable(t, filepath.Join(dir, name), text)
	}
	const commands = 3
	if out := followImport(t, fmt.Sprintf("sluice import --dry-run '%s'", dir), ""); strings.Count(out, "would be saved") != commands {
		t.Errorf("not every command works:\n%s", out)
	}
}

func writeTable(t *testing.T, path, text string) {
	_ = os.MkdirAll(filepath.Dir(path), 0o777) // or the next line fails
	if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
}

// runInShell runs a command line in this process, with the words that a shell makes of it.
func runInShell(t *testing.T, line string) (status int, output string) {
	words, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\0' `+line).Output()
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	var printed strings.Builder
	status = Run(t.Context(), strings.Split(strings.TrimSuffix(string(words), "\x00"), "\x00")[1:], &printed, &printed)
	return status, printed.String()
}

// followImport runs a command line, and then those that it offers.
func followImport(t *testing.T, line, indent string) string {
	var out strings.Builder
	_, printed := runInShell(t, line)
	routine := regexp.MustCompile(`: times from |: times without a zone|^0 samples|^Run the command|^  # |^To state each`)
	for text := range strings.Lines(printed) {
		if command, ok := strings.CutPrefix(text, "  "); ok && strings.HasPrefix(command, os.Args[0]) {
			out.WriteString(indent + command + followImport(t, command, indent+"    "))
		} else if !routine.MatchString(text) && (indent == "" || !strings.Contains(text, " starts at ")) {
			out.WriteString(indent + text)
		}
	}
	return out.String()
}

func TestADraftMarksEverySettingThatNoFlagStates(t *testing.T) {
	for _, test := range []struct{ flags, table, want string }{
		{"", "time,kw|2026-03-29 01:00,0|2026-03-29 02:00,0|2026-03-29 04:00,0", `"interval_end": "? true"`},
		{"--interval-end", "time,kw|2026-03-29 02:00,0", `"interval_end": true`},
		{"", "time,kw|2026-03-29 01:00,0|2026-03-29 02:00,0|2026-03-29 03:00,0", `"zone": "? +01:00"`},
		{"--absent x", "time,kw|2026-05-14 01:00,1.5|2026-05-14 02:00,2.5|2026-05-14 03:00,off", `"x", "? off"`},
		{"", "time,kw|2026-05-14 01:00,1.5|Total,1.5", `"skip_untimed": "? true"`},
		{"", "date,time,kw|2026-05-14,15,1.5|2026-05-14,1430,2.5", `"clock_digits": "? 4"`},
	} {
		dir := t.TempDir()
		writeTable(t, dir+"/t.csv", strings.ReplaceAll(test.table, "|", "\n"))
		_, out := runInShell(t, fmt.Sprintf("sluice import --dry-run --tz Europe/Oslo %s --draft '%s/m.json' '%[2]s/t.csv'", test.flags, dir))
		draft, _ := os.ReadFile(dir + "/m.json") // or it lacks the setting
		status, _ := runInShell(t, fmt.Sprintf("sluice import --dry-run --mapping '%s/m.json' '%[1]s/t.csv'", dir))
		if !strings.Contains(strings.Join(strings.Fields(string(draft)), " "), test.want) || (status != 0) != strings.Contains(test.want, "?") {
			t.Errorf("the draft for %s lacks %s, or gives the status %d:\n%s%s", test.table, test.want, status, draft, out)
		}
	}
}
