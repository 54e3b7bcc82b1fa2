package iceberg

import (
	"encoding/binary"
	"reflect"
	"strconv"
)

const listSchema = `{"type": "record", "name": "manifest_file", "fields": [
 {"field-id": 500, "name": "manifest_path", "type": "string"},
 {"field-id": 501, "name": "manifest_length", "type": "long"},
 {"field-id": 502, "name": "partition_spec_id", "type": "int"},
 {"field-id": 517, "name": "content", "type": "int"},
 {"field-id": 515, "name": "sequence_number", "type": "long"},
 {"field-id": 516, "name": "min_sequence_number", "type": "long"},
 {"field-id": 503, "name": "added_snapshot_id", "type": "long"},
 {"field-id": 504, "name": "added_files_count", "type": "int"},
 {"field-id": 505, "name": "existing_files_count", "type": "int"},
 {"field-id": 506, "name": "deleted_files_count", "type": "int"},
 {"field-id": 512, "name": "added_rows_count", "type": "long"},
 {"field-id": 513, "name": "existing_rows_count", "type": "long"},
 {"field-id": 514, "name": "deleted_rows_count", "type": "long"},
 {"field-id": 507, "name": "partitions", "default": null, "type": ["null", {"type": "array", "element-id": 508,
  "items": {"type": "record", "name": "r508", "fields": [
   {"field-id": 509, "name": "contains_null", "type": "boolean"},
   {"field-id": 518, "name": "contains_nan", "type": ["null", "boolean"], "default": null},
   {"field-id": 510, "name": "lower_bound", "type": ["null", "bytes"], "default": null},
   {"field-id": 511, "name": "upper_bound", "type": ["null", "bytes"], "default": null}]}}]}]}`

// A Listed is a manifest, as a snapshot's list has it.
type Listed struct {
	Path   string `avro:"manifest_path"`
	Length int64  `avro:"manifest_length"`
	// Sequence and SnapshotID are those of the snapshot that has added it.
	Sequence   int64 `avro:"sequence_number"`
	SnapshotID int64 `avro:"added_snapshot_id"`
	Files      int32 `avro:"added_files_count"`
	Rows       int64 `avro:"added_rows_count"`

	MinSequence   int64               `avro:"min_sequence_number"`
	Partitions    *[]partitionSummary `avro:"partitions"`
	SpecID        int32               `avro:"partition_spec_id"`
	Content       int32               `avro:"content"`
	ExistingFiles int32               `avro:"existing_files_count"`
	ExistingRows  int64               `avro:"existing_rows_count"`
	DeletedFiles  int32               `avro:"deleted_files_count"`
	DeletedRows   int64               `avro:"deleted_rows_count"`
}

type partitionSummary struct {
	HasNull bool    `avro:"contains_null"`
	HasNaN  *bool   `avro:"contains_nan"`
	Lower   *[]byte `avro:"lower_bound"`
	Upper   *[]byte `avro:"upper_bound"`
}

// Listed describes m, whose file has that path and length, for the snapshot that adds it.
func (m Manifest) Listed(path string, length int, date Date, by Snapshot) Listed {
	day := binary.LittleEndian.AppendUint32(nil, uint32(date))
	l := Listed{
		Path: path, Length: int64(length), Sequence: by.Sequence, MinSequence: by.Sequence, SnapshotID: by.ID,
		Partitions: &[]partitionSummary{{HasNaN: new(false), Lower: &day, Upper: &day}},
	}
	for _, file := range m.Files {
		if file.AddedBy == (Origin{}) {
			l.Files, l.Rows = l.Files+1, l.Rows+file.Rows
		} else {
			l.ExistingFiles, l.ExistingRows, l.MinSequence = l.ExistingFiles+1, l.ExistingRows+file.Rows, min(l.MinSequence, file.AddedBy.Sequence)
		}
	}
	for _, file := range m.Removed {
		l.DeletedFiles, l.DeletedRows = l.DeletedFiles+1, l.DeletedRows+file.Rows
	}
	return l
}

// IsOf reports whether l is what Manifest.Listed returns for that date, as in 2027-01-03.
// mayReplace says that the manifest may have come from Manifest.Replacing.
func (l Listed) IsOf(date string, mayReplace bool) bool {
	day, err := ParseDate(date)
	own := Manifest{}.Listed(l.Path, int(l.Length), day, Snapshot{ID: l.SnapshotID, Sequence: l.Sequence})
	if own.Files, own.Rows = l.Files, l.Rows; mayReplace {
		own.ExistingFiles, own.ExistingRows, own.MinSequence = l.ExistingFiles, l.ExistingRows, l.MinSequence
		own.DeletedFiles, own.DeletedRows = l.DeletedFiles, l.DeletedRows
	}
	return err == nil && reflect.DeepEqual(l, own)
}

// EncodeList returns the manifest list of a snapshot.
func EncodeList(of Snapshot, manifests []Listed) ([]byte, error) {
	return encodeAvro(listSchema, manifests, map[string][]byte{
		"format-version":  []byte(strconv.Itoa(formatVersion)),
		"snapshot-id":     strconv.AppendInt(nil, of.ID, 10),
		"sequence-number": strconv.AppendInt(nil, of.Sequence, 10),
	})
}

// A List is a snapshot's manifests.
type List struct {
	Manifests []Listed
	// IsChecked says that it was decoded from a file with a checksum.
	IsChecked bool
}

// DecodeList reads what EncodeList has returned.
func DecodeList(file []byte) (List, error) {
	manifests, header, err := decodeAvro[Listed](file)
	return List{manifests, header[checksumKey] != nil}, err
}
