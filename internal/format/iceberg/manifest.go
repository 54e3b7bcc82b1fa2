package iceberg

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// manifestSchema has the fields of a manifest_entry that we write. It takes the name of the partition field.
const manifestSchema = `{"type": "record", "name": "manifest_entry", "fields": [
 {"field-id": 0, "name": "status", "type": "int"},
 {"field-id": 1, "name": "snapshot_id", "type": ["null", "long"], "default": null},
 {"field-id": 3, "name": "sequence_number", "type": ["null", "long"], "default": null},
 {"field-id": 4, "name": "file_sequence_number", "type": ["null", "long"], "default": null},
 {"field-id": 2, "name": "data_file", "type": {"type": "record", "name": "r2", "fields": [
  {"field-id": 134, "name": "content", "type": "int"},
  {"field-id": 100, "name": "file_path", "type": "string"},
  {"field-id": 101, "name": "file_format", "type": "string"},
  {"field-id": 102, "name": "partition", "type": {"type": "record", "name": "r102", "fields": [
   {"field-id": 1000, "name": %q, "type": ["null", {"type": "int", "logicalType": "date"}], "default": null}]}},
  {"field-id": 103, "name": "record_count", "type": "long"},
  {"field-id": 104, "name": "file_size_in_bytes", "type": "long"},
  {"field-id": 110, "name": "null_value_counts", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
   "items": {"type": "record", "name": "k121_v122", "fields": [
    {"field-id": 121, "name": "key", "type": "int"}, {"field-id": 122, "name": "value", "type": "long"}]}}]},
  {"field-id": 125, "name": "lower_bounds", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
   "items": {"type": "record", "name": "k126_v127", "fields": [
    {"field-id": 126, "name": "key", "type": "int"}, {"field-id": 127, "name": "value", "type": "bytes"}]}}]},
  {"field-id": 128, "name": "upper_bounds", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
   "items": {"type": "record", "name": "k129_v130", "fields": [
    {"field-id": 129, "name": "key", "type": "int"}, {"field-id": 130, "name": "value", "type": "bytes"}]}}]}]}}]}`

// These name a Manifest's Note, and its files' CRCs, in the header of its file.
const noteKey, crcKey = "sluice.note", "sluice.crc32c"

// The statuses of an entry.
const existing, added, deleted = 0, 1, 2

// An entry leaves null what would name its own snapshot, and so inherits that from the manifest list.
// A manifest thus stays valid when its commit has to be tried again.
type entry struct {
	Status       int32  `avro:"status"`
	SnapshotID   *int64 `avro:"snapshot_id"`
	Sequence     *int64 `avro:"sequence_number"`
	FileSequence *int64 `avro:"file_sequence_number"`
	File         struct {
		Content   int32             `avro:"content"`
		Path      string            `avro:"file_path"`
		Format    string            `avro:"file_format"`
		Partition map[string]*int32 `avro:"partition"`
		Rows      int64             `avro:"record_count"`
		Bytes     int64             `avro:"file_size_in_bytes"`
		// Polars fails if these are null, though they may be.
		Nulls *[]count `avro:"null_value_counts"`
		Lower *[]bound `avro:"lower_bounds"`
		Upper *[]bound `avro:"upper_bounds"`
	} `avro:"data_file"`
}

type count struct {
	Column int32 `avro:"key"`
	Value  int64 `avro:"value"`
}

type bound struct {
	Column int32  `avro:"key"`
	Value  []byte `avro:"value"`
}

// A Date counts days from 1970-01-01.
type Date int32

const secondsPerDay = 24 * 60 * 60

// ParseDate reads the form 2027-01-03.
func ParseDate(text string) (Date, error) {
	t, err := time.Parse(time.DateOnly, text)
	return Date(t.Unix() / secondsPerDay), err
}

func (d Date) String() string {
	return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}

// A DataFile is a Parquet file of the table.
type DataFile struct {
	Path        string
	Rows, Bytes int64
	// CRC32C is 0 if it is unknown.
	CRC32C uint32
	// AddedBy is zero if the snapshot of its manifest adds it.
	AddedBy Origin
}

// An Origin is the snapshot that has added a file.
type Origin struct{ SnapshotID, Sequence int64 }

// A TimeRange bounds a column of timestamps, so that readers can skip files.
type TimeRange struct {
	Column   int
	From, To time.Time // inclusive
}

