package files

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Minimum is the least that an export must hold. A bound that is nil was not given.
type Minimum struct {
	Series  *int64 `json:"series,omitempty"`
	Samples *int64 `json:"samples,omitempty"`
}

// IsZero reports whether no bound is given.
func (m Minimum) IsZero() bool { return m == Minimum{} }

// Or returns m, with the bounds that it lacks taken from other.
func (m Minimum) Or(other Minimum) Minimum {
	return Minimum{cmp.Or(m.Series, other.Series), cmp.Or(m.Samples, other.Samples)}
}

// Check reports the bound that totals fall short of.
func (m Minimum) Check(totals series.Totals) error {
	switch {
	case m.Series != nil && totals.Series < *m.Series:
		return fmt.Errorf("the export has %d series, and --min-series is %d", totals.Series, *m.Series)
	case m.Samples != nil && totals.Samples < *m.Samples:
		return fmt.Errorf("the export has %d samples, and --min-samples is %d", totals.Samples, *m.Samples)
	}
	return nil
}
