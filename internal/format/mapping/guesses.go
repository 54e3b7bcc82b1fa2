package mapping

import (
	"cmp"
	"slices"
	"strings"
)

// A guessedLabel is a column that is a label by no flag, and by no name that leaves no doubt. It must tell apart rows
// that have one time and the same other labels, or else never change within a series, which it would cut up.
type guessedLabel struct {
	*column
	// values is how many different cells the first rows have.
	values int
}

// weighGuesses sorts the labels that no flag has named into p.proven and p.unproven.
// It returns those that the first rows already put in doubt.
func (p *plan) weighGuesses(labels []*column, wide bool) (doubts []*column) {
	var guesses []guessedLabel
	for _, c := range labels {
		if !p.isSureLabel(c, wide) {
			guesses = append(guesses, guessedLabel{c, c.distinct()})
		}
	}
	slices.SortFunc(guesses, guessedLabel.compare)
	kept := p.labels
	for _, guess := range guesses {
		others := without(kept, guess.column)
		if guess.values > 1 && guess.splits(p.groupRows(others)) {
			p.proven = append(p.proven, guess)
			doubts = append(doubts, p.rivalsOf(guess.column, others)...)
		} else {
			p.unproven, kept = append(p.unproven, guess), others
		}
	}
	return doubts
}

// StatusShare says that a status must tell apart one in so many rows. That is more than another
// label must, since a status also tells a correction from the row that it replaces.
const StatusShare = 4

func (g guessedLabel) isStatus() bool {
	return g.content == text && g.says("status quality flag flags revision")
}

func (g guessedLabel) splits(rows *rowGroups) bool {
	if g.isStatus() {
		return rows.splitInShare(g.column, StatusShare)
	}
	return rows.splitBy(g.column)
}

// compare puts the label with more values first. Of two that tell the same rows apart, that one is judged first and
// found needless, as a remark is beside the name of its meter. The order of the columns plays no part.
func (g guessedLabel) compare(other guessedLabel) int {
	return cmp.Or(other.values-g.values, strings.Compare(g.name, other.name))
}

// rivalsOf returns a label of numbers, if a column that was taken for readings would do its work with fewer series.
func (p *plan) rivalsOf(label *column, others []*column) []*column {
	if label.content != integer || label.isIdentifier() || p.ValueColumns != nil || p.slots != nil {
		return nil
	}
	rows := p.groupRows(others)
	_, groups := refine(rows.group, label)
	_, series := refine(rows.series, label)
	for _, c := range p.values {
		if c.content != integer || c.isMeasured() || c.named("value") {
			continue
		}
		_, rivalGroups := refine(rows.group, c)
		if _, rivalSeries := refine(rows.series, c); rivalGroups >= groups && rivalSeries < series {
			return []*column{label}
		}
	}
	return nil
}

// seriesNames are like things, but don't show that numbers are no readings.
const seriesNames = "tag tagname metric measurement measurand field variable parameter quantity signal point series " +
	"register obis kpi entity topic item asset host hostname instance job replica inverter turbine zähler zählpunkt " +
	"room flat apartment charger vehicle machine mac eui " +
	"raum zimmer wohnung gebäude gerät geraet zaehler messstelle messpunkt fühler maschine standort wechselrichter " +
	"compteur capteur pièce salle bâtiment contador medidor dispositivo habitación contatore sensore stanza " +
	"kamer ruimte apparaat måler mätare målepunkt mittari licznik"

// partNames name things in a header like cell1, but as often say how a thing is, or where.
const partNames = "cell module panel battery rack"

// holdsStates reports whether the cells say how something is, and so name nothing.
func (c *column) holdsStates() bool {
	const states = "true false yes no on off ok good fair poor bad weak strong low medium normal high full empty " +
		"open closed up down online offline active inactive idle running stopped connected disconnected charging fault"
	return c.content != empty && c.all(func(text string) bool { return isAmong(states, strings.ToLower(text)) })
}

// loneNames name series only as a whole name: a weather_symbol does not.
const loneNames = "string symbol ticker city country cpu container service endpoint url"

// isSureLabel reports whether a column names things, even if no two of them ever report at one time.
func (p *plan) isSureLabel(c *column, wide bool) bool {
	// These say something of a row, whatever follows them, as in status_code.
	const ofRows = "status state quality flag flags error reason alarm mode reading record row batch run file " +
		"version revision tariff sequence seq message estimate estimated estimation validation qualifier method " +
		"day weekday month season"
	words := c.spaced()
	last := words.lastWord()
	distinct := c.distinct()
	hasDigit := func(text string) bool { return strings.ContainsAny(text, "0123456789") }
	switch {
	case c.partition || slices.ContainsFunc(p.labels, called(metricName)): // such a table spells out its series
		return true
	case words.mentions(ofRows) || isAmong("source type", last) || c.holdsStates():
		return false
	case distinct == 1 && p.whole && c.content != empty && c.all(hasDigit): // a file for each meter
		return true
	case c.content == integer && c.digits() >= idDigits && 2*distinct <= len(c.cells)+1:
		return true
	case c.content == integer && wide && !c.hasLeadingZero() && c.named(measuredThings+" meter station site"):
		return distinct < manyRows && (!c.named(measuredThings) || c.digits() > 5)
	case last == "uuid": // there may be one for each row
		return 2*distinct <= len(c.cells)
	case isAmong(things, last) || isAmong(seriesNames, last) || c.named(loneNames) || c.namesThingsID():
		return true
	}
	if words.mentions(things) || words.mentions(seriesNames) || words.mentions(partNames) {
		return c.isIdentifier() || words.isIdentifier()
	}
	// A bare id may be one of rows.
	return c.isIdentifier() && (len(c.cells) < manyRows || 2*distinct <= len(c.cells))
}