// A Manifest lists the files of one date.
type Manifest struct {
	Files []DataFile
	// Removed are the files that the snapshot RemovedBy takes out of the table. Only readers of changes need them.
	Removed   []DataFile
	RemovedBy int64 // which an entry could inherit, but pyiceberg then misreads its status
	// Note is the writer's own, and readers pass over it.
	Note []byte
	// IsChecked says that it was decoded from a file with a checksum.
	IsChecked bool
}

// Replacing returns m as the successor of a manifest, and the files of that which it does not keep.
func (m Manifest) Replacing(old Manifest, listed Listed) (_ Manifest, dropped []DataFile) {
	m.Files = slices.Clone(m.Files)
	byPath := make(map[string]*DataFile, len(m.Files))
	for i, file := range m.Files {
		byPath[file.Path] = &m.Files[i]
	}
	for _, file := range old.Files {
		file.AddedBy = cmp.Or(file.AddedBy, Origin{listed.SnapshotID, listed.Sequence})
		if kept := byPath[file.Path]; kept != nil {
			kept.AddedBy = file.AddedBy
		} else {
			dropped = append(dropped, file)
		}
	}
	return m, dropped
}

// Encode returns the file of a manifest in that table. times may be nil.
func (m Manifest) Encode(table Metadata, date Date, times *TimeRange) ([]byte, error) {
	spec := table.Specs[0].Fields
	nulls, lower, upper := []count{}, []bound{}, []bound{}
	for _, column := range table.Columns() {
		if column.Required {
			nulls = append(nulls, count{Column: int32(column.ID)})
		}
	}
	if times != nil {
		lower, upper = timeBound(times.Column, times.From), timeBound(times.Column, times.To)
	}
	entries, crcs := make([]entry, len(m.Files)+len(m.Removed)), make([]uint32, len(m.Files))
	for i, file := range slices.Concat(m.Files, m.Removed) {
		switch e, by := &entries[i], file.AddedBy; {
		case i >= len(m.Files):
			e.Status, e.SnapshotID, e.Sequence, e.FileSequence = deleted, &m.RemovedBy, &by.Sequence, &by.Sequence
		case by != Origin{}:
			e.Status, e.SnapshotID, e.Sequence, e.FileSequence = existing, &by.SnapshotID, &by.Sequence, &by.Sequence
			crcs[i] = file.CRC32C
		default:
			e.Status, crcs[i] = added, file.CRC32C
		}
		f := &entries[i].File
		f.Path, f.Format, f.Rows, f.Bytes = file.Path, "PARQUET", file.Rows, file.Bytes
		f.Partition = map[string]*int32{spec[0].Name: new(int32(date))}
		f.Nulls, f.Lower, f.Upper = &nulls, &lower, &upper
	}
	schemaText, _ := json.Marshal(table.Schemas[0]) // all three always marshal
	crcText, _ := json.Marshal(crcs)
	specText, _ := json.Marshal(spec)
	return encodeAvro(fmt.Sprintf(manifestSchema, spec[0].Name), entries, map[string][]byte{
		"format-version": []byte(strconv.Itoa(formatVersion)), "content": []byte("data"), noteKey: append([]byte{}, m.Note...), crcKey: crcText,
		"schema": schemaText, "schema-id": []byte("0"), "partition-spec": specText, "partition-spec-id": []byte("0"),
	})
}

func timeBound(column int, t time.Time) []bound {
	return []bound{{int32(column), binary.LittleEndian.AppendUint64(nil, uint64(t.UnixMicro()))}}
}

// DecodeManifest reads what Encode has returned.
func DecodeManifest(file []byte) (m Manifest, _ error) {
	entries, header, err := decodeAvro[entry](file)
	var crcs []uint32
	if text, has := header[crcKey]; has {
		err = json.Unmarshal(text, &crcs)
	}
	for i, e := range entries {
		file := DataFile{Path: e.File.Path, Rows: e.File.Rows, Bytes: e.File.Bytes}
		if e.Status == deleted {
			m.Removed = append(m.Removed, file)
			continue
		}
		if e.SnapshotID != nil && e.Sequence != nil {
			file.AddedBy = Origin{*e.SnapshotID, *e.Sequence}
		}
		if i < len(crcs) {
			file.CRC32C = crcs[i]
		}
		m.Files = append(m.Files, file)
	}
	m.Note, m.IsChecked = header[noteKey], header[checksumKey] != nil
	return m, err
}
