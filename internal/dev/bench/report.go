package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Figures are the results of one run, in the order in which they are shown.
type Figures []Figure

// A Figure is one number. Its name ends with its unit.
type Figure struct {
	Name  string
	Value float64
}

func (f *Figures) add(name string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) { // a share of nothing is no figure
		*f = append(*f, Figure{name, value})
	}
}

func (f *Figures) addAll(prefix string, others Figures) {
	for _, figure := range others {
		f.add(prefix+figure.Name, figure.Value)
	}
}

// addSpread adds the median, the 99th percentile and the maximum of some times.
func (f *Figures) addSpread(name string, times []time.Duration) {
	if len(times) == 0 {
		return
	}
	f.add(name+"_p50_ms", milliseconds(quantile(times, 0.5)))
	f.add(name+"_p99_ms", milliseconds(quantile(times, 0.99)))
	f.add(name+"_max_ms", milliseconds(slices.Max(times)))
}

// MarshalJSON writes an object of names and values.
func (f Figures) MarshalJSON() ([]byte, error) {
	values := make(map[string]float64, len(f))
	for _, figure := range f {
		values[figure.Name] = figure.Value
	}
	return json.Marshal(values)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1e3 }

// quantile returns the smallest value that a share q of the values do not exceed.
func quantile[T time.Duration | float64](values []T, q float64) T {
	rank := int(math.Ceil(q * float64(len(values))))
	return slices.Sorted(slices.Values(values))[max(rank, 1)-1]
}

// A Report holds every run of one scenario.
type Report struct {
	Args []string  `json:"args"`
	Runs []Figures `json:"runs"`
}

// WriteText writes a table with a row for each figure and a column for each run.
func (r Report) WriteText(w io.Writer) error {
	var names []string
	rows := make(map[string][]float64)
	for _, run := range r.Runs {
		for _, f := range run {
			if rows[f.Name] == nil {
				names = append(names, f.Name)
			}
			rows[f.Name] = append(rows[f.Name], f.Value)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	if len(r.Runs) > 1 {
		fmt.Fprint(table, "\tmedian")
		for i := range r.Runs {
			fmt.Fprintf(table, "\trun %d", i+1)
		}
		fmt.Fprintln(table)
	}
	for _, name := range names {
		fmt.Fprint(table, name, "\t", format(quantile(rows[name], 0.5)))
		if len(r.Runs) > 1 {
			for _, value := range rows[name] {
				fmt.Fprint(table, "\t", format(value))
			}
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func format(value float64) string {
	if math.Abs(value) >= 1000 {
		return fmt.Sprintf("%.0f", value)
	}
	return humanize.Ftoa(math.Round(value*1000) / 1000)
}
