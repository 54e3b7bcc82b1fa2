package planners_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/cli"
)

func TestEveryPartOfATableIsReadAsTheWholeIs(t *testing.T) {
	importFeeds(t, 160, (*feed).hourColumns, (*feed).hourColumns, (*feed).periodColumns, (*feed).ranges)
}

func TestAColumnKeepsItsRoleAcrossRuns(t *testing.T) { importFeeds(t, 40, (*feed).outage) }

// importFeeds makes up a feed for each seed. Each file must be read exactly, or stop with nothing saved.
// A plain one may not stop. Each printed command must work, and the right one must read the file exactly.
func importFeeds(t *testing.T, seeds int, kinds ...func(*feed)) {
	t.Parallel()
	c := up(t, 1)
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, user := &feed{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}, importer{t, c.URL, fmt.Sprint("s", seed)}
			kinds[seed%len(kinds)](f)
			want := make(map[string]float64)
			for _, file := range f.files {
				t.Logf("%s\n%s", file.flags, file.text)
				path := filepath.Join(t.TempDir(), "t.csv")
				check(t, os.WriteFile(path, []byte(file.text), 0o666))
				command := fmt.Sprintf("import --server %s --label case=%s %s '%s'", c.URL, user.label, file.flags, path)
				if out, ok := user.run(command); !ok {
					if user.expect(want); file.answer == "" {
						t.Fatalf("a plain file is refused: %s", out)
					}
					command = user.choose(out, file.answer)
					user.must(command)
				}
				user.must(command) // running it again is harmless
				maps.Copy(want, file.samples)
				user.expect(want)
			}
		})
	}
}

// An importer runs commands in the test's own process, for the series with one value of the label "case".
type importer struct {
	*testing.T
	url, label string
}

var shellWord = regexp.MustCompile(`'[^']*'|\S+`)

func (u importer) run(command string) (output string, ok bool) {
	words := shellWord.FindAllString(command, -1)
	for i, word := range words {
		words[i] = strings.Trim(word, "'")
	}
	var out strings.Builder
	status := cli.Run(u.Context(), words, &out, &out)
	return out.String(), status == 0
}

func (u importer) must(command string) string {
	out, ok := u.run(command)
	if !ok {
		u.Fatalf("%s: %s", command, out)
	}
	return out
}

// working tries each command that a stopped import has printed, and those that they print in turn. It returns the last ones.
func (u importer) working(output string, questions int) (commands []string) {
	if questions > 3 {
		u.Fatalf("the questions do not end: %s", output)
	}
	for line := range strings.Lines(output) {
		if command, ok := strings.CutPrefix(line, "  "+os.Args[0]); ok {
			command = strings.Replace(command, " --dry-run", "", 1)
			if out, ok := u.run(command + " --dry-run"); ok {
				commands = append(commands, command)
			} else if !strings.Contains(out, "another value is already saved") { // which no reading of the table can mend
				commands = append(commands, u.working(out, questions+1)...)
			}
		}
	}
	if commands == nil {
		u.Fatalf("there is no way on from: %s", output)
	}
	return commands
}

func (u importer) choose(output, answer string) string {
	for _, command := range u.working(output, 1) {
		if strings.Contains(command, answer) {
			return command
		}
	}
	u.Fatalf("no command has %s: %s", answer, output)
	return ""
}

func (u importer) saved() map[string]float64 {
	out := u.must(fmt.Sprintf(`export --quiet --server %s --match {case="%s"} --all-time --format ndjson`, u.url, u.label))
	got := make(map[string]float64)
	for line := range strings.Lines(out) {
		var s struct {
			Metric     map[string]string
			Timestamps []int64
			Values     []float64
		}
		check(u.T, json.Unmarshal([]byte(line), &s))
		delete(s.Metric, "case")
		for i, at := range s.Timestamps {
			got[fmt.Sprint(s.Metric, at)] = s.Values[i]
		}
	}
	return got
}

func (u importer) expect(want map[string]float64) {
	if got := u.saved(); !maps.Equal(got, want) {
		u.Fatalf("the cluster holds\n%v, not\n%v", got, want)
	}
}
