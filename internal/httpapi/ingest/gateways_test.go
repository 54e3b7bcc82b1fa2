package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/format/gateway/influx"
	"kestrelgrid.example/sluice/internal/format/gateway/otlp"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

func zipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return out.String()
}

// record makes the fixture keep a line for each sample that it saves.
func (f *fixture) record() *[]string {
	saved := new([]string)
	f.save = inBatches(func(ctx context.Context, batch []write.Series, held int64) (write.Result, error) {
		for _, s := range batch {
			for i, t := range s.Times {
				*saved = append(*saved, fmt.Sprintf("%v %v @%d", s.Key, s.Values[i], t))
			}
		}
		return saveNothing(ctx, batch, held)
	})
	return saved
}

func (f *fixture) unsaved(endpoint, reason string) float64 {
	return testutil.ToFloat64(f.metrics.unsaved.WithLabelValues(endpoint, reason))
}

func TestLinesArriveWholeInEveryEncoding(t *testing.T) {
	f := newFixture(t)
	for _, count := range []int{0, 1, 60_000} { // the last is bulk, and takes several writes
		var lines strings.Builder
		var want []string
		for i := range count {
			fmt.Fprintf(&lines, "grid,meter=m%d,substation=the-long-name-of-a-substation kw=%d %d\n", i, i, i)
			want = append(want, fmt.Sprintf(`{__name__="grid_kw",db="d",meter="m%d",substation="the-long-name-of-a-substation"} %d @%d`, i, i, i*1000))
		}
		text := lines.String()
		if len(text) > f.limits.wholeBody {
			text = text[:strings.LastIndexByte(text[:f.limits.wholeBody/2], '\n')+1]
			want = want[:strings.Count(text, "\n")]
		}
		for name, c := range map[string]struct{ encoding, body string }{
			"plain": {"", text}, "gzip": {"gzip", zipped(text)}, "two members": {"gzip", zipped(text[:len(text)/2]) + zipped(text[len(text)/2:])},
		} {
			for _, body := range []io.Reader{strings.NewReader(c.body), struct{ io.Reader }{strings.NewReader(c.body)}} { // the second has no length
				saved := f.record()
				f.postTo("/api/v2/write?org=o&bucket=d&precision=s", body, "Content-Encoding", c.encoding).Expect(t, http.StatusNoContent, "")
				if !slices.Equal(*saved, want) {
					t.Errorf("%s: %d samples were saved, want %d", name, len(*saved), len(want))
				}
			}
		}
	}
}

func TestEachRetentionPolicyHasSeriesOfItsOwn(t *testing.T) {
	f := newFixture(t)
	saved := f.record()
	for _, policy := range []string{"", "autogen", "hourly"} {
		f.postTo("/write?db=grid&rp="+policy, strings.NewReader("m value=1 0")).Expect(t, http.StatusNoContent, "")
	}
	const usual = `{__name__="m",db="grid"} 1 @0`
	if want := []string{usual, usual, `{__name__="m",db="grid",rp="hourly"} 1 @0`}; !slices.Equal(*saved, want) {
		t.Errorf("saved %q, want %q", *saved, want)
	}
}

func TestARetriedLineWithoutATimeIsSavedOnce(t *testing.T) {
	knownbug.Expect(t, "the retry has another time", func(t *testing.T) {
		var times []int64
		for range 2 { // a sender retries at any server
			f := newFixture(t)
			f.save = inBatches(func(_ context.Context, batch []write.Series, _ int64) (write.Result, error) {
				times = append(times, batch[0].Times...) // one shard has saved its part
				return write.Result{}, fault.New(fault.Unavailable, "another shard has no leader")
			})
			f.postTo("/write", strings.NewReader("m value=1"))
			time.Sleep(2 * time.Millisecond)
		}
		if len(slices.Compact(times)) > 1 {
			t.Errorf("the retry has another time: %v", times)
		}
	})
}

