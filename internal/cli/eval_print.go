package cli

import (
	"bufio"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A rowPrinter prints a row for each point of a PromQL answer.
type rowPrinter interface {
	print(fetch.Element) error
	// end prints what is left. An answer that isWhole has a header even if it is empty.
	end(isWhole bool) error
}

// A tablePrinter aligns columns for a person. The series comes last, so its length does not matter.
// It holds back the first rows to learn the other widths, and prints the others as they come.
type tablePrinter struct {
	out  *bufio.Writer
	zone *time.Location
	// held has the first rows, and is nil once they are printed.
	held   []tableRow
	widths [2]int
	line   []byte
}

// A tableRow has a time, a value and a series.
type tableRow [3]string

const heldRows = 1000

func newTablePrinter(out *bufio.Writer, zone *time.Location) *tablePrinter {
	return &tablePrinter{out: out, zone: zone, held: []tableRow{{"TIME", "VALUE", "SERIES"}}}
}

func (p *tablePrinter) print(e fetch.Element) (err error) {
	name := selectorOf(e.Labels)
	for _, point := range e.Points {
		if e.Labels == nil { // it may be a string
			point.Value = strings.ReplaceAll(fault.Printable(point.Value), "\n", `\n`)
		}
		row := tableRow{time.UnixMilli(point.Time).In(p.zone).Format(time.RFC3339Nano), point.Value, name}
		if p.held == nil {
			err = p.write(row)
		} else if p.held = append(p.held, row); len(p.held) == heldRows {
			err = p.end(true)
		}
	}
	return err // the writer keeps its first
}

func (p *tablePrinter) end(isWhole bool) (err error) {
	if !isWhole && len(p.held) == 1 {
		return nil
	}
	for _, row := range p.held {
		p.widths = [2]int{max(p.widths[0], len(row[0])), max(p.widths[1], utf8.RuneCountInString(row[1]))}
	}
	for _, row := range p.held {
		err = p.write(row)
	}
	p.held = nil
	return err
}

func (p *tablePrinter) write(row tableRow) error {
	p.line = append(p.line[:0], row[0]...)
	for range max(p.widths[0]-len(row[0])+p.widths[1]-utf8.RuneCountInString(row[1]), 0) + len("  ") {
		p.line = append(p.line, ' ')
	}
	p.line = append(append(append(append(p.line, row[1]...), "  "...), row[2]...), '\n')
	_, err := p.out.Write(p.line)
	return err
}

// selectorOf writes labels as PromQL does, so that they can be pasted into the next query. Quoting makes any text printable.
func selectorOf(labels map[string]string) string {
	var name string
	var pairs []string
	for _, label := range slices.Sorted(maps.Keys(labels)) {
		if value := labels[label]; label == model.MetricNameLabel && model.LegacyValidation.IsValidMetricName(value) {
			name = value
		} else {
			pairs = append(pairs, series.QuoteName(label)+"="+strconv.Quote(value))
		}
	}
	if name != "" && pairs == nil {
		return name
	}
	return name + "{" + strings.Join(pairs, ",") + "}"
}

// A csvPrinter writes cells as an export does. Its first column is called metric, as in Prometheus's JSON,
// and not labels, so that import never takes these values for the samples of those series.
type csvPrinter struct {
	out       *bufio.Writer
	labels    []string
	hasHeader bool
	line      []byte
}

func (p *csvPrinter) print(e fetch.Element) error {
	err := p.end(true)
	metric := []byte("{}")
	if len(e.Labels) > 0 {
		metric, _ = json.Marshal(e.Labels) // texts always marshal
	}
	before, after := append(csv.AppendText(nil, metric), ','), []byte(nil)
	for _, label := range p.labels {
		if after = append(after, ','); e.Labels[label] != "" {
			after = csv.AppendText(after, []byte(e.Labels[label]))
		}
	}
	after = append(after, '\n')
	for _, point := range e.Points {
		p.line = append(time.UnixMilli(point.Time).UTC().AppendFormat(append(p.line[:0], before...), time.RFC3339Nano), ',')
		if value, notNumber := strconv.ParseFloat(point.Value, 64); notNumber == nil {
			p.line = csv.AppendValue(p.line, value)
		} else {
			p.line = csv.AppendText(p.line, []byte(point.Value))
		}
		p.line = append(p.line, after...)
		_, err = p.out.Write(p.line)
	}
	return err
}

func (p *csvPrinter) end(isWhole bool) error {
	if p.hasHeader || !isWhole {
		return nil
	}
	p.hasHeader = true
	header := []byte("metric,timestamp,value")
	for _, label := range p.labels {
		header = csv.AppendText(append(header, ','), []byte(label))
	}
	_, err := p.out.Write(append(header, '\n'))
	return err
}
