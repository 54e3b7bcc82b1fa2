package export_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An answer is a whole response, and the error that ended its body.
type answer struct {
	*http.Response
	body []byte
	err  error
}

// get exports everything, but for the parameters that pairs replace.
func get(t testing.TB, server *apitest.Server, pairs ...string) answer {
	t.Helper()
	values := url.Values{"match[]": {"m"}, "start": {"0"}, "end": {"9999-01-01T00:00:00Z"}}
	for pair := range slices.Chunk(pairs, 2) {
		values.Set(pair[0], pair[1])
	}
	response, err := server.Client().PostForm(server.URL+"/api/v1/export", values)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return answer{response, body, err}
}

// read decodes a, and returns the length of each line or piece, what they add up to, and the trailer.
func (a answer) read() (lengths []int, totals series.Totals, trailer result.Trailer, err error) {
	var reader interface {
		Next() (series.Key, chunk.Samples, error)
		Trailer() result.Trailer
	} = ndjson.NewReader(bytes.NewReader(a.body))
	if a.Header.Get("Content-Type") == native.ContentType {
		reader = native.NewReader(bytes.NewReader(a.body))
	}
	var tally series.Tally
	for {
		key, samples, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return lengths, tally.Totals(), reader.Trailer(), a.err
		}
		if err != nil {
			return lengths, tally.Totals(), trailer, err
		}
		lengths = append(lengths, samples.Len())
		tally.Add(key, samples.Len(), samples.Summarize().Sum)
	}
}

func (a answer) require(t *testing.T, want apitest.Data) (lengths []int) {
	t.Helper()
	lengths, totals, trailer, err := a.read()
	if err != nil || totals != want.Totals() || trailer.Totals != totals {
		t.Fatalf("%s: got %+v with trailer %+v and error %v, want %+v", a.Status, totals, trailer, err, want.Totals())
	}
	return lengths
}

func eachFormat(t *testing.T, test func(t *testing.T, format string)) {
	for _, format := range []string{"ndjson", "native"} {
		t.Run(format, func(t *testing.T) { test(t, format) })
	}
}

func TestTheManualsExample(t *testing.T) {
	data := apitest.Data{{Key: apitest.Key("__name__", "grid_volts", "feeder", "f1"), Samples: chunk.Samples{
		Times: []int64{1767225600000, 1767225660000}, Values: []float64{230.41, math.NaN()},
	}}}
	want := `{"metric":{"__name__":"grid_volts","feeder":"f1"},"timestamps":[1767225600000,1767225660000],"values":[230.41,"NaN"]}
{"trailer":{"status":"complete","series":1,"samples":2,"checksum":"85b188d8ce2debf6","missing_shards":[]}}
`
	if got := get(t, apitest.Serve(t, apitest.Options{Data: data})); string(got.body) != want {
		t.Errorf("got\n%s", got.body)
	}
}

func TestSpecialValuesAndLabelsAreStrictJSON(t *testing.T) {
	stale := math.Float64frombits(series.StaleNaN)
	data := apitest.Data{{Key: apitest.Key("a", "\x00\"\\\n\u2028é"+strings.Repeat("\x02", 20_000)), Samples: chunk.Samples{
		Times:  []int64{1, 2, 3, 4, 5, 6, chunk.Window},
		Values: []float64{1, math.NaN(), math.Inf(1), math.Inf(-1), stale, math.Copysign(0, -1), stale},
	}}}
	got := get(t, apitest.Serve(t, apitest.Options{Data: data}))
	got.require(t, data)
	line, _, _ := bytes.Cut(got.body, []byte("\n"))
	if want := `"values":[1,"NaN","+Inf","-Inf","NaN",-0.0,"NaN"],"stale":[5,86400000]}`; !json.Valid(line) || !bytes.HasSuffix(line, []byte(want)) {
		t.Errorf("the line ends with %s", line[len(line)-len(want):])
	}
}

func TestLinesDoNotDependOnFrames(t *testing.T) {
	data := apitest.Generate(4, 2*result.MaxRun+1)
	for i, n := range []int{result.MaxRun, 1, result.MaxRun + 1} {
		data[i].Samples = data[i].Slice(0, n)
	}
	for _, frameBytes := range []int{1, 5000, 500_000} {
		lengths := get(t, apitest.Serve(t, apitest.Options{Data: data, FrameBytes: frameBytes})).require(t, data)
		if want := []int{65536, 1, 65536, 1, 65536, 65536, 1}; !slices.Equal(lengths, want) {
			t.Errorf("frames of %d bytes give lines of %v, want %v", frameBytes, lengths, want)
		}
	}
}

// A large result brings in the pool of formatters, if there is memory for one.
func TestTextIsTheSameWithAndWithoutMemory(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(1500, 1440)
	small := get(t, apitest.Serve(t, apitest.Options{Data: data, Memory: 370 << 10}))
	small.require(t, data)
	if large := get(t, apitest.Serve(t, apitest.Options{Data: data})); !bytes.Equal(small.body, large.body) {
		t.Error("the texts differ")
	}
}

