package cli

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestDays(t *testing.T) {
	now := time.Date(2027, 1, 4, 23, 30, 0, 0, time.UTC)
	for _, c := range []struct {
		day, zone, start string
		hours            int64
	}{
		{"yesterday", "", "2027-01-03T00:00:00Z", 24},
		{"yesterday", "Europe/Oslo", "2027-01-03T23:00:00Z", 24},
		{"2027-03-28", "Europe/Oslo", "2027-03-27T23:00:00Z", 23},
		{"2026-10-25", "Europe/Oslo", "2026-10-24T22:00:00Z", 25},
		{"2018-11-04", "America/Sao_Paulo", "2018-11-04T03:00:00Z", 23}, // no midnight
		{"2018-02-17", "America/Sao_Paulo", "2018-02-17T02:00:00Z", 25},
		{"2023-11-05", "America/Havana", "2023-11-05T04:00:00Z", 25}, // two midnights
		{"2027-01-03", "Pacific/Kiritimati", "2027-01-02T10:00:00Z", 24},
	} {
		start, end, err := (&rangeFlags{day: c.day, zone: c.zone}).resolve(now)
		if got := time.UnixMilli(start).UTC().Format(time.RFC3339Nano); err != nil || got != c.start || end-start+1 != c.hours*time.Hour.Milliseconds() {
			t.Errorf("%s in %s has %d ms from %s; %v", c.day, c.zone, end-start+1, got, err)
		}
	}
}

func TestRanges(t *testing.T) {
	now := time.Date(2027, 1, 4, 23, 30, 0, 0, time.UTC)
	for flags, want := range map[rangeFlags]string{
		{start: "-7d", end: "now"}:                                   "2026-12-28T23:30:00Z 2027-01-04T23:30:00Z",
		{start: "now-1h30m", end: "-1m"}:                             "2027-01-04T22:00:00Z 2027-01-04T23:29:00Z",
		{start: "-5", end: "0"}:                                      "1969-12-31T23:59:55Z 1970-01-01T00:00:00Z",
		{start: "2027-01-01", end: "2027-01-03"}:                     "2027-01-01T00:00:00Z 2027-01-03T23:59:59.999Z",
		{start: "2027-01-01", end: "yesterday", zone: "Europe/Oslo"}: "2026-12-31T23:00:00Z 2027-01-04T22:59:59.999Z",
		{allTime: true}:                                              "0001-01-01T00:00:00Z 9999-12-31T23:59:59.999Z",
	} {
		start, end, err := flags.resolve(now)
		text := func(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }
		if got := text(start) + " " + text(end); err != nil || got != want {
			t.Errorf("%+v gives %s, %v; want %s", flags, got, err, want)
		}
	}
}

// exportWith runs the command, and returns what its last line on standard error says.
func exportWith(t *testing.T, url string, args ...string) (status int, stdout string, trailer result.Trailer, err error) {
	var out, errs bytes.Buffer
	status = Run(t.Context(), append([]string{"export", "--server", url}, args...), &out, &errs)
	lines := strings.Split(strings.TrimSpace(errs.String()), "\n")
	trailer, err = result.ParseEnding([]byte(lines[len(lines)-1]))
	return status, out.String(), trailer, err
}

func TestExportUsage(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{})
	t.Chdir(t.TempDir())
	for args, want := range map[string]string{
		"--match {":                       "--match",
		"--start 0":                       "either --day",
		"--tz Oslo":                       "Europe/Oslo",
		"--day 3/1/27":                    "2027-01-03",
		"--format xml":                    "not one of",
		"--format none --out x":           "no --out",
		"--format parquet":                "folder",
		"--resume":                        "--out",
		"--out x.arrow.gz":                "ndjson and csv",
		"--compression rar":               "not gzip",
		"--plain-values":                  "goes with parquet",
		"--label-columns a":               "goes with",
		"--out x --label-columns value":   "--label-columns",
		"--agg max":                       "needs a step",
		"--step 0":                        "1ms",
		"--parallel 0":                    "1 to 64",
		"--parallel 65":                   "1 to 64",
		"--after-time 5":                  "needs --after",
		"--plan p":                        "either --parts",
		"--plan p --part 0":               "holds the query",
		"--server localhost:80":           "http://HOST:PORT",
		"--threads 2":                     "unknown flag",
		"--all-time":                      "either --day",
		"--out gs://bucket/night":         "URL",
		"--out s3://":                     "s3://BUCKET/PREFIX",
		"--out s3://bucket/a/../b":        "no step",
		"--out s3://bucket/ --format csv": "its name",
		"--in-cluster --out night":        "needs --out s3://",
		"--in-cluster --out s3://bucket/night.csv": "writes parquet",
		"--out backup:/night":                      "remote path",
		"--out s3:lake/night":                      "s3://BUCKET/PREFIX",
		"--out S3:lake":                            "s3://BUCKET/PREFIX",
		"--out minio:lake/night":                   "remote path",
		"--out s3://lake/a\x01b":                   "control character",
		"--out me@host:night":                      "remote path",
		"--out=~/night":                            "no shell",
		"--out=":                                   "--out is empty",
		"--plan gs://b/p --parts 2":                "URL",
		"--min-series -1":                          "0 or more",
		"stray":                                    "stray",
	} {
		status, _, _, err := exportWith(t, server.URL, append([]string{"--match", "m", "--day", "today"}, strings.Fields(args)...)...)
		if status != 2 || !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: exit status %d with %v, want %q", args, status, err, want)
		}
	}
}

func TestExportStatuses(t *testing.T) {
	data := apitest.Generate(50, 2000)
	day := []string{"--match", "m", "--day", "2027-01-03"}
	whole, partial := apitest.Serve(t, apitest.Options{Data: data}), apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{7: {}}})

	status, stdout, trailer, err := exportWith(t, whole.URL, day...)
	if status != 0 || err != nil || trailer.Samples != 50*1440 || !strings.HasSuffix(stdout, string(trailer.Line())) {
		t.Errorf("exit status %d with %+v, %v", status, trailer, err)
	}
	status, _, trailer, _ = exportWith(t, partial.URL, append(day, "--allow-partial")...)
	if status != 3 || !trailer.Partial() {
		t.Errorf("exit status %d with %+v", status, trailer)
	}
	status, stdout, _, err = exportWith(t, partial.URL, day...)
	if status != 1 || !fault.Is(err, fault.Internal) || strings.Contains(stdout, "trailer") {
		t.Errorf("exit status %d with %v", status, err)
	}
}

func TestExportInParts(t *testing.T) {
	data := apitest.Generate(50, 100)
	server, dir := apitest.Serve(t, apitest.Options{Data: data}), t.TempDir()
	plan := filepath.Join(dir, "plan.json")
	if status, _, _, err := exportWith(t, server.URL, "--match", "m", "--day", "2027-01-03", "--plan", plan, "--parts", "3"); status != 0 {
		t.Fatal(err)
	}
	var parts []string
	for _, part := range []string{"2", "0", "1"} {
		parts = append(parts, filepath.Join(dir, part))
		if status, _, _, err := exportWith(t, server.URL, "--plan", plan, "--part", part, "--out", filepath.Join(dir, part)); status != 0 {
			t.Fatal(err)
		}
	}
	var out bytes.Buffer
	status := Run(t.Context(), slices.Concat([]string{"verify"}, parts), &out, &out)
	if want := (result.Trailer{Totals: data.Totals()}).Line(); status != 0 || !bytes.Contains(out.Bytes(), want) {
		t.Errorf("exit status %d with %s", status, &out)
	}
}