func TestBodiesThatCannotBeReadSaveNothing(t *testing.T) {
	f := newFixture(t)
	saved, line := f.record(), zipped("m a=1\n")
	huge := strings.Repeat("\n", f.limits.message)
	for name, c := range map[string]struct {
		query, encoding, body string
		status                int
		phrase                string
	}{
		"precision":        {"precision=d", "", "m a=1", 400, "precision is"},
		"two databases":    {"db=a&bucket=b", "", "m a=1", 400, "give one of them"},
		"ignore_text":      {"ignore_text=please", "", "m a=1", 400, "ignore_text is"},
		"zstd":             {"", "zstd", "m a=1", 415, "only gzip"},
		"not gzip":         {"", "gzip", "m a=1 1767225600000000000", 400, "gzip's format"},
		"cut short":        {"", "gzip", line[:len(line)-5], 400, "gzip's format"},
		"a wrong checksum": {"", "gzip", line[:len(line)-8] + "\x00\x00\x00\x00" + line[len(line)-4:], 400, "checksum"},
		"a long body":      {"", "", huge, 413, "the body exceeds"},
		"a bomb":           {"", "gzip", zipped(huge + "m a=1"), 413, "the decompressed body exceeds"},
		"a hidden bomb":    {"", "gzip", zipped(huge) + line, 413, "the decompressed body exceeds"},
	} {
		t.Run(name, func(t *testing.T) {
			f.postTo("/write?"+c.query, struct{ io.Reader }{strings.NewReader(c.body)}, "Content-Encoding", c.encoding).Expect(t, c.status, c.phrase)
		})
	}
	if len(*saved) > 0 {
		t.Errorf("saved %q", *saved)
	}
}

func TestTextIsRefusedOrIgnoredButAlwaysCounted(t *testing.T) {
	f := newFixture(t)
	saved := f.record()
	const lines = `m kw=1,state="ok" 1000000`
	f.postTo("/write", strings.NewReader(lines)).Expect(t, 400, `"error":"1 samples were saved, and the rest refused: line 1, field \"state\"`)
	f.postTo("/write?ignore_text=true", strings.NewReader(lines)).Expect(t, 204, "")
	f.postTo("/write?ignore_text=true", strings.NewReader(`m state="ok",n=9007199254740993i`)).Expect(t, 400, "more digits")
	for reason, want := range map[string]float64{"text": 1, "ignored_text": 2, "inexact_integer": 1, "other": 0} {
		if got := f.unsaved(influxEndpoint, reason); got != want {
			t.Errorf("%v samples are counted as %s, want %v", got, reason, want)
		}
	}
	if len(*saved) != 2 {
		t.Errorf("saved %q", *saved)
	}
}

func gaugeRequest(points string) string {
	return `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"kw","gauge":{"dataPoints":[` + points + `]}}]}]}]}`
}

func TestOTLPAnswersInTheRequestsEncoding(t *testing.T) {
	f := newFixture(t)
	const good = `{"timeUnixNano":"1000000","asInt":"1"}`
	asJSON := func(text string) promtest.Reply {
		return f.postTo(otlpPath, strings.NewReader(zipped(text)), "Content-Type", "application/json; charset=utf-8", "Content-Encoding", "gzip")
	}
	asProtobuf := func(message []byte) promtest.Reply {
		return f.postTo(otlpPath, bytes.NewReader(message), "Content-Type", string(otlp.Protobuf))
	}
	asJSON(gaugeRequest(good)).Expect(t, 200, "{}")
	asJSON(gaugeRequest(good+",{},{}")).Expect(t, 200, `"rejectedDataPoints":"2"`)
	asJSON("[]").Expect(t, 400, `{"code":3,"message":"the body is not an OTLP request`)
	f.postTo(otlpPath, strings.NewReader("{}")).Expect(t, 415, "the Content-Type is")

	message, err := otlp.FromJSON([]byte(gaugeRequest(good + ",{}")))
	if err != nil {
		t.Fatal(err)
	}
	asProtobuf(nil).Expect(t, 200, "")
	asProtobuf(message).Expect(t, 200, "\x08\x01\x12")
	asProtobuf(message[:len(message)-1]).Expect(t, 400, "\x08\x03\x12")
	asProtobuf([]byte("\x0a\x03\x12\x01\xff")).Expect(t, 400, "malformed protobuf")
}

