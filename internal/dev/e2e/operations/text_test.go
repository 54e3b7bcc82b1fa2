package operations

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestUsersTextCannotSteerATerminal(t *testing.T) {
	t.Parallel()
	const hostile = "x\x1b]0;title\a\r\u009b31m\u202e"
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0")
	key, err := series.KeyFromMap(map[string]string{"__name__": "m", hostile: hostile})
	if err != nil {
		t.Fatal(err)
	}
	shown := make(map[string]string)
	for _, value := range []float64{1, 2} { // the second is refused
		var encoder writeproto.Encoder
		encoder.Add(key, chunk.Samples{Times: []int64{startMs}, Values: []float64{value}})
		_, shown["a refused write"], _ = send(c.HTTP, http.MethodPost, c.URL+writeproto.Path, "", encoder.AppendBody(nil))
	}
	for name, args := range map[string][]string{
		"label names":   {"labels"},
		"label values":  {"labels", hostile},
		"series":        {"series", "--match", "m"},
		"a selector":    append([]string{"export"}, query("m{"+hostile+"}")...),
		"an expression": append([]string{"export"}, query("m{a=~`("+hostile+"`}")...),
		"a time":        {"export", "--match", "m", "--day", hostile},
		"a file":        {"import", hostile},
		"a flag":        {"status", "--" + hostile},
		"an id":         {"cancel", hostile},
	} {
		out := c.Sluice(args[0], args[1:]...)
		shown[name] = out.Stdout + out.Stderr
	}
	for name, text := range shown {
		if text == "" || strings.ContainsAny(text, "\x1b\a\r\u009b\u202e") {
			t.Errorf("%s shows as %q", name, text)
		}
	}
	if log := c.Log("root-0"); strings.ContainsAny(log, "\x1b\a\r\u009b\u202e") {
		t.Errorf("the log has %q", log)
	}
}