func TestASlowReaderHoldsLittle(t *testing.T) {
	var server *apitest.Server
	var most int64
	server = apitest.Serve(t, apitest.Options{Data: apitest.Generate(100, 1440), OnFrame: func(context.Context, int) error {
		most = max(most, server.Ledger.Reserved())
		return nil
	}})
	get(t, server)
	if most == 0 || most > 210<<10 {
		t.Errorf("the handler reserved %d bytes", most)
	}
}

func TestKeyRanges(t *testing.T) {
	data := apitest.Generate(10, 100)
	server := apitest.Serve(t, apitest.Options{Data: data})
	eachFormat(t, func(t *testing.T, format string) {
		after, through := string(data[2].Key.AppendJSON(nil)), string(data[6].Key.AppendJSON(nil))
		get(t, server, "format", format, "after", after, "through", through).require(t, data[3:7])
		inside := slices.Clone(data[2:])
		inside[0].Samples = inside[0].Slice(41, 100)
		get(t, server, "format", format, "after", after, "after_time", fmt.Sprint(data[2].Times[40])).require(t, inside)
		get(t, server, "format", format, "end", "1").require(t, nil)
		get(t, server, "format", format, "shards", "3", "skip_shards", "3").require(t, nil)
	})
}

func TestPartialTrailers(t *testing.T) {
	data := apitest.Generate(100, 3000)
	cut := series.Cursor{Key: data[50].Key, Time: data[50].Times[1439]}
	shard := cut.Key.Shard(apitest.Shards)
	other := (shard + 1) % apitest.Shards
	server := apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{shard: cut, other: {}}})
	eachFormat(t, func(t *testing.T, format string) {
		got := get(t, server, "format", format, "allow_partial", "true")
		got.require(t, data.Without(shard, cut).Without(other, series.Cursor{}))
		for _, want := range []string{
			`"status":"partial"`, fmt.Sprintf(`{"shard":%d,"after":null}`, other),
			fmt.Sprintf(`{"shard":%d,"after":%s,"after_time":%d}`, shard, cut.Key.AppendJSON(nil), cut.Time),
		} {
			if !bytes.Contains(got.body, []byte(want)) {
				t.Errorf("the trailer lacks %s", want)
			}
		}
	})
}

func failAt(frame int, err error) func(context.Context, int) error {
	return func(_ context.Context, n int) error {
		if n == frame {
			return err
		}
		return nil
	}
}

func TestFailuresBeforeTheFirstByte(t *testing.T) {
	noQuorum := &fault.Error{Code: fault.ShardUnavailable, Message: "no quorum", Shards: []int{7}}
	eachFormat(t, func(t *testing.T, format string) {
		// The first frame holds only a Progress record.
		got := get(t, apitest.Serve(t, apitest.Options{FrameBytes: 1, OnFrame: failAt(1, noQuorum)}), "format", format)
		want := `{"error":{"code":"shard_unavailable","message":"no quorum","shards":[7]}}` + "\n"
		if got.StatusCode != http.StatusServiceUnavailable || string(got.body) != want {
			t.Errorf("got %s %s", got.Status, got.body)
		}

		// Only a request that may fit later is told to retry.
		busy := &fault.Error{Code: fault.MemoryBudget, NeededBytes: 1, LimitBytes: 2}
		for retry, options := range map[string]apitest.Options{"1": {FrameBytes: 1, OnFrame: failAt(1, busy)}, "": {Memory: 10 << 10}} {
			got = get(t, apitest.Serve(t, options), "format", format)
			if got.StatusCode != http.StatusTooManyRequests || got.Header.Get("Retry-After") != retry || !bytes.Contains(got.body, []byte(`"memory_budget"`)) {
				t.Errorf("got %s %v %s", got.Status, got.Header, got.body)
			}
		}
	})
}

func TestAFailureMidwayCutsTheResponse(t *testing.T) {
	long.Only(t)
	t.Run("plain", func(t *testing.T) { testAFailureMidway(t, false) })
	t.Run("TLS", func(t *testing.T) { testAFailureMidway(t, true) })
}

func testAFailureMidway(t *testing.T, hasTLS bool) {
	data := apitest.Generate(1500, 1440)
	eachFormat(t, func(t *testing.T, format string) {
		for _, frame := range []int{2, 40} { // before and after the pool of formatters has begun
			var log bytes.Buffer
			server := apitest.Serve(t, apitest.Options{
				Data: data, TLS: hasTLS, OnFrame: failAt(frame, fault.New(fault.ShardUnavailable, "no quorum")), Log: slog.New(slog.NewTextHandler(&log, nil)),
			})
			got := get(t, server, "format", format)
			server.Close() // which waits for the handler and its log line
			lengths, _, _, err := got.read()
			if !errors.Is(got.err, io.ErrUnexpectedEOF) || !fault.Is(err, fault.ShardUnavailable) || len(lengths) == 0 || bytes.Contains(got.body, []byte("trailer")) {
				t.Errorf("the body ended with %v, and its %d series with %v", got.err, len(lengths), err)
			}
			if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "outcome=shard_unavailable") {
				t.Errorf("the log is %s", &log)
			}
		}
	})
}

