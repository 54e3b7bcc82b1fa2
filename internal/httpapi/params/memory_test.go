package params

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
)

// These tests read the heap, so they do not run in parallel.

// allocated returns what f allocates, garbage included.
func allocated(f func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// checkCovered allows for garbage: a slice that grows leaves four times its size behind, and under half is live at once.
func checkCovered(t *testing.T, what string, allocated, reserved int64) {
	t.Helper()
	const slack = 64 << 10 // which a connection's slot covers
	if allocated > 2*reserved+slack {
		t.Errorf("%.70q allocates %d bytes, with %d reserved", what, allocated, reserved)
	}
}

func numbered(format string, count int) string {
	var text strings.Builder
	for i := range count {
		text.WriteString(strings.ReplaceAll(format, "#", fmt.Sprintf("%x", i)))
	}
	return text.String()
}

func TestParsingTakesWhatWasReserved(t *testing.T) {
	long.Only(t)
	ledger, parsed := flow.NewLedger(2<<30), 0
	for _, shape := range [][3]string{
		{`{a="b"`, ",", "}"}, {"{", "a,", "}"}, {"{", "a ", "}"}, {"{", `a="#",`, "}"}, {"{", `"",`, "}"}, {"{", "a=,", "}"},
		{"m{", `a=~"",`, "}"}, {"m{", `a=~"#.",`, "}"}, {"m{", `a=~"(",`, "}"}, {"m{", `a=~"\\pL",`, "}"}, {"m{", "!~", "}"},
		{`{a="`, "#", `"}`}, {`{a="`, `\x00`, `"}`}, {`{a "`, "\x00", `"}`}, {`{a="`, `\q`, `"}`}, {"m", "\n# \n", ""},
		{`m{a=~"`, "#|", `"}`}, {`m{a=~"`, "|", `"}`}, {`m{a=~"(`, `#\\.|`, `)"}`}, {`m{a=~"`, ".?", `"}`}, {`m{a=~"`, "#.*|", `"}`},
		{`m{a=~"[a-p][a-p]`, "(x)", `"}`}, {`m{a=~"[`, "aaaaaaaa", `]a{0,1000}a{0,1000}a{0,1000}a{0,1000}"}`},
		{"", "(", ""}, {"m", "+m", ""}, {"", "-", "m"}, {"sum by (", "a#,", ") (m)"}, {"abs(", "m,", "m)"},
		{`label_replace(m,"a","$1","b","`, "#|", `")`}, {`label_replace(m,"a","$1","b",("`, "(.?)", `"))`},
		{`label_replace(m,"a","(","b","`, `\\pL{40}`, `")`}, {`label_replace(m,"a","`, "$1", `","b","c")`},
	} {
		for _, count := range []int{1, 30, 900, 15_000, 350_000 / (len(shape[1]) + 4*strings.Count(shape[1], "#"))} {
			texts := []string{shape[0] + numbered(shape[1], count) + shape[2]}
			checkCovered(t, "lexing "+texts[0], allocated(func() { lex(texts) }), textBytes*int64(len(texts[0])))
			for _, way := range []struct {
				check func(lexed) (tokenCosts, error)
				parse func()
			}{
				{lexed.checkAsSelectors, func() { _, _ = selector.Unlimited().Parse(texts...) }},
				{lexed.checkAsQuery, func() { _, _ = promql.Compile(stream.Query{PromQL: texts[0]}, selector.Unlimited()) }},
			} {
				ctx, request := flow.WithRequest(t.Context())
				memory, err := (&Form{ctx: ctx, ledger: ledger}).reserveParser(texts, way.check)
				if err != nil {
					request.End()
					continue
				}
				parsed++
				reserved := ledger.Reserved()
				if strings.HasPrefix(texts[0], "label_replace") {
					reserved *= 2 // the planner parses the pattern, and drops the tree, twice
				}
				checkCovered(t, texts[0], allocated(way.parse), reserved)
				memory.Release()
				request.End()
			}
		}
	}
	if parsed < 200 {
		t.Errorf("only %d texts were within the limits", parsed)
	}
}

// live returns what the heap holds of the value that f returns.
func live(f func() any) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&before)
	value := f()
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(value)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

