package importer

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	arrowgo "github.com/apache/arrow-go/v18/arrow"
	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/files"
)

// blamesTheFile matches what must not be said of a file that could not be read.
var blamesTheFile = regexp.MustCompile(`cut short|damaged|not whole|has changed|--unchecked|from a pipe|one file of an export`)

// soundFiles returns sound inputs of every kind, by their keys in a bucket.
func soundFiles(t *testing.T) map[string]string {
	type row struct {
		Time int64   `parquet:"time"`
		KW   float64 `parquet:"kw"`
	}
	fields := []arrowgo.Field{{Name: "time", Type: arrowgo.PrimitiveTypes.Int64}, {Name: "kw", Type: arrowgo.PrimitiveTypes.Float64}}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := io.WriteString(w, rows(50))
	must(t, cmp.Or(err, w.Close()))
	encoder, err := zstd.NewWriter(nil)
	must(t, err)
	texts := map[string]string{
		"csv/t": rows(5), "gzip/t": packed.String(), "zstd/t": string(encoder.EncodeAll([]byte(rows(50)), nil)),
		"arrow/t":   arrowTable(t, true, fields, `[{"time": 1798972200, "kw": 1.5}]`),
		"arrows/t":  arrowTable(t, false, fields, `[{"time": 1798972200, "kw": 1.5}]`),
		"parquet/t": parquetTable(t, []row{{1798972200, 1.5}}),
	}
	exports := os.DirFS("testdata/exports")
	must(t, fs.WalkDir(exports, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(exports, name)
		texts[name] = string(content)
		return err
	}))
	return texts
}

// inBucket serves some texts as s3://lake.
func inBucket(t *testing.T, texts map[string]string, mishap func(*http.Request) s3test.Mishap) {
	store, objects := &s3test.Memory{Mishap: mishap}, make(map[string]s3test.Object)
	for key, text := range texts {
		objects[key] = s3test.Object{Content: []byte(text), ETag: `"1"`}
	}
	store.Restore(objects)
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	for _, setting := range s3test.Environment(server.URL) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// Each request in turn is refused. The result must be right, or the error must be the store's.
func TestARefusedRequestIsNoDamage(t *testing.T) {
	long.Only(t)
	const once = time.Nanosecond
	var requests, refused atomic.Int64
	texts := soundFiles(t)
	inBucket(t, texts, func(*http.Request) s3test.Mishap {
		if requests.Add(1) == refused.Load() {
			return s3test.Refuse(http.StatusServiceUnavailable, "SlowDown")
		}
		return nil
	})
	imports := func(paths ...string) string {
		var notes string
		got, report := delivered(t, Config{Paths: paths, RetryFor: once, Note: func(note string) { notes += note }})
		return fmt.Sprint(got, notes, report)
	}
	runs := make(map[string]func() string)
	for key := range texts {
		folder, _, _ := strings.Cut(key, "/")
		runs["import "+key] = func() string { return imports("s3://lake/" + key) }
		runs["import "+folder] = func() string { return imports("s3://lake/" + folder) }
		if strings.HasPrefix(folder, "export") {
			runs["verify "+folder] = func() string {
				found, findErr := files.FindVia(t.Context(), s3.Link{Patience: once}, []string{"s3://lake/" + folder})
				verified, err := found.Verify(t.Context())
				if err := cmp.Or(findErr, err); err != nil {
					return "!" + err.Error()
				}
				return string(verified[0].Trailer.Line())
			}
		}
	}
	for name, run := range runs {
		refused.Store(0)
		requests.Store(0)
		want := run()
		if want[0] == '!' {
			t.Fatalf("%s: %s", name, want)
		}
		for n := range requests.Load() {
			refused.Store(n + 1)
			requests.Store(0)
			if got := run(); got != want && (got[0] != '!' || !strings.Contains(got, "answers 503") || blamesTheFile.MatchString(got)) {
				t.Errorf("%s, without request %d: %.300s", name, n+1, got)
			}
		}
	}
}

func TestAStreamThatFailsIsNoDamage(t *testing.T) {
	failure := &fs.PathError{Op: "read", Path: "the disk", Err: syscall.EIO}
	for key, text := range soundFiles(t) {
		if got, _ := delivered(t, piped(text)); got[0] == '!' { // it is no stream
			continue
		}
		for n := 0; n <= len(text); n += 1 + len(text)/100 {
			stdin := io.MultiReader(strings.NewReader(text[:n]), iotest.ErrReader(failure))
			_, _, err := DryRun(t.Context(), Config{Paths: []string{Stdin}, Stdin: stdin})
			if !errors.Is(err, failure) || blamesTheFile.MatchString(err.Error()) {
				t.Errorf("%s, after %d of %d bytes: %v", key, n, len(text), err)
				break
			}
		}
	}
}

func TestAFolderInABucketTakesFewRequests(t *testing.T) {
	const count = 20
	texts := make(map[string]string)
	for i := range count {
		texts[filepath.Join("drop", fmt.Sprint(i, ".csv"))] = rows(2)
	}
	var requests atomic.Int64
	inBucket(t, texts, func(*http.Request) s3test.Mishap { requests.Add(1); return nil })
	for _, path := range []string{"s3://lake/drop", "s3://lake/drop/*.csv"} {
		requests.Store(0)
		if got, _ := delivered(t, Config{Paths: []string{path}}); got[0] == '!' || requests.Load() > 8*count {
			t.Errorf("%s took %d requests, and gives %.100s", path, requests.Load(), got)
		}
	}
}

func TestRetryForBoundsTheTriesOfABucket(t *testing.T) {
	var requests atomic.Int64
	inBucket(t, nil, func(*http.Request) s3test.Mishap {
		requests.Add(1)
		return s3test.Refuse(http.StatusServiceUnavailable, "SlowDown")
	})
	if got, _ := delivered(t, Config{Paths: []string{"s3://lake/t"}, RetryFor: time.Millisecond}); got[0] != '!' || requests.Load() > 3 {
		t.Errorf("%d requests give %s", requests.Load(), got)
	}
}
