package iceberg

import (
	"encoding/json"
	"testing"
	"time"
)

func seedTable() Metadata {
	table := NewMetadata("s3://lake/table", []Field{{ID: 1, Name: "value", Type: "double", Required: true}}, "night")
	table.Snapshots = []Snapshot{{ID: 1, Sequence: 1}}
	return table
}

func FuzzMetadata(f *testing.F) {
	seed, err := seedTable().Encode(time.Time{})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte(`{"snapshots":[{}],"schemas":[{}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var table, next Metadata
		if json.Unmarshal(text, &table) != nil || !table.IsOwn() {
			return
		}
		if _, err := (Manifest{}).Encode(table, 0, nil); err != nil {
			t.Fatal(err)
		}
		if text, err := table.Encode(time.Time{}); err != nil || json.Unmarshal(text, &next) != nil || !next.IsOwn() {
			t.Fatalf("its next version is %s: %v", text, err)
		}
	})
}

func FuzzAvro(f *testing.F) {
	table, m := seedTable(), Manifest{Files: []DataFile{{Path: "a.parquet", Rows: 1, Bytes: 1}}}
	manifest, err := m.Encode(table, 0, nil)
	if err != nil {
		f.Fatal(err)
	}
	list, err := EncodeList(table.Current(), []Listed{m.Listed("a.avro", len(manifest), 0, table.Current())})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(manifest)
	f.Add(list)
	f.Fuzz(func(t *testing.T, file []byte) {
		if got, err := DecodeManifest(file); err == nil && got.IsChecked && (len(got.Files) != 1 || got.Files[0] != m.Files[0]) {
			t.Fatalf("a changed manifest passes its checksum: %+v", got)
		}
		if got, err := DecodeList(file); err == nil && got.IsChecked && len(got.Manifests) != 1 {
			t.Fatalf("a changed list passes its checksum: %+v", got)
		}
	})
}
