package table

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
