package queries_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const ten = "2027-01-02T10:00:00Z"

func feeders(t *testing.T) *e2e.Cluster {
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "0")
	importCSV(t, c, strings.ReplaceAll(`timestamp,site,feeder,kw
T,east,f1,1.5
T,east,f10,4.5
T,west,f2,2.5
T,west,f3,5.5
`, "T", ten))
	return c
}

func TestARankingKeepsItsOrder(t *testing.T) {
	t.Parallel()
	c := feeders(t)
	for query, want := range map[string]string{
		"sort_desc(kw) > 0": "f3 f10 f2 f1", "topk(4, kw) * 1000": "f3 f10 f2 f1", "round(topk(4, kw) / -0.1)": "f3 f10 f2 f1",
		"100 - bottomk(3, kw)": "f1 f2 f10", "-sort(kw)": "f1 f2 f10 f3", "topk by (site) (2, kw)": "f10 f1 f3 f2",
		`label_replace(topk(2, kw), "a", "b", "", "")`: "f3 f10", "topk(3, kw) * on (site) group_left group by (site) (kw)": "f3 f10 f2",
		`sort_by_label(kw, "feeder")`: "f1 f2 f3 f10", `sort_by_label_desc(kw, "site")`: "f3 f2 f10 f1",
	} {
		var answer struct {
			Data struct {
				Result []struct{ Metric struct{ Feeder string } }
			}
		}
		reply := post(t, c, "/api/v1/query", "query", query, "time", ten)
		_ = json.Unmarshal([]byte(reply.Text), &answer) // the order is then empty
		var order []string
		for _, element := range answer.Data.Result {
			order = append(order, element.Metric.Feeder)
		}
		if got := strings.Join(order, " "); got != want {
			t.Errorf("%s gives %q, want %q: %.200s", query, got, want, reply.Text)
		}
	}
}

func TestAJoinFailsOnlyAtStepsWithBothSides(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "0")
	importCSV(t, c, `timestamp,__name__,meter,firmware,value
2027-01-02T10:00:00Z,alarm,m1,,1
2027-01-02T10:30:00Z,alarm,m2,,1
2027-01-02T10:00:00Z,info,m1,old,1
2027-01-02T10:29:00Z,info,m1,old,1
2027-01-02T10:30:00Z,info,m1,new,1
`)
	join := func(left string) e2e.Reply {
		return post(t, c, "/api/v1/query_range", "query", left+" * on (meter) group_left (firmware) info",
			"start", ten, "end", "2027-01-02T10:40:00Z", "step", "10m")
	}
	expect(t, "with no alarm at 10:30", join(`alarm{meter="m1"}`), 200, `{"firmware":"old","meter":"m1"},"values":[[1798884000,"1"]]}]`)
	expect(t, "with one", join("alarm"), 422, "found duplicate series")
}

func TestPlannersFunctionsAndLongLists(t *testing.T) {
	t.Parallel()
	c := feeders(t)
	importCSV(t, c, "timestamp,site,feeder,kw\n2027-01-02T10:15:00Z,east,f1,8.5\n2027-01-02T10:30:00Z,east,f1,2.5\n")
	var list strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&list, "|feeder-%05d", i)
	}
	for query, want := range map[string]string{
		`integral(kw{feeder="f1"}[1h]) / 3600`:         "2.625",
		`integral(kw{feeder="f1"}[1h], 0) / 3600`:      "2.5",
		`ts_of_max_over_time(kw{feeder="f1"}[1h])`:     "1798884900",
		`count(kw{feeder=~"f1` + list.String() + `"})`: "1",
	} {
		reply := post(t, c, "/api/v1/query", "query", query, "time", "2027-01-02T10:30:00Z")
		expect(t, fmt.Sprintf("%.50s", query), reply, 200, `"value":[1798885800,"`+want+`"]`)
	}
}

func TestAnswersAreCompressedForClientsThatAcceptIt(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--synthetic-series", "2000")
	const day = "start=2027-01-03T00:00:00Z&end=2027-01-04T00:00:00Z"
	for _, path := range []string{"query_range?query=grid_voltage_volts&step=60&", "series?match[]=grid_voltage_volts&"} {
		ask := func(accepted string) e2e.Reply {
			return e2e.Post(t, c.URL+"/api/v1/"+path+day, http.Header{"Accept-Encoding": {accepted}}, nil)
		}
		plain, packed := ask("gzip;q=0, identity"), ask("br, gzip")
		if plain.Header.Get("Content-Encoding") != "" || packed.Header.Get("Content-Encoding") != "gzip" ||
			len(packed.Text) > len(plain.Text)/2 {
			t.Fatalf("%s: got %d bytes with %v, and %d with %v", path, len(plain.Text), plain.Header, len(packed.Text), packed.Header)
		}
		reader, err := gzip.NewReader(strings.NewReader(packed.Text))
		if err != nil {
			t.Fatal(err)
		}
		if text, err := io.ReadAll(reader); err != nil || string(text) != plain.Text {
			t.Errorf("%s: got %d bytes and %v, want %d", path, len(text), err, len(plain.Text))
		}
	}
	c.AwaitIdle()
}