func TestDamagedSamplesNeverBecomeText(t *testing.T) {
	data := apitest.Generate(20, 1440)
	got := get(t, apitest.Serve(t, apitest.Options{Data: data, Tamper: func(frame []byte) { frame[len(frame)-100] ^= 1 }}))
	if _, _, _, err := got.read(); !fault.Is(err, fault.Internal) {
		t.Errorf("got %s, %v", got.Status, err)
	}
}

// Serve's clean-up hangs or fails if the handler outlives its client.
func TestAClientThatLeavesFreesEverything(t *testing.T) {
	data := apitest.Generate(3000, 1440)
	eachFormat(t, func(t *testing.T, format string) {
		for _, read := range []int64{1, 30 << 20} {
			server := apitest.Serve(t, apitest.Options{Data: data, OnFrame: func(ctx context.Context, n int) error {
				if n == 80 {
					<-ctx.Done()
				}
				return nil
			}})
			response, err := server.Client().Get(server.URL + "/api/v1/export?match[]=m&start=0&end=3000000000&format=" + format)
			if err != nil {
				t.Fatal(err)
			}
			if format == "native" {
				read /= 10
			}
			if _, err := io.CopyN(io.Discard, response.Body, read); err != nil {
				t.Error(err)
			}
			response.Body.Close()
		}
	})
}

func TestALongLineWithoutMemoryIsRefused(t *testing.T) {
	t.Parallel() // it waits for the memory first
	data := apitest.Generate(10, result.MaxRun)
	server := apitest.Serve(t, apitest.Options{Data: data, Memory: flow.MaxBuffer / 4})
	if got := get(t, server); got.StatusCode != http.StatusTooManyRequests {
		t.Errorf("got %s", got.Status)
	}
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{})
	for _, c := range []struct{ name, value, want string }{
		{"match[]", "{", "selector"},
		{"match[]", `{a=~".*"}`, "empty string"},
		{"match[]", `{a=~"("}`, "regular expression"},
		{"match[]", `{a=~"` + strings.Repeat("x{1000}", 10) + `"}`, "counted repeats"},
		{"match[]", "{a=~ # why\n`" + strings.Repeat("(xy){500}", 10) + "`}", "counted repeats"},
		{"match[]", "{a=~`\\pL{900}x`}", "when compiled"},
		{"match[]", "{a=~`" + strings.Repeat(`\pL`, 100) + "`}", "Unicode classes"},
		{"match[]", "{a=~`(?i)" + strings.Repeat(`[B-\x{1e900}]`, 100) + "`}", "Unicode classes"},
		{"match[]", "{" + strings.Repeat(`a="b",`, 5000) + "}", "matchers"},
		{"match[]", strings.Repeat("a", params.MaxSelectorBytes+1), "selectors take"},
		{"other", strings.Repeat("a", 1<<20), "parameters take"},
		{"start", "", "both needed"},
		{"start", "1798934400000", "not milliseconds"},
		{"start", "NaN", "outside the years"},
		{"start", "2027-01-03T00:00:00 01:00", "%2B"},
		{"end", "-1", "before start"},
		{"format", "csv", "sluice export"},
		{"step", "0", "1ms"},
		{"step", "-5", "between"},
		{"step", "1s", "steps"},
		{"agg", "max", "needs a step"},
		{"agg", "median", "not min"},
		{"allow_partial", "perhaps", "true or false"},
		{"shards", "16", "0 to 15"},
		{"shards", "", "0 to 15"},
		{"after", "m", "JSON object"},
		{"after_time", "5", "needs after"},
		{"shard_wait", "2h", "limit"},
		{"cluster", "other", "belongs to"},
	} {
		got := get(t, server, c.name, c.value)
		_, err := result.ParseEnding(got.body)
		if got.StatusCode != http.StatusBadRequest || !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s=%.40s gives %s %.200s, want %q", c.name, c.value, got.Status, got.body, c.want)
		}
	}
	if server.Opened.Load() != 0 {
		t.Error("a bad request reached the tree")
	}
}

func TestALongListOfNamesIsAllowed(t *testing.T) {
	names := make([]string, 5000)
	for i := range names {
		names[i] = fmt.Sprintf("feeder-%05d", i*7)
	}
	get(t, apitest.Serve(t, apitest.Options{}), "match[]", `{feeder=~"`+strings.Join(names, "|")+`",zone=~"[a-z]{2,8}"}`).require(t, nil)
}
