package prometheus_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const minute, hour = 60_000, 3_600_000

// gridData returns six hours of gauges and counters, with jitter, gaps, resets and special values.
func gridData(start int64) (data []client.Series) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 60 {
		s := client.Series{Labels: map[string]string{"__name__": []string{"volts", "joules_total"}[i%2], "feeder": fmt.Sprint("f", i/2), "region": fmt.Sprint("r", i%3)}}
		if i%10 == 0 {
			s.Labels["Zone"] = "Tromsø"
		}
		for t, total := start, 0.0; t < start+6*hour; t += minute {
			total += float64(r.IntN(1000)) / 10
			v := []float64{230 + r.NormFloat64(), total}[i%2]
			switch r.IntN(100) {
			case 0:
				v = math.Float64frombits(series.StaleNaN)
			case 1:
				t += 7 * minute
			case 2:
				total = 0
			case 3:
				if i < 6 {
					v = []float64{math.NaN(), math.Inf(1), math.Inf(-1)}[r.IntN(3)]
				}
			}
			s.Timestamps, s.Values = append(s.Timestamps, t+int64(i%3*r.IntN(500))), append(s.Values, v)
		}
		data = append(data, s)
	}
	return data
}

func remoteReader(t *testing.T, server string) string {
	return startPrometheus(t, fmt.Sprintf("remote_read: [{url: %q, read_recent: true}]", server+"/api/v1/read"))
}

func TestAnswersEqualThoseFromPrometheusOwnStorage(t *testing.T) {
	t.Parallel()
	const start, end = 1767214800000, 1767214800000 + 6*hour // across a midnight
	local := startPrometheus(t, "")
	cluster, c := up(t)
	remote := remoteReader(t, cluster.URL)
	toLocal, err := client.New(client.Config{Servers: []string{local}})
	check(t, err)
	defer toLocal.Close()
	check(t, c.Write(t.Context(), gridData(start)...))
	check(t, toLocal.Write(t.Context(), gridData(start)...))

	t.Run("PromQL over remote read", func(t *testing.T) {
		for _, expression := range []string{
			`volts`, `{Zone!=""}`, `volts{feeder=~"f1.*",region!="r0",Zone!~"T.*"}`, `rate(joules_total[10m])`, `volts offset 1h`,
			`max by (region) (max_over_time(volts[1h]))`, `quantile_over_time(0.9, volts[30m]) / on (feeder) joules_total`, `count(timestamp(volts))`,
		} {
			want := rangeQuery(t, local, expression, start, end, 97_000).samples(t)
			if err := differ(rangeQuery(t, remote, expression, start, end, 97_000).samples(t), want); err != nil {
				t.Errorf("%s: %v", expression, err)
			}
		}
	})

	// Before version 3, a range and the look-back included their left edge. Off
	// the minute, where no samples lie, there is one answer.
	t.Run("step", func(t *testing.T) {
		offsets := []int64{1234}
		if isVersion3(t) {
			offsets = append(offsets, 0)
		}
		for _, offset := range offsets {
			for _, step := range []int64{15_000, minute, 7 * minute} {
				want := rangeQuery(t, local, "volts", start+hour+offset, end, step).samples(t)
				if err := differ(export(t, c, "volts", start+hour+offset, end, time.Duration(step)*time.Millisecond, ""), want); err != nil {
					t.Errorf("offset %d, step %d: %v", offset, step, err)
				}
			}
		}
	})

	t.Run("agg", func(t *testing.T) {
		aggs, window := []string{"min", "max", "count", "last"}, int64(15*minute-1)
		if isVersion3(t) { // older versions add up in another order
			aggs, window = append(aggs, "sum", "avg"), window+1
		}
		const step, shift = 15 * minute, 15*minute - 1
		for _, agg := range aggs {
			expression := fmt.Sprintf(`label_replace(%s_over_time(volts[%dms]), "__name__", "volts", "", "")`, agg, window)
			want := rangeQuery(t, local, expression, start+shift, end-1, step).samples(t)
			for i := range want {
				want[i].time -= shift
			}
			got := export(t, c, "volts", start, end-1, step*time.Millisecond, agg)
			for i := range got { // JSON has one NaN
				got[i].bits = series.Bits(math.Float64frombits(got[i].bits))
			}
			if err := differ(got, want); err != nil {
				t.Errorf("%s: %v", agg, err)
			}
		}
	})

	t.Run("lists", func(t *testing.T) {
		for _, list := range []struct {
			path  string
			match []string
		}{
			{"series", []string{`volts{region="r1"}`, `{Zone!=""}`}}, {"series", []string{"absent"}},
			{"labels", nil}, {"labels", []string{"joules_total"}},
			{"label/__name__/values", nil}, {"label/feeder/values", []string{`{region="r2"}`}}, {"label/absent/values", nil},
		} {
			var got, want any
			form := url.Values{"match[]": list.match}
			check(t, json.Unmarshal(ask(t, cluster.URL+"/api/v1/"+list.path, form).Data, &got))
			form["match[]"] = append(form["match[]"], list.match...) // Prometheus sorts series only to unite selectors
			check(t, json.Unmarshal(ask(t, local+"/api/v1/"+list.path, form).Data, &want))
			if !reflect.DeepEqual(got, want) {
				t.Errorf("%v:\ngot  %v\nwant %v", list, got, want)
			}
		}
	})
	cluster.AwaitIdle()
}

