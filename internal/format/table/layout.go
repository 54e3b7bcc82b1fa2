package table

// A Layout holds the choices that shape a Parquet export for its readers. The zero value is the usual one.
type Layout struct {
	// Micros gives timestamps in microseconds, as Iceberg demands. That widens each uneven one by ten bits.
	Micros bool `json:"microseconds,omitempty"`
	// GroupRows, if set, ends a row group with the series that reaches so many rows.
	GroupRows int `json:"row_group_rows,omitempty"`
}
