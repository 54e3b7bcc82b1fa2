package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/importer"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// TestEachTableGivesItsSamplesOrACommandThatDoes runs the files in testdata/samples. A case is the word import, a line
// with any flags, and a line for each file, with its path and its text as a Go string. It expects one of:
//
//	the samples              which the command must save as it stands
//	$ FLAG..., the samples   the command must save nothing, and print one with these flags that saves the samples
//	refused                  the command must save nothing
//
// The samples were first recorded from the release 94bc2de8, and differ only in the letter case of reserved names.
// Do not rewrite them: a change means that a job which worked there now saves something else.
func TestEachTableGivesItsSamplesOrACommandThatDoes(t *testing.T) {
	long.Only(t)
	datadriven.Walk(t, "testdata/samples", func(t *testing.T, path string) {
		t.Parallel()
		cluster := newEmptyCluster(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			dir, flags := t.TempDir(), ""
			for line := range strings.Lines(d.Input + "\n") {
				name, rest, _ := strings.Cut(strings.TrimSpace(line), ": ")
				if name == "flags" {
					flags = rest
					continue
				}
				text, err := strconv.Unquote(rest)
				if err != nil {
					d.Fatalf(t, "%s: %v", name, err)
				}
				writeTable(t, filepath.Join(dir, name), text)
			}
			status, printed := runInShell(t, fmt.Sprintf("sluice import --server %s %s '%s'", cluster.URL, flags, dir))
			if saved := cluster.take(); status == 0 || saved != "" {
				checkDraft(t, d, cluster, flags, dir, saved)
				checkRows(t, d, cluster, flags, dir, saved)
				return saved
			}
			answer, _, _ := strings.Cut(strings.TrimPrefix(d.Expected, "$ "), "\n")
			for line := range strings.Lines(printed) {
				if strings.HasPrefix(line, "  "+os.Args[0]) && strings.HasSuffix(line, " "+answer+" "+dir+"\n") {
					runInShell(t, line)
					saved := cluster.take()
					checkDraft(t, d, cluster, flags+" "+answer, dir, saved)
					checkRows(t, d, cluster, flags+" "+answer, dir, saved)
					return "$ " + answer + "\n" + saved
				}
			}
			if answer != "refused" {
				return printed
			}
			return answer
		})
	})
}

// checkDraft drafts a mapping from a command of one table, and confirms its guesses. It must save what the command did.
func checkDraft(t *testing.T, d *datadriven.TestData, cluster *emptyCluster, flags, dir, want string) {
	if strings.Count(d.Input, `: "`) > 1 {
		return
	}
	file := filepath.Join(t.TempDir(), "mapping.json")
	_, preview := runInShell(t, fmt.Sprintf("sluice import --dry-run --draft '%s' %s '%s'", file, flags, dir))
	if strings.Contains(preview, importer.ErrNoTable.Error()) {
		return
	}
	draft, _ := os.ReadFile(file) // or the import fails
	writeTable(t, file, strings.ReplaceAll(string(draft), `"? `, `"`))
	// These say something of one input, and so have no place in a mapping.
	ownFlags := strings.Join(regexp.MustCompile(`--unchecked|--as-raw|--repeated-hour unbroken`).FindAllString(flags, -1), " ")
	_, printed := runInShell(t, fmt.Sprintf("sluice import --server %s --mapping '%s' %s '%s'", cluster.URL, file, ownFlags, dir))
	if got := cluster.take(); got != want {
		t.Errorf("%s: the draft %s%s%ssaves\n%s", d.Pos, draft, preview, printed, got)
	}
}

// checkRows imports each row of a lone table by itself, as a correction would. It may save only what the whole table did.
func checkRows(t *testing.T, d *datadriven.TestData, cluster *emptyCluster, flags, dir, whole string) {
	const fewRows = 8
	path := filepath.Join(dir, "t.csv")
	text, err := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	// Under these flags the first line may be a title, or the user has said which of two rows a lone one is.
	isSettled := regexp.MustCompile(`--drop-label title|--duplicates|--repeated-hour (first|last)`).MatchString(flags)
	if err != nil || strings.Count(d.Input, `: "`) > 1 || len(lines) < 3 || isSettled {
		return
	}
	for _, row := range lines[1:min(len(lines), 1+fewRows)] {
		writeTable(t, path, lines[0]+"\n"+row)
		runInShell(t, fmt.Sprintf("sluice import --server %s %s '%s'", cluster.URL, flags, dir))
		for sample := range strings.Lines(cluster.take()) {
			if !strings.Contains(whole, sample) {
				t.Errorf("%s: under %q, the row %q by itself saves %s", d.Pos, lines[0], row, sample)
			}
		}
	}
}

// An emptyCluster has no samples to read, and records those that it is sent.
type emptyCluster struct {
	*httptest.Server
	mu    sync.Mutex
	saved []string
}

func newEmptyCluster(t *testing.T) *emptyCluster {
	c := new(emptyCluster)
	c.Server = httptest.NewServer(c)
	t.Cleanup(c.Close)
	return c
}

func (c *emptyCluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path == fetch.SeriesPath:
		fmt.Fprint(w, `{"status":"success","data":[]}`)
	case r.URL.Path == result.ShardsPath:
		_ = json.NewEncoder(w).Encode(result.View{})
	case r.URL.Path == "/api/v1/export":
		expired := fault.New(fault.BadRequest, "everything has expired")
		expired.EarliestStart = new(series.MaxTime)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(map[string]any{"error": expired})
	case r.Header.Get("Content-Type") == writeproto.ChunksType:
		w.WriteHeader(http.StatusUnsupportedMediaType)
	default:
		c.record(r.Body)
		w.WriteHeader(http.StatusNoContent)
	}
}

// record notes nothing of a request that it cannot read, which fails the test.
func (c *emptyCluster) record(body io.Reader) {
	compressed, _ := io.ReadAll(body)
	message, _ := s2.Decode(nil, compressed)
	request, _ := writeproto.Survey(writeproto.V1, message)
	decoder := writeproto.NewDecoder(request)
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, samples, err := decoder.Next(); err == nil; key, samples, err = decoder.Next() {
		for i, at := range samples.Times {
			c.saved = append(c.saved, fmt.Sprintln(key, time.UnixMilli(at).UTC().Format(time.RFC3339Nano), samples.Values[i]))
		}
	}
}

// take returns a line for each sample since the last call.
func (c *emptyCluster) take() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	saved := c.saved
	c.saved = nil
	slices.Sort(saved)
	return strings.Join(saved, "")
}
