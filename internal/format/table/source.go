package table

import (
	"encoding/json"
	"fmt"
)

// A Source is a table with any columns, in any format. It is read a block of rows at a time.
type Source interface {
	Schema() Schema
	// Next returns io.EOF after the last block.
	Next() (Block, error)
}

// A Schema describes a Source.
type Schema struct {
	// Names has a name, perhaps empty, for each column.
	Names []string
	// Partitions is how many of the last columns come from the names of folders.
	Partitions int
	// Delimiter is 0 unless the table is CSV.
	Delimiter rune
	// HeaderLine counts from 1, and is 0 unless the table is CSV with a header.
	HeaderLine int
	// Title has the lines above the header, with spaces between their cells.
	Title []string
	// FromPandas says that pandas wrote the table, and so wrote each NaN as a null.
	FromPandas bool
	// HiddenIndex is the name of an index that pandas has only described in its metadata, as it does for evenly spaced numbers.
	HiddenIndex string
}

// NotePandas takes what a file's metadata has under the key "pandas", if it has that key.
func (s *Schema) NotePandas(metadata string, ok bool) {
	var described struct {
		Indexes []any `json:"index_columns"` // each the name of a column, or an object
	}
	s.FromPandas = ok
	_ = json.Unmarshal([]byte(metadata), &described) // what can't be read describes no index
	for _, index := range described.Indexes {
		if object, _ := index.(map[string]any); object["name"] != nil {
			s.HiddenIndex = fmt.Sprint(object["name"])
		}
	}
}

// A Block decodes some rows. The Blocks of a Source may run at once, and each runs only once.
type Block func() (*Batch, error)

// BatchCells is a good number of cells for a Batch.
const BatchCells = 64 << 10

// A Batch is some rows of a table, by column.
type Batch struct {
	Columns []Vector
	// Lines has each row's line in a CSV file, or its number in any other, counted from 1.
	Lines []int64
	// HeaderLines has the lines among them that repeat the header, and so are no rows.
	HeaderLines []int64
	// Faults has an error for each row that has too many cells or too few.
	Faults map[int]error
	// Beyond has, for each row with too many cells, those that are past the last column and not empty.
	Beyond map[int][]string
}

// NewBatch returns a Batch of rows that follow so many others in their file.
func NewBatch(columns, rows int, before int64) *Batch {
	b := &Batch{Columns: make([]Vector, columns), Lines: make([]int64, rows)}
	for i := range b.Lines {
		b.Lines[i] = before + int64(i) + 1
	}
	return b
}
