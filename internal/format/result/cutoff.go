package result

// CutoffPath takes an export's parameters, and answers with a Cutoff.
const CutoffPath = "/api/v1/export/cutoff"

// A Cutoff is the time before which an export finds no samples, as retention has removed them.
type Cutoff struct {
	// Millis is series.MinTime if the export needs nothing that has expired.
	Millis int64 `json:"cutoff_ms"`
}
