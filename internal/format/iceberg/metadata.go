// Package iceberg encodes the files that describe an Apache Iceberg table, in version 2 of its specification.
// It covers only tables that have one schema, are partitioned by one date, and have no delete files.
//
// It does no I/O, which is package lake's. For example, to commit a night, lake encodes a [Manifest] of its files, a
// list of all nights' manifests by [EncodeList], and a new [Metadata] whose current snapshot names that list.
package iceberg

import (
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/google/uuid"
)

const (
	formatVersion = 2
	// partitionID is the first id that the specification's own writers give to a partition field.
	partitionID = 1000
)

// A Field is a column. Readers find it in a data file by its ID.
type Field struct {
	ID       int    `json:"id"`
	Name     string `json:"name"`
	Required bool   `json:"required"`
	Type     string `json:"type"`
}

type schema struct {
	Type   string  `json:"type"`
	ID     int     `json:"schema-id"`
	Fields []Field `json:"fields"`
}

type partitionSpec struct {
	ID     int              `json:"spec-id"`
	Fields []partitionField `json:"fields"`
}

type partitionField struct {
	SourceID  int    `json:"source-id"`
	ID        int    `json:"field-id"`
	Name      string `json:"name"`
	Transform string `json:"transform"`
}

type sortOrder struct {
	ID     int        `json:"order-id"`
	Fields []struct{} `json:"fields"`
}

// A Snapshot is the table's content after one commit.
type Snapshot struct {
	ID           int64             `json:"snapshot-id"`
	ParentID     int64             `json:"parent-snapshot-id,omitempty"`
	Sequence     int64             `json:"sequence-number"`
	Millis       int64             `json:"timestamp-ms"`
	ManifestList string            `json:"manifest-list"`
	Summary      map[string]string `json:"summary"`
	SchemaID     int               `json:"schema-id"`
}

type logEntry struct {
	ID     int64 `json:"snapshot-id"`
	Millis int64 `json:"timestamp-ms"`
}

type reference struct {
	ID   int64  `json:"snapshot-id"`
	Type string `json:"type"`
}

// Metadata is one version of a table.
type Metadata struct {
	FormatVersion int               `json:"format-version"`
	UUID          string            `json:"table-uuid"`
	Location      string            `json:"location"`
	Properties    map[string]string `json:"properties"`
	// Snapshots are in the order of their commits, and the last is the current one.
	Snapshots []Snapshot `json:"snapshots"`

	Schemas         []schema        `json:"schemas"`
	SchemaID        int             `json:"current-schema-id"`
	LastColumnID    int             `json:"last-column-id"`
	Specs           []partitionSpec `json:"partition-specs"`
	SpecID          int             `json:"default-spec-id"`
	LastPartitionID int             `json:"last-partition-id"`
	SortOrders      []sortOrder     `json:"sort-orders"`
	SortOrderID     int             `json:"default-sort-order-id"`

	// Encode sets these.
	UpdatedMillis int64                `json:"last-updated-ms"`
	LastSequence  int64                `json:"last-sequence-number"`
	CurrentID     int64                `json:"current-snapshot-id"`
	Log           []logEntry           `json:"snapshot-log"`
	References    map[string]reference `json:"refs"`
}

// NewMetadata describes a table without snapshots. It has the given columns, and then one for the date that partitions it.
func NewMetadata(location string, columns []Field, date string) Metadata {
	id := columns[len(columns)-1].ID + 1
	return Metadata{
		FormatVersion: formatVersion, UUID: uuid.NewString(), Location: location, Properties: map[string]string{},
		Schemas:      []schema{{Type: "struct", Fields: append(slices.Clip(columns), Field{ID: id, Name: date, Type: "date"})}},
		LastColumnID: id, LastPartitionID: partitionID,
		Specs:      []partitionSpec{{Fields: []partitionField{{id, partitionID, date, "identity"}}}},
		SortOrders: []sortOrder{{Fields: []struct{}{}}},
	}
}

// IsOwn reports whether m has the shape that NewMetadata and Encode give a table.
func (m Metadata) IsOwn() bool {
	if len(m.Snapshots) == 0 || len(m.Schemas) != 1 || len(m.Schemas[0].Fields) < 2 {
		return false
	}
	own := NewMetadata(m.Location, m.Columns(), m.Schemas[0].Fields[len(m.Columns())].Name)
	return m.FormatVersion == formatVersion && m.CurrentID == m.Current().ID &&
		reflect.DeepEqual(m.Schemas, own.Schemas) && reflect.DeepEqual(m.Specs, own.Specs)
}

// Columns returns the columns that NewMetadata was given.
func (m Metadata) Columns() []Field {
	fields := m.Schemas[0].Fields
	return fields[:len(fields)-1]
}

// Current returns the newest snapshot, of which there must be one.
func (m Metadata) Current() Snapshot { return m.Snapshots[len(m.Snapshots)-1] }

// Encode returns the text of a metadata file. The table must have a snapshot.
func (m Metadata) Encode(now time.Time) ([]byte, error) {
	current := m.Current()
	m.UpdatedMillis, m.LastSequence, m.CurrentID = max(now.UnixMilli(), current.Millis), current.Sequence, current.ID
	m.References, m.Log = map[string]reference{"main": {current.ID, "branch"}}, nil
	for _, s := range m.Snapshots {
		m.Log = append(m.Log, logEntry{s.ID, s.Millis})
	}
	return json.Marshal(m)
}
