package topology_test

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func sample(shape topology.Shape) *topology.Topology {
	t := topology.New(shape)
	t.Cluster, t.Retention, t.Synthetic = "test", 90*24*time.Hour, topology.Synthetic{Series: 100, Seed: 7}
	for i, n := range t.Nodes {
		n.Address, n.Memory = fmt.Sprintf("db:%d", 9000+i), 1<<30
		if n.Role == topology.Storage {
			n.DataDir = "/data/" + n.Name
		}
	}
	return t
}

func small() *topology.Topology { return sample(topology.Shape{Shards: 2, Tiers: []int{2, 1, 1}}) }

func text(t testing.TB, top *topology.Topology) string {
	t.Helper()
	text, err := top.Format()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestSaveThenLoad(t *testing.T) {
	for _, tiers := range [][]int{{1}, {3, 2}, {4, 2, 1}, {8, 4, 2, 2}} {
		want := sample(topology.Shape{Shards: 5, Tiers: tiers})
		path := filepath.Join(t.TempDir(), "topology.json")
		if err := want.Save(path); err != nil {
			t.Fatal(err)
		}
		got, err := topology.Load(path)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("tiers %v: loaded %+v, %v; want %+v", tiers, got, err, want)
		}
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	good := text(t, small())
	for _, c := range []struct{ old, new, want string }{
		{good, "", "the file is empty"},
		{good, good + "}", "text follows"},
		{`"version": 1,`, ``, `"version" is 0`},
		{`"version": 1,`, `"version": 2, "zones": 3,`, `"version" is 2`},
		{`"shards": 2,`, `"shards": 2`, "line 5"},
		{`"shards": 2,`, `"shards": "2",`, "line 4"},
		{`"shards": 2,`, `"shard_count": 2,`, `unknown field "shard_count"`},
		{`"shards": 2,`, `"shards": 3,`, "shard 2 has no replica 0"},
		{`"shards": 2,`, `"shards": 1,`, `node storage-1-a: "shard" is 1`},
		{`"shards": 2,`, `"shards": 9999999999,`, `"shards" is 9999999999`},
		{`"cluster": "test"`, `"cluster": ""`, `"cluster" is ""`},
		{`"series": 100`, `"series": -1`, "synthetic series is -1"},
		{`"90d"`, `"3 months"`, `"3 months"`},
		{`"nodes": [`, `"nodes": [null,`, `node number 1 needs a "name"`},
		{`"name":"leaf-1"`, `"name":"../leaf"`, `node number 4 needs a "name"`},
		{`"name":"leaf-1"`, `"name":"leaf-0"`, "two nodes are named leaf-0"},
		{`"db:9001"`, `"db:9000"`, "root-0 and mid-0 have the same address"},
		{`"db:9001"`, `"db"`, `node mid-0: "address" is "db"`},
		{`"db:9001"`, `":9001"`, `node mid-0: "address"`},
		{`"db:9001"`, `"db:0"`, `node mid-0: "address"`},
		{`"memory":1073741824`, `"memory":2048`, "64 MiB or more"},
		{`"role":"mid"`, `"role":"middle"`, `"role" is "middle"`},
		{`"role":"mid"`, `"role":"leaf"`, "tier 2 of 3 holds the role mid"},
		{`"tier":3`, `"tier":4`, "tier 3 has no query server"},
		{`"tier":3`, `"tier":-3`, `"tier" is -3`},
		{`"tier":3`, `"tier":3,"shard":1`, "only storage nodes"},
		{`"replica":2`, `"replica":1`, "both replica 1 of shard 0"},
		{`"replica":2`, `"replica":3`, `"replica" is 3`},
		{`"/data/storage-0-b"`, `"data"`, "absolute path"},
		{`"/data/storage-0-b"`, `"/data/storage-0-a/"`, "the same data_dir"},
	} {
		_, err := topology.Parse([]byte(strings.Replace(good, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %.40q: got %v, want an error with %q", c.new, err, c.want)
		}
	}
}

func TestFingerprintCoversWhatDecidesAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*topology.Topology)
		matters bool
	}{
		"id":      {func(t *topology.Topology) { t.Cluster = "other" }, true},
		"shards":  {func(t *topology.Topology) { t.Shards++ }, true},
		"series":  {func(t *topology.Topology) { t.Synthetic.Series++ }, true},
		"seed":    {func(t *topology.Topology) { t.Synthetic.Seed++ }, true},
		"noise":   {func(t *topology.Topology) { t.Synthetic.Noise = true }, true},
		"address": {func(t *topology.Topology) { t.Nodes[0].Address = "elsewhere:1" }, false},
		"memory":  {func(t *topology.Topology) { t.Nodes[0].Memory *= 2 }, false},
	} {
		changed := small()
		c.change(changed)
		if differs := changed.Fingerprint() != small().Fingerprint(); differs != c.matters {
			t.Errorf("%s: the fingerprint differs = %t, want %t", name, differs, c.matters)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(text(f, small()))
	f.Add(text(f, sample(topology.Shape{Shards: 1, Tiers: []int{1}})))
	f.Fuzz(func(t *testing.T, input string) {
		top, err := topology.Parse([]byte(input))
		if err != nil {
			return
		}
		again, err := topology.Parse([]byte(text(t, top)))
		if err != nil || !reflect.DeepEqual(again, top) {
			t.Fatalf("written and read again, it is %+v, %v; want %+v", again, err, top)
		}
	})
}

func BenchmarkParseFullTree(b *testing.B) {
	input := []byte(text(b, sample(topology.Shape{Shards: 800, Tiers: []int{400, 40, 1}})))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := topology.Parse(input); err != nil {
			b.Fatal(err)
		}
	}
}
