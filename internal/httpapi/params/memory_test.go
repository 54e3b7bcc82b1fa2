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
	f, parsed := &Form{ctx: t.Context(), ledger: flow.NewLedger(2 << 30)}, 0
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
				check func(lexed) (int64, error)
				parse func()
			}{
				{lexed.checkAsSelectors, func() { _, _ = selector.Unlimited().Parse(texts...) }},
				{lexed.checkAsQuery, func() { _, _ = promql.Compile(stream.Query{PromQL: texts[0]}, selector.Unlimited()) }},
			} {
				memory, err := f.reserveParser(texts, way.check)
				if err != nil {
					continue
				}
				parsed++
				reserved := memory.Bytes()
				if strings.HasPrefix(texts[0], "label_replace") {
					reserved *= 2 // the planner parses the pattern, and drops the tree, twice
				}
				checkCovered(t, texts[0], allocated(way.parse), reserved)
				memory.Release()
			}
		}
	}
	if parsed < 200 {
		t.Errorf("only %d texts were within the limits", parsed)
	}
}

func TestWhatUsersBringFitsTheSmallestServer(t *testing.T) {
	for _, text := range []string{
		`kw{meter=~"` + numbered("meter-000#|", 10_000) + `x"}`, `kw{meter=~"(` + numbered(`grid\\.000#|`, 10_000) + `x)"}`,
		`kw{customer=~"(?i)` + numbered(".*customer #.*|", 500) + `x"}`,
	} {
		f := &Form{values: url.Values{"match[]": {text}}, ctx: t.Context(), ledger: flow.NewLedger(flow.Capacity(64 << 20))}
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
			if f, err = Read(httptest.NewRecorder(), r, flow.NewLedger(2<<30)); err == nil {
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
