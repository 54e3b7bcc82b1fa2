package check

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
)

const savedSamples = "samples answered as saved"

// A Report is what a run found.
type Report struct {
	Tally *record.Tally
	Seed  uint64
	Took  time.Duration
}

// Faults returns how many faults the run caused.
func (r Report) Faults() (faults int64) {
	for event, n := range r.Tally.Events() {
		if strings.HasPrefix(event, lab.FaultEvent) {
			faults += n
		}
	}
	return faults
}

// Violations returns how often a promise was broken.
func (r Report) Violations() (violations int64) {
	for _, p := range record.Promises() {
		violations += r.Tally.Verdict(p).Violations
	}
	return violations
}

// Err says why the run is no pass: a promise was broken, or too little worked to tell.
func (r Report) Err() error {
	if n := r.Violations(); n > 0 {
		return fmt.Errorf("promises were broken %d times", n)
	}
	events, enough := r.Tally.Events(), max(10, int64(r.Took.Seconds()))
	if events["writes with status 204"] < enough || events["exports: complete"] < enough || r.Tally.Verdict(record.Kept).Checks == 0 {
		return errors.New("the run shows nothing: it had less than a saved write and a complete export a second")
	}
	return nil
}

// Print writes the counts of events, the table of promises, and examples of violations.
func (r Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "seed %d, %v, %d faults\n\n", r.Seed, r.Took.Round(time.Second), r.Faults())
	events := r.Tally.Events()
	for _, event := range slices.Sorted(maps.Keys(events)) {
		fmt.Fprintf(table, "%s\t%s\n", event, humanize.Comma(events[event]))
	}
	fmt.Fprint(table, "\nPROMISE\tCHECKS\tRESULT\n")
	var examples strings.Builder
	for _, p := range record.Promises() {
		verdict, result := r.Tally.Verdict(p), "kept"
		if verdict.Violations > 0 {
			result = fmt.Sprintf("BROKEN %d times", verdict.Violations)
			fmt.Fprintf(&examples, "\n%s:\n  %s\n", p, strings.Join(verdict.Examples, "\n  "))
		} else if verdict.Checks == 0 {
			result = "not checked"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", p, humanize.Comma(verdict.Checks), result)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(w, examples.String())
	return err
}
