package queries_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
)

func TestEvalPrintsEachKindOfAnswer(t *testing.T) {
	t.Parallel()
	c := meters(t, time.Unix(600, 0))
	conn, err := client.New(client.Config{Servers: []string{c.URL}})
	if err == nil {
		defer conn.Close()
		odd := map[string]string{"__name__": "odd name", "site": "=1+1\x1b[2J"}
		err = conn.Write(t.Context(), client.Series{Labels: odd, Timestamps: []int64{600_000}, Values: []float64{0.5}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for command, want := range map[string]string{
		"sort_desc(low|or|label_replace(high,'a','b','',''))  --time 720": `TIME                  VALUE  SERIES
1970-01-01T00:12:00Z     30  high{a="b"}
1970-01-01T00:12:00Z      3  low
`,
		"low/2 --start 600 --end 660 --step 1m --tz Europe/Oslo": `TIME                       VALUE  SERIES
1970-01-01T01:10:00+01:00    0.5  {}
1970-01-01T01:11:00+01:00      1  {}
`,
		"{site!=''} --time 600": `TIME                  VALUE  SERIES
1970-01-01T00:10:00Z    0.5  {__name__="odd name",site="=1+1\x1b[2J"}
`,
		"high[2m] --time 720 --format csv": `metric,timestamp,value
"{""__name__"":""high""}",1970-01-01T00:11:00Z,20.0
"{""__name__"":""high""}",1970-01-01T00:12:00Z,30.0
`,
		"sum({site!=''})by(site) --time 600 --format csv --label-columns site,none": `metric,timestamp,value,"site","none"
"{""site"":""=1+1\u001b[2J""}",1970-01-01T00:10:00Z,0.5,"'=1+1` + "\x1b" + `[2J",
`,
		"low --time 1500 --format csv":                "metric,timestamp,value\n",
		"low --time 1500 --lookback 1h --format json": `{"data":{"resultType":"vector","result":[{"metric":{"__name__":"low"},"value":[1500,"3"]}]},"status":"success"}` + "\n",
		"1+1 --time 5.5":                              "TIME                    VALUE  SERIES\n1970-01-01T00:00:05.5Z      2  {}\n",
	} {
		args := strings.Fields(command)
		args[0] = strings.ReplaceAll(args[0], "|", " ")
		if got := c.Sluice("eval", args...).Succeeded().Stdout; got != want {
			t.Errorf("%s prints\n%swant\n%s", command, got, want)
		}
	}
	c.Sluice("eval", "vector(1)").Succeeded()
	c.Sluice("eval", "{__name__=~'low|high'} * 1", "--time", "600").Exited(1, "same labelset")
	for command, cause := range map[string]string{
		"sum(": "parse error", "sum (low)": "one PromQL expression", "low --step 1m": "needs both", "low --start -1h": "needs both",
		"low --time 1 --day today --step 1h": "either --time", "low --format xml": "table, csv or json", "low --time soon": "--time:",
	} {
		c.Sluice("eval", strings.Fields(command)...).Exited(2, cause)
	}
	e2e.Run(t, "query", "sum(low)").Exited(2, "sluice eval")

	// The values of a query must not come back as samples of the series that they name.
	path, before := filepath.Join(t.TempDir(), "sums.csv"), c.Sluice("export", "--match", "low", "--all-time").Succeeded().Stdout
	sums := c.Sluice("eval", "last_over_time(low[1h])", "--time", "900", "--format", "csv").Succeeded().Stdout
	if err := os.WriteFile(path, []byte(sums), 0o666); err != nil {
		t.Fatal(err)
	}
	c.Sluice("import", path)
	if after := c.Sluice("export", "--match", "low", "--all-time").Succeeded().Stdout; after != before {
		t.Errorf("importing an answer has changed %s to %s", before, after)
	}
}

func TestEvalNeedsConsentToAnswerWithoutAShard(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "0", "--roots", "2", "--synthetic-series", "20000", "--secure")
	token, err := os.ReadFile(filepath.Join(c.Dir, "credentials", auth.TokenFile(auth.Reader)))
	if err != nil {
		t.Fatal(err)
	}
	eval := func(secret, expr string, flags ...string) e2e.Outcome {
		cmd := e2e.Command(t, append([]string{"eval", expr, "--time", "2026-01-05T12:00:00Z", "--shard-wait", "1s"}, flags...)...)
		cmd.Env = append(os.Environ(), "SLUICE_TOKEN="+strings.TrimSpace(secret), "SLUICE_CA_FILE="+filepath.Join(c.Dir, "credentials", auth.CAFile),
			fmt.Sprintf("SLUICE_SERVER=%s,%s", c.Node("root-1").URL, c.URL))
		return e2e.Finish(t, cmd)
	}
	const all = `{source="synthetic"}` // whose answer is so long that the shards are named in trailers
	eval("wrong", all).Exited(1, "token")
	whole := eval(string(token), all, "--allow-partial").Succeeded().Stdout
	c.Kill("root-1")
	if got := eval(string(token), all).Succeeded().Stdout; got != whole {
		t.Errorf("the second root gives %d bytes, and the first gave %d", len(got), len(whole))
	}

	c.Kill("storage-1-a")
	c.Kill("storage-1-b")
	if out := eval(string(token), all).Exited(1, "shard"); out.Stdout != "" {
		t.Errorf("a failed query prints %.100s", out.Stdout)
	}
	for _, format := range []string{"table", "csv", "json"} {
		eval(string(token), "count("+all+")", "--allow-partial", "--format", format).Exited(3, "lacks the shards 1 (of 2)")
		if got := eval(string(token), all, "--allow-partial", "--format", format).Exited(3, "lacks the shards 1").Stdout; len(got) < 1<<20 {
			t.Errorf("half of the series are only %d bytes of %s", len(got), format)
		}
	}
	// Each replica of generated series lacks a few samples, on purpose.
	if got := eval(string(token), all, "--allow-unconfirmed").Exited(3, "unconfirmed").Stdout; len(got) < len(whole)*99/100 {
		t.Errorf("the surviving replica gives %d bytes, want about %d", len(got), len(whole))
	}
}
