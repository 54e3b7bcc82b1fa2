package table

import "fmt"

// These bound a Layout's GroupRows.
const minGroupRows, maxGroupRows = 4000, 500_000

// A Layout holds the choices that shape a Parquet export for its readers. The zero value is the usual one.
type Layout struct {
	// Micros gives timestamps in microseconds, as Iceberg demands. That widens each uneven one by ten bits.
	Micros bool `json:"microseconds,omitempty"`
	// GroupRows, if set, ends a row group with the series that reaches so many rows.
	GroupRows int `json:"row_group_rows,omitempty"`
}

// Check fails if l is beyond its bounds.
func (l Layout) Check() error {
	if l.GroupRows != 0 && (l.GroupRows < minGroupRows || l.GroupRows > maxGroupRows) {
		return fmt.Errorf("--row-group-rows must be from %d to %d", minGroupRows, maxGroupRows)
	}
	return nil
}