func TestGatewaysAreToldToRepeatWhatMayYetBeSaved(t *testing.T) {
	f := newFixture(t)
	for _, code := range []fault.Code{fault.MemoryBudget, fault.ShardUnavailable, fault.Internal, fault.BadRequest} {
		f.save = inBatches(func(context.Context, []write.Series, int64) (write.Result, error) {
			return write.Result{}, fault.New(code, "not now")
		})
		f.postTo("/write", strings.NewReader(`m a=1,b="text"`)).Expect(t, 503, "not now")
		f.postTo(otlpPath, strings.NewReader(gaugeRequest(`{},{"timeUnixNano":1,"asInt":1}`)), "Content-Type", "application/json").Expect(t, 503, "not now")
	}
	if got := f.unsaved(influxEndpoint, "text"); got != 0 {
		t.Errorf("%v refusals are counted for requests that will come again", got)
	}
}

func TestSamplesInTheFutureAreSavedAndCounted(t *testing.T) {
	f := newFixture(t)
	saved, now := f.record(), time.Now().Unix()
	f.postTo("/write?precision=s", strings.NewReader(fmt.Sprintf("m a=1 %d\nm a=1,b=2 %d", now+60, now+3600))).Expect(t, 204, "")
	if got := testutil.ToFloat64(f.metrics.future); got != 2 || len(*saved) != 3 {
		t.Errorf("%v samples are counted, and %d saved; want 2 and 3", got, len(*saved))
	}
}

func TestTheFirstLineOfARefusalNamesItsCause(t *testing.T) {
	var tally receipt
	tally.refuse(errors.New("first cause"))
	tally.refuse(errors.New("second cause"))
	if line, _, _ := strings.Cut(tally.err().Error(), "\n"); !strings.HasSuffix(line, "first cause") {
		t.Errorf("the first line is %q", line)
	}
}