func TestARequestHoldsMemoryForItsPlan(t *testing.T) {
	const copies = 10
	for _, parameters := range []string{
		"query=kw", `query=sum by (feeder) (rate(kw{feeder="f1"}[5m]))`, "query=kw&tz=Europe/Oslo", "query=m" + numbered("%2Bm", 199),
		"query=m" + numbered(` or rate(m{a="#",b=~"c.*"}[5m])`, 130), "query=m" + numbered(` * on (a) group_left (b) m{a="#"}`, 199),
		"query=m" + numbered(` or kw{device="ied-#"}`, 199), "query=m" + numbered("%2B1", 190), "query=" + numbered("abs(", 390) + "m" + numbered(")", 390),
		"query=m" + numbered(" / on (a) group_left sum by (a) (rate(m[1h]))", 60), "query=sum by (" + numbered("a#,", 1900) + ") (m)",
		"query=m{" + numbered(`a#="b",`, 900) + "}", `query=m{a=~"` + numbered("meter-#|", 10_000) + `"}`, `query=m{a=~"` + numbered(".*#.*|", 500) + `"}`,
		"query=m{" + numbered(`a!="#",`, 100) + "}", "query=m" + numbered(`%2B{a="#"}`, 90), "query=m" + numbered(` or m{a=~"#.*",b!="c",d!="e"}`, 90),
		"query=m" + numbered(` or m{a=~"#.*"}`, 199), `query=label_replace(m,"a","$1","b","` + numbered("(.?)", 200) + `")`,
		"query=m" + numbered(` or label_replace(m,"a","$1","b","(.*)#")`, 90), "query=m" + numbered(" or max_over_time(m[1d:1m])", 90),
		strings.Repeat(`match[]=m&`, 60) + numbered("extra_label=a#=b&", 60), "query=m" + numbered("%2Bm", 60) + numbered("&extra_label=a#=b", 60),
		strings.Repeat(`match[]=m{a="b",c=~"d.*"}&`, 900), `match[]=m{a=~"` + numbered("meter-#|", 10_000) + `"}`,
	} {
		ledger := flow.NewLedger(2 << 30)
		ctx, _ := flow.WithRequest(t.Context())
		encoded := strings.ReplaceAll(parameters, " ", "+") + "&start=0&end=86400&step=60"
		held := live(func() (all any) {
			for range copies {
				r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(encoded))
				r.Header.Set("Content-Type", urlEncoded)
				form, err := Read(httptest.NewRecorder(), r, ledger)
				if err != nil {
					t.Fatal(err)
				}
				req, plan, err := form.ExportPlan(topology.Hold(&topology.Topology{Shards: 4}), "")
				if err != nil {
					t.Fatalf("%.70s: %v", parameters, err)
				}
				all = []any{all, form, req, plan}
			}
			return all
		})
		const slack = 8 << 10 // which a connection's slot covers
		if held > ledger.Reserved()+copies*slack {
			t.Errorf("%.70q holds %d bytes, with %d reserved", parameters, held/copies, ledger.Reserved()/copies)
		}
	}
}

func TestMatchersAreNotChargedAsOperators(t *testing.T) {
	if bytes := PlanBytes("m{" + numbered(`device!="#",`, 100) + "}"); bytes > 40<<10 {
		t.Errorf("a selector with 100 matchers is charged %d bytes", bytes)
	}
}

func TestWhatUsersBringFitsTheSmallestServer(t *testing.T) {
	for _, text := range []string{
		`kw{meter=~"` + numbered("meter-000#|", 10_000) + `x"}`, `kw{meter=~"(` + numbered(`grid\\.000#|`, 10_000) + `x)"}`,
		`kw{customer=~"(?i)` + numbered(".*customer #.*|", 500) + `x"}`,
	} {
		ctx, _ := flow.WithRequest(t.Context())
		f := &Form{values: url.Values{"match[]": {text}}, ctx: ctx, ledger: flow.NewLedger(flow.Capacity(64 << 20))}
		if _, err := f.Selectors(); err != nil {
			t.Errorf("%.40s: %v", text, err)
		}
		if _, err := f.Plan(&stream.Query{PromQL: "sum(" + text + ")"}); err != nil {
			t.Errorf("%.40s: %v", text, err)
		}
	}
}

func TestReadingParametersTakesWhatWasReserved(t *testing.T) {
	const part, multipart = "--b\r\nContent-Disposition: form-data; name=a#\r\n", multipartForm + "; boundary=b"
	for _, c := range []struct{ contentType, body string }{
		{urlEncoded, numbered("#&", 9900)}, {urlEncoded, numbered("a&", 9900)}, {urlEncoded, "a=" + numbered("%20", 300_000)},
		{multipart, numbered(part+"\r\n\r\n", 15_000) + "--b--"}, {multipart, part + numbered("#:\n", 9000) + "\r\n\r\n--b--"},
	} {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.body))
		r.Header.Set("Content-Type", c.contentType)
		var f *Form
		var err error
		got := allocated(func() {
			if f, err = ReadUpTo(MaxFormBytes, httptest.NewRecorder(), r, flow.NewLedger(2<<30)); err == nil {
				err = f.RefuseMisplaced()
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		checkCovered(t, c.body, got-poolMisses(strings.Count(c.body, "--b\r\n")), f.Bytes())
	}
}

// poolMisses returns what discarding the rest of so many parts allocates. That is one buffer,
// except under the race detector, which has a sync.Pool drop a quarter of what it is given.
func poolMisses(parts int) int64 {
	rest := new(io.LimitedReader)
	return allocated(func() {
		for range parts {
			_, _ = io.Copy(io.Discard, rest)
		}
	})
}

func TestDecodingJSONTakesWhatWasReserved(t *testing.T) {
	for _, shape := range [][3]string{
		{`{"state":{"missing":[`, "{},", "{}]}}"}, {`{"state":{"missing":[`, "0,", "0]}}"}, {`{"trailed":[`, "{},", "{}]}"},
		{`{"label_columns":[`, `"",`, `""]}`}, {`{"signed":{`, `"1#":"",`, `"0":""}}`}, {`{"parameters":{`, `"#":[""],`, `"":[]}}`},
		{`{"state":{"position":{"key":{`, `"#":"a",`, `"":""}}}}`}, {`{"name":"`, "\xff", `"}`}, {`{"other":`, "[", ""},
	} {
		message := []byte(shape[0] + numbered(shape[1], 80_000) + shape[2])
		memory, err := ReserveJSON(flow.NewLedger(2<<30), message)
		if err != nil {
			t.Fatal(err)
		}
		for _, into := range []any{new(task.Task), new(task.Poll)} {
			checkCovered(t, string(message), allocated(func() { _ = json.Unmarshal(message, into) }), memory.Bytes())
		}
	}
}