func TestPrometheusSeesABrokenRead(t *testing.T) {
	t.Parallel()
	const start, end = 1767225600000, 1767225600000 + 24*hour
	streams := isVersion3(t)
	cluster, _ := up(t, "--synthetic-series", "200000")

	// This proxy stops after the first bytes, and hides a cut connection by ending its own properly.
	begun, resume := make(chan struct{}, 1), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if !streams { // the response comes whole or not at all
			begun <- struct{}{}
			<-resume
		}
		response, err := http.Post(cluster.URL+r.URL.Path, r.Header.Get("Content-Type"), bytes.NewReader(body))
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
		w.WriteHeader(response.StatusCode)
		begun <- struct{}{}
		<-resume
		_, _ = io.Copy(w, response.Body)
	}))
	defer proxy.Close()
	go func() {
		defer close(resume)
		select {
		case <-begun:
			if err := errors.Join(cluster.TrySignal("storage-0-a", syscall.SIGKILL), cluster.TrySignal("storage-0-b", syscall.SIGKILL)); err != nil {
				t.Error(err)
			}
		case <-t.Context().Done():
		}
	}()

	// Prometheus treats its remote storage as optional, so a failure may be a warning.
	expression := map[bool]string{true: `count({source="synthetic"})`, false: `count({plan="p07"} @ end())`}[streams]
	got := rangeQuery(t, remoteReader(t, proxy.URL), expression, start, end, 24*hour)
	complaint, want := got.Error+strings.Join(got.Warnings, " "), map[bool]string{true: "checksum", false: "shard"}[streams]
	if !strings.Contains(complaint, want) {
		t.Errorf("Prometheus answered %s with %q and the data %.200s", got.Status, complaint, got.Data)
	}
	t.Logf("%s: %s", got.Status, complaint)
}

func TestNameOrderAndSpecialValues(t *testing.T) {
	t.Parallel()
	cluster, c := up(t)
	stale := math.Float64frombits(series.StaleNaN)
	special := client.Series{Labels: map[string]string{"__name__": "a"}, Timestamps: []int64{1000, 2000, 3000, 4000, 5000, 6000}, Values: []float64{1, math.NaN(), math.Inf(1), math.Inf(-1), stale, 2}}
	check(t, c.Write(t.Context(), special))
	for _, labels := range [][]string{{"__name__", "z"}, {"__name__", "z", "Zone", "1"}, {"__name__", "m", "Name", "x", "name", "y"}, {"name", "y", "Name", "x", "__name__", "m"}} {
		writeAsGiven(t, cluster, labels)
	}

	const order = `{"Name":"x","__name__":"m","name":"y"}
{"Zone":"1","__name__":"z"}
{"__name__":"a"}
{"__name__":"z"}
`
	for want, args := range map[string][]string{
		order:                          {"series", "--match", `{__name__=~".+"}`},
		"Name\nZone\n__name__\nname\n": {"labels"},
		"a\nm\n":                       {"labels", "__name__", "--limit", "2"},
		`{"__name__":"a"}` + "\n":      {"series", "--match", `{__name__=~".+"}`, "--start", "2", "--end", "3"},
	} {
		if got := cluster.Sluice(args[0], args[1:]...).Succeeded().Stdout; got != want {
			t.Errorf("%q printed\n%swant\n%s", args, got, want)
		}
	}
	cluster.Sluice("series", "--match", "{").Exited(1, "selector")
	if got := export(t, c, `{__name__=~".+"}`, 1000, 1000, 0, ""); len(got) != 4 || !strings.Contains(got[0].series, `"m"`) || !strings.Contains(got[1].series, "Zone") || !strings.Contains(got[2].series, `"a"`) {
		t.Errorf("the export is %v", got)
	}

	var want []sample
	for i, at := range special.Timestamps {
		want = append(want, sampleOf(special.Labels, at, math.Float64bits(special.Values[i])))
	}
	check(t, differ(export(t, c, "a", 0, 6000, 0, ""), want))
	check(t, differ(export(t, c, "a", 0, 6000, time.Second, ""), append(want[:4], want[5])))
}

// writeAsGiven writes a sample with its labels in the given order.
func writeAsGiven(t *testing.T, cluster *e2e.Cluster, pairs []string) {
	t.Helper()
	var unsorted series.Key
	for _, text := range pairs {
		unsorted = series.AppendField(unsorted, text)
	}
	var encoder writeproto.Encoder
	encoder.Add(unsorted, chunk.Samples{Times: []int64{1000}, Values: []float64{1}})
	response, err := http.Post(cluster.URL+writeproto.Path, "application/x-protobuf", bytes.NewReader(encoder.AppendBody(nil)))
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		t.Fatalf("%q: %s", pairs, response.Status)
	}
}
