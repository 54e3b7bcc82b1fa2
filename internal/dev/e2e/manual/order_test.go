package manual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// needsMore matches the blocks that need more than sluice on one machine: a bucket, other hosts, other programs, a
// service manager or the repository. The packages bucket, nightly, prometheus and sites run most of them.
var needsMore = regexp.MustCompile(`s3://|https://|--host db1|--name root-0|systemctl|systemd-|vmctl|python3|\bgo (run|build) `)

// otherPages are left out. Package planners runs the first from top to bottom, and the others hold benchmarks.
var otherPages = []string{"docs/planners.md", "docs/performance.md", "docs/benchmark.md"}

// needsAnEvent lists the blocks that respond to something which has not happened to this reader.
var needsAnEvent = []string{
	"--after '{...}'", // a partial export
	"backup/*.native", // an earlier release's backups
	"operator.token",  // a query to cancel, on a cluster without credentials
	"sluice override", // a shard that waits
}

// A reader goes through the README, and then through the pages in the order of its table, in one folder and one shell
// session. The other tests check each recipe's answer. This one finds recipes that clash, as when two use one folder.
func TestTheManualsCommandsRunInTheirOrder(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "jq")
	e2e.Tool(t, "curl")
	dir, readme := t.TempDir(), e2e.RepositoryFile(t, "README.md")
	var ran int
	run := func(page, script string, environment ...string) {
		t.Helper()
		ran++
		t.Logf("%s:\n%s", page, script)
		e2e.Shell(t, dir, adapt(script), append(environment, "no_proxy=*")...).Succeeded()
	}
	started := map[string]*e2e.Cluster{}
	for _, name := range []string{"first", "trial", "by-device", "healing", "growing"} {
		started[name] = e2e.New(t) // so that each is stopped in the end
		check(t, os.Symlink(started[name].Dir, filepath.Join(dir, name)))
	}
	writeInputs(t, dir)
	run("README.md", e2e.Recipe(t, "README.md", "sluice up")+e2e.Recipe(t, "README.md", "sluice down"))

	// The later pages take a cluster for granted.
	c := e2e.Up(t, "--secure", "--synthetic-series", "10000")
	credentials := filepath.Join(c.Dir, "credentials")
	token, err := os.ReadFile(filepath.Join(credentials, "admin.token"))
	check(t, err)
	settings := []string{
		"URL=" + c.URL, "ROOT_3=" + c.URL, "SLUICE_SERVER=" + c.URL, "SLUICE_TOKEN=" + strings.TrimSpace(string(token)),
		"SLUICE_CA_FILE=" + filepath.Join(credentials, "ca.pem"), "LAKE=" + filepath.Join(dir, "lake"), "CURL_HOME=" + dir,
	}
	curlrc := fmt.Sprintf("cacert = %q\noauth2-bearer = %q\n", filepath.Join(credentials, "ca.pem"), strings.TrimSpace(string(token)))
	check(t, os.WriteFile(filepath.Join(dir, ".curlrc"), []byte(curlrc), 0o600))

	_, table, _ := strings.Cut(readme, "## The manual")
	for _, link := range regexp.MustCompile(`\((docs/[\w-]+\.md)\)`).FindAllStringSubmatch(table, -1) {
		page := link[1]
		if slices.Contains(otherPages, page) || !strings.Contains(e2e.RepositoryFile(t, page), "```sh") {
			continue
		}
		for _, block := range e2e.Snippets(t, page, "sh") {
			switch {
			case needsMore.MatchString(block.Text):
			case slices.ContainsFunc(needsAnEvent, func(text string) bool { return strings.Contains(block.Text, text) }):
			case strings.Contains(block.Text, "sluice start"):
				up, rest, _ := strings.Cut(block.Text, "\n")
				run(page, up)
				started["trial"].Kill("leaf-0")
				run(page, rest)
			case strings.Contains(block.Text, "--mapping"): // the reader has edited the draft
				check(t, os.WriteFile(filepath.Join(dir, "feed.json"), []byte(e2e.Snippets(t, page, "json")[0].Text), 0o666))
				run(page, block.Text, settings...)
			case strings.Contains(block.Text, "sluice up"): // a cluster of its own, without credentials
				run(page, block.Text)
			default:
				run(page, block.Text, settings...)
			}
		}
	}
	if ran < 28 {
		t.Errorf("only %d blocks have run", ran)
	}
}

// adapt does what the manual's comments and placeholders ask of the reader.
func adapt(script string) string {
	return strings.NewReplacer(
		"go install", "#", "/tmp/sluice", "first",
		"sluice export --server $ROOT_3 --plan job.json --part 3", "seq 0 7 | xargs -I N sluice export --server $ROOT_3 --plan job.json --part N",
		"sluice cancel", "#", `"db7"`, `"127.0.0.1"`,
	).Replace(script)
}

// writeInputs makes the files that the manual shows or takes for granted.
func writeInputs(t *testing.T, dir string) {
	tables := e2e.Snippets(t, "docs/importing.md", "csv")
	yesterday := time.Now().UTC().AddDate(0, 0, -1).Format("02.01.2006")
	meters := strings.ReplaceAll(tables[0].Text, "13.01.2027", yesterday)
	for name, text := range map[string]string{
		"meters.csv":  meters,
		"north.csv":   tables[3].Text,
		"revised.csv": "date;time;feeder;kw\n" + yesterday + ";10:30;f1;42,5\n",
	} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666))
	}
}
