package queries_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	deviceShards = 4
	anHour       = "start=0&end=3600"
	deletePath   = "/api/v1/admin/tsdb/delete_series"
)

var (
	smallTree   = []string{"--shards", fmt.Sprint(deviceShards), "--leaves", "2", "--mids", "1"}
	byDevice    = append([]string{"--shard-by", "device"}, smallTree...)
	protoHeader = http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	// The empty name stands for series without the label.
	deviceNames = []string{"", "a", "b", "c", "d", "e", "a.1", "a|b", "A", "é", "x\x01y"}
)

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// readings returns a remote write of some minutes of one series in every few, with values that depend on version.
func readings(r *rand.Rand, every int, version float64) []byte {
	var encoder writeproto.Encoder
	for _, device := range deviceNames {
		for _, name := range []string{"kw", "volts"} {
			for phase := range 3 {
				key, _ := series.KeyFromMap(map[string]string{"__name__": name, "device": device, "phase": fmt.Sprint(phase)})
				var samples chunk.Samples
				for minute := r.Int64N(30); minute < 60; minute += 1 + r.Int64N(4) {
					samples.Append(minute*60_000, version+float64(len(device)+phase)+float64(minute)/8)
				}
				if r.IntN(every) == 0 {
					encoder.Add(key, samples)
				}
			}
		}
	}
	return encoder.AppendBody(nil)
}

// randomSelector returns one that names its devices about half the time.
func randomSelector(r *rand.Rand) string {
	device := func() string { return pick(r, append(deviceNames, "none")...) }
	matcher := func() string {
		return fmt.Sprintf("device%s%q", pick(r, "=", "=", "=", "=~", "=~", "=~", "!=", "!~"),
			pick(r, device(), device(), device(), device()+"|"+device(), "("+device()+`|a\.1|a\|b)`, "(?i)a", "[a-c]", ".*"))
	}
	return pick(r, "kw", "volts") + "{" + pick(r, matcher(), matcher(), matcher()+","+matcher(), matcher()+`,phase="1"`, "") + "}"
}

// randomRead returns a request to any of the endpoints that read.
func randomRead(r *rand.Rand) (path string, header http.Header, body []byte) {
	a, b := randomSelector(r), randomSelector(r)
	form := url.Values{"match[]": pick(r, []string{a}, []string{a, b})}
	switch r.IntN(5) {
	case 0:
		return "/api/v1/read", protoHeader, remoteRead(a)
	case 1, 2:
		path = pick(r, "query_range", "export")
		form = url.Values{"step": {"300"}, "query": {pick(r, a, "sum by (phase) (rate("+a+"[10m]))", a+" or "+b, "topk(2, "+a+")",
			a+" / on () group_left sum("+b+")", "absent("+a+")", a+" > scalar(avg("+b+"))", "time()",
			`count by (device) (label_replace(label_join(`+a+`, "was", "", "device"), "device", "b", "", ""))`)}}
	default:
		path = pick(r, "export", "export", "series", "labels", "label/device/values", "count")
	}
	return "/api/v1/" + path + "?" + anHour, formHeader, []byte(form.Encode())
}

func remoteRead(match string) []byte {
	parsed, _ := selector.Unlimited().Parse(match) // it is well formed
	query := &prompb.Query{EndTimestampMs: 3_600_000}
	for _, m := range parsed[0] {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	message, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{query}}).Marshal()
	return snappy.Encode(nil, message)
}

// send repeats a request while the cluster is unavailable, or between the lines of a count.
func send(t *testing.T, url string, header http.Header, body []byte) (reply e2e.Reply) {
	e2e.Eventually(t, func() error {
		reply = e2e.Post(t, url, header, body)
		if reply.Status == http.StatusServiceUnavailable || strings.Count(reply.Text, `{"series"`) > 1 {
			return fmt.Errorf("%s: %s", url, reply.Text)
		}
		return nil
	})
	return reply
}

func TestAnswersAreTheSameWithAndWithoutShardBy(t *testing.T) {
	t.Parallel()
	plain, sharded := e2e.Up(t, smallTree...), e2e.Up(t, byDevice...)
	r, filled := rand.New(rand.NewPCG(1, 2)), 0
	both := func(path string, header http.Header, body []byte) e2e.Reply {
		want, got := send(t, plain.URL+path, header, body), send(t, sharded.URL+path, header, body)
		if got.Status != want.Status || got.Text != want.Text {
			t.Fatalf("%s with %.300q: got %d %.2000s, want %d %.2000s", path, body, got.Status, got.Text, want.Status, want.Text)
		}
		return got
	}
	expect(t, "the first write", both(writeproto.Path, protoHeader, readings(r, 1, 0)), 204, "")
	const rounds, reads = 8, 100
	for round := range rounds {
		victims := []string{fmt.Sprintf("storage-%d-%s", round%deviceShards, pick(r, "a", "b", "c")), pick(r, "leaf-0", "leaf-1", "mid-0")}
		sharded.Kill(victims[1])
		if round%2 == 0 {
			sharded.Kill(victims[0])
		} else {
			sharded.Pause(victims[0])
		}
		from := r.IntN(3000)
		deletion := url.Values{"match[]": {randomSelector(r)}, "start": {fmt.Sprint(from)}, "end": {fmt.Sprint(from + 600)}}
		expect(t, "a deletion", both(deletePath, formHeader, []byte(deletion.Encode())), 204, "")
		expect(t, "a replacement", both(writeproto.ReplacePath, protoHeader, readings(r, 4, float64(round+1))), 204, "")
		for i := range reads {
			if i == reads/2 { // the rest meet a replica that has missed the edits
				if round%2 == 0 {
					sharded.Start(victims[0])
				} else {
					sharded.Resume(victims[0])
				}
				sharded.Start(victims[1])
			}
			if reply := both(randomRead(r)); reply.Status == http.StatusOK && len(reply.Text) > 150 {
				filled++
			}
		}
		sharded.AwaitReady()
	}
	if filled < rounds*reads/3 {
		t.Errorf("only %d answers had any series", filled)
	}
}

