package mapping

import (
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// NearbyMillis is how far from a table's times the series of the table before it may lie.
const NearbyMillis = 35 * cell.DayMillis

// A Rival is another way to read a table that is plain by itself. A correction of one hour, for one, may look
// like a whole table of something else. Only what earlier imports have saved can speak for it.
type Rival struct {
	// Ignored are labels in which the saved series may differ from that.
	Ignored []string
	// MayHaveMore says that it may also have labels that the table lacks.
	MayHaveMore bool
	// Overwrites says that, if the rival is right, a replacement may hit the wrong samples.
	Overwrites bool
	// MovesTimes says that the rival has the table's own series at other times. An input that continues them refutes it.
	MovesTimes bool
	// Reach is how far from the table's times a saved sample counts, in milliseconds.
	Reach int64
	// Fits, if set, narrows that to some samples. It gets the times of one and of the next, or else series.MaxTime.
	Fits func(at, next int64) bool

	ask func() *Question
	// move, if set, turns the labels of one of the table's series into those of the saved one that would show the rival.
	move func(labels map[string]string)
	// The rival holds for the series that have one of the names in their nameLabel.
	nameLabel string
	names     map[string]bool
	// id is the same for the rivals of tables that are alike, and table names the first of those.
	id, table string
}

// Question returns the error for the case that something saved speaks for r.
func (r Rival) Question() error { return fmt.Errorf("%s: %w", r.table, r.ask()) }

// Series returns the saved series that would show r, for one of the input's. It returns nil for those of other tables.
func (r Rival) Series(own map[string]string) map[string]string {
	if !r.names[own[r.nameLabel]] {
		return nil
	}
	labels := maps.Clone(own)
	if r.move != nil {
		r.move(labels)
	}
	return labels
}

// addRival makes r hold for the series of some columns of readings.
func (a *assigner) addRival(r Rival, values ...*column) {
	r.nameLabel, r.names = a.nameLabel, make(map[string]bool)
	for _, c := range values {
		r.names[c.name] = true
	}
	if a.slots != nil || len(a.values) == 1 && (a.nameLabel == ColumnLabel || a.values[0].word == table.Value) {
		r.names[a.Labels[a.nameLabel]], r.names[table.Value] = true, true
	}
	a.rivals = append(a.rivals, r)
}

func (a *assigner) hasMetricName() bool {
	return a.Labels[metricName] != "" || slices.ContainsFunc(a.columns, called(metricName))
}

func (a *assigner) findRivals() {
	if a.nameLabel = metricName; a.hasMetricName() {
		a.nameLabel = ColumnLabel
	}
	if a.allLabels == nil {
		a.rivalTimesOfDay()
		a.rivalRanges()
		a.rivalOutages()
		a.rivalSubjects()
	}
}

// rivalOutages is for labels that may be columns of readings, on a day with only a word or two for an outage.
// The saved readings of such a column show it.
func (a *assigner) rivalOutages() {
	if a.slots != nil || a.ValueColumns != nil || a.values[0].word == table.Value {
		return
	}
	var doubts []doubt
	var names []string
	for _, c := range a.labels {
		isPlain := c.given || c.partition || c.name == metricName || c.namesID() || c.word.is(things) || c.word.has(statusNames+" unit")
		if !isPlain && c.content == text && len(c.words()) <= 2 && !slices.ContainsFunc(c.words(), hasDigit) {
			doubts, names = append(doubts, doubt{c, []role{asValue, asLabel, unread}}), append(names, c.name)
		}
	}
	for _, d := range doubts {
		reason := fmt.Sprintf("the column %s has words like %.40q, and the cluster has readings under its name", list(d.column), d.words()[0])
		a.addRival(Rival{
			id: "outage " + d.name, Ignored: names, Reach: NearbyMillis,
			ask:  func() *Question { return a.askAbout(reason, doubts) },
			move: func(labels map[string]string) { labels[a.nameLabel] = d.name },
		}, a.values...)
	}
}