// nested wraps content in fields of the given numbers, the innermost last.
func nested(content string, numbers ...protofield.Tag) string {
	for _, number := range slices.Backward(numbers) {
		content = string(protofield.AppendBytes(nil, number<<3|protofield.Bytes, []byte(content)))
	}
	return content
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves the pools' victims
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestDecodersStayWithinTheirReservations(t *testing.T) {
	const size = 1 << 20
	fill := func(part string) string { return strings.Repeat(part, size/len(part)) }
	point := func(kind protofield.Tag, fields string) string {
		return nested(nested("m", 1)+nested("\x10\x02"+nested("\x19\x01\x00\x00\x00\x00\x00\x00\x01"+fields, 1), kind), 1, 2, 2)
	}
	var names strings.Builder
	for i := range size / 100 {
		names.WriteString(point(5, nested(nested(fmt.Sprintf("a.%060d", i), 1)+nested("v", 2, 1), 7)))
	}
	lines, asProtobuf, asJSON := lineProtocol{influx.Options{Precision: 1}}, &otlpRequest{encoding: otlp.Protobuf}, &otlpRequest{encoding: otlp.JSON}
	for name, c := range map[string]struct {
		format  format
		message string
	}{
		"fields":        {lines, "m " + fill("a=1,")[:influx.MaxLineBytes-8] + "a=1"},
		"few fields":    {lines, "m " + strings.Repeat("a=1,", influx.MaxFields-1) + "a=1"},
		"tags":          {lines, "m" + fill(",a=1")[:influx.MaxLineBytes-8] + " a=1"},
		"escapes":       {lines, `m a="` + fill(`\"`)[:influx.MaxLineBytes-8] + `"`},
		"bad UTF-8":     {lines, `m a="` + fill("\xff")[:influx.MaxLineBytes-8] + `"`},
		"empty points":  {asProtobuf, nested(fill("\x0a\x00"), 1, 2, 2, 5)},
		"attributes":    {asProtobuf, point(5, fill(nested(nested("a", 1)+nested("\x18\x01", 2), 7)))},
		"a wide value":  {asProtobuf, point(5, nested(nested("a", 1)+nested(fill("\x0a\x00")[:30_000], 2, 5), 7))},
		"buckets":       {asProtobuf, point(9, nested(fill("\x00")[:8*otlp.MaxBuckets], 6)+nested(fill("\x00")[:8*otlp.MaxBuckets], 7))},
		"quantiles":     {asProtobuf, point(11, fill("\x32\x00"))},
		"many names":    {asProtobuf, names.String()},
		"empty objects": {asJSON, gaugeRequest(fill("{},") + "{}")},
		"zeros":         {asJSON, strings.Replace(gaugeRequest(`{"bucketCounts":[`+fill("0,")+"0]}"), "gauge", "histogram", 1)},
	} {
		_, _ = otlp.FromJSON([]byte("{}")) // the first call builds the schema
		content := []byte(c.message)
		before := liveHeap()
		next, err := c.format.open(content)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var peak int64
		for n := 1; !errors.Is(err, io.EOF); n++ {
			if _, _, err = next(); n&(n-1) == 0 && (n < 4 || n > 1000) {
				peak = max(peak, liveHeap()-before)
			}
		}
		if reserved := c.format.decodingBytes(len(content)); peak > reserved {
			t.Errorf("%s: the decoder holds %d bytes, and %d are reserved", name, peak, reserved)
		}
		runtime.KeepAlive(next)
	}
}

func FuzzGzipBody(f *testing.F) {
	f.Add([]byte(zipped("m a=1\n")))
	f.Add([]byte(zipped("m a=1\nm b") + zipped("=2")))
	server := newIdleFixture(f)
	f.Fuzz(func(t *testing.T, body []byte) {
		request, answer := httptest.NewRequest(http.MethodPost, "/write", bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Encoding", "gzip")
		server.mux.ServeHTTP(answer, request)
		if !slices.Contains([]int{204, 400, 413}, answer.Code) || server.ledger.Reserved() != 0 {
			t.Fatalf("got %d %s, and %d bytes stay reserved", answer.Code, answer.Body, server.ledger.Reserved())
		}
	})
}

func TestAGatewaysRequestGivesTheSameKeysWhenItIsReadAgain(t *testing.T) {
	f := newFixture(t)
	f.ledger = flow.NewLedger(1 << 30) // on the smallest budget, a write keeps its keys
	var first, second []string
	f.save = func(_ context.Context, _ wire.Kind, source write.Source, _ int64) (write.Result, error) {
		first, second = nil, nil
		mayReread := source.CanReread()
		source.Read(func(key series.Key, _ *chunk.Samples) bool { first = append(first, key.String()); return true })
		source.Shrink(0, mayReread)
		return write.Result{}, source.Reread(func(key series.Key) { second = append(second, key.String()) })
	}
	for path, text := range map[string]string{
		"/write": "kw,site=b note=\"text\",value=1",
		otlpPath: gaugeRequest(`{},{"timeUnixNano":1,"asInt":1}`),
	} {
		f.postTo(path+"?extra_label=site=a", strings.NewReader(zipped(text)), "Content-Type", "application/json", "Content-Encoding", "gzip")
		if want := []string{`{__name__="kw",site="a"}`}; !slices.Equal(first, want) || !slices.Equal(second, want) {
			t.Errorf("%s gives %q, and then %q", path, first, second)
		}
	}
	if got := f.unsaved(influxEndpoint, "text"); got != 1 {
		t.Errorf("one refusal is counted %v times", got)
	}
}