func TestOneDeviceNeedsOnlyItsOwnShard(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, byDevice...)
	table := "timestamp,device,phase,kw\n"
	for i := range 100 {
		table += fmt.Sprintf("1970-01-01T00:10:00Z,huge,%d,1.5\n", i)
	}
	importCSV(t, c, table+"1970-01-01T00:10:00Z,small,1,2.5\n")
	placement := series.Placement{Shards: deviceShards, By: "device"}
	own := placement.ShardOfValue([]byte("huge"))
	if placement.ShardOfValue([]byte("small")) == own {
		t.Fatal("the two devices share a shard")
	}
	e2e.Eventually(t, func() error {
		want := fmt.Sprintf("Sharded by device. Skew: shard %d has 100 series, 4.0 times the mean of 25.", own)
		if got := c.Sluice("status").Succeeded().Stdout; !strings.Contains(got, want) {
			return fmt.Errorf("status says %s, want %s", got, want)
		}
		return nil
	})

	for _, node := range c.State().Nodes {
		if node.Name != "root-0" && !strings.HasPrefix(node.Name, fmt.Sprintf("storage-%d-", own)) {
			c.Kill(node.Name)
		}
	}
	const huge = `kw{device="huge"}`
	at := func(path string, pairs ...string) e2e.Reply { return post(t, c, "/api/v1/"+path+"?"+anHour, pairs...) }
	expect(t, "an export", at("export", "match[]", huge), 200, `"status":"complete","series":100,`)
	expect(t, "PromQL", at("query_range", "query", "sum("+huge+")", "step", "600"), 200, `[[600,"150"]]`)
	expect(t, "a listing", at("label/device/values", "match[]", `{device=~"huge|huge"}`), 200, `["huge"]`)
	expect(t, "remote read", e2e.Post(t, c.URL+"/api/v1/read", protoHeader, remoteRead(huge)), 200, "huge")
	if switches := c.Metric("root-0", "sluice_input_switches_total"); switches != 0 { // a sound replica may have won a race
		var report status.Cluster
		err := json.Unmarshal([]byte(c.Sluice("status", "--json").Succeeded().Stdout), &report)
		isDead := func(s status.Suspect) bool { return !strings.HasPrefix(s.Node, fmt.Sprintf("storage-%d-", own)) }
		if err != nil || switches > c.Metric("root-0", "sluice_input_races_total") || slices.ContainsFunc(report.Suspects, isDead) {
			t.Errorf("the root tried %v dead nodes on its way: %v, %v", switches, report.Suspects, err)
		}
	}
	for _, others := range []string{`kw{device=""}`, `kw{device!="huge"}`, `kw{device=~"huge|"}`, `kw{device="small"}`, "kw"} {
		expect(t, others, at("export", "match[]", huge, "match[]", others, "shard_wait", "0.01"), 503, "shard_unavailable")
	}
	c.Sluice("export", "--match", huge, "--day", "1970-01-01", "--split-after=0", "--parallel", "2", "--format", "none").Exited(0, `"series":100,`)
	c.Sluice("delete", "--match", huge, "--day", "1970-01-01", "--yes").Succeeded()
	expect(t, "after a deletion", at("export", "match[]", huge), 200, `"status":"complete","series":0,`)
}

func TestAnotherShardByIsRefusedByDisksAndPeers(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	importCSV(t, c, "timestamp,device,phase,kw\n1970-01-01T00:10:00Z,a,1,1.5\n1970-01-01T00:10:00Z,a,2,1.5\n")
	ask := func() e2e.Reply {
		return post(t, c, "/api/v1/export?"+anHour, "match[]", `kw{device="a"}`, "shard_wait", "0.5")
	}
	before, err := os.ReadFile(c.TopologyFile())
	if err != nil {
		t.Fatal(err)
	}
	setTopology := func(text []byte) {
		if err := os.WriteFile(c.TopologyFile(), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setTopology(bytes.Replace(before, []byte(`"shards"`), []byte(`"shard_by": "device", "shards"`), 1))
	c.Kill("root-0")
	c.Start("root-0")
	expect(t, "a root with another file", ask(), 503, "shard_by")

	c.Kill("storage-0-a")
	e2e.Run(t, "storage", "--topology", c.TopologyFile(), "--name", "storage-0-a").Exited(1, `sharded by "device"`)

	setTopology(before)
	c.Start("storage-0-a")
	c.Restart("root-0")
	c.AwaitReady()
	expect(t, "with the right file again", ask(), 200, `"status":"complete","series":2,`)
}
