package mapping

import (
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

// Facts are what an import must know about a table to check it against other tables and against the cluster.
type Facts struct {
	// Title is the text above the header. It is empty if there is none, or if the user has settled it.
	Title string
	// Unsaved is the text of the header that the series lack, and that may tell tables apart. It is settled as a title is.
	Unsaved string
	// ListsLabels says that a column has each series' labels as JSON, as in an export.
	ListsLabels bool
	// HasSeriesID says that it also has the column by which an export numbers its series.
	HasSeriesID bool
	// Spellings has the other letter cases in which another import may have saved the table's names.
	Spellings map[Spelling][]string
	// Read has the names of the labels and readings by their headers, and Unreadable the headers that are left out for their type.
	Read       map[string]string
	Unreadable []string
	// Missing has an error for each stated column that the table lacks, by its header. Another table must have it.
	Missing map[string]error
	// HasColumnLabel and LacksColumnLabel say that the number of its readings decides whether its series get ColumnLabel.
	HasColumnLabel, LacksColumnLabel bool
	LostName                         LostName
	// AsLabels are the choices that turn presumed readings into labels, for two rows with the same series and time.
	AsLabels []Choice
}

// A Spelling is a name in another letter case than it is saved in now. Facts has the flags that save it so.
type Spelling struct {
	Name string
	// Label and Value are what a series with that name has. An empty Value stands for any.
	Label, Value string
	// IsHeaders says that the header spells it so, and earlier releases therefore did.
	IsHeaders bool
	// Own is the name as it is saved now, and FromFile says that a mapping file spells it.
	Own      string
	FromFile bool
}

// Facts describes the table.
func (r *Reader) Facts() Facts {
	l := r.layout
	f := Facts{ListsLabels: l.allLabels != nil, Read: make(map[string]string), Missing: make(map[string]error)}
	if !l.title.settled && l.allLabels == nil {
		f.Title = l.title.text
	}
	isNamed := l.Labels[metricName] != "" || slices.ContainsFunc(l.labels, func(c *column) bool { return c.name == metricName })
	if isNamed && l.slots == nil {
		f.HasColumnLabel, f.LacksColumnLabel = l.namesColumns, !l.namesColumns && !l.values[0].words.isValue()
	}
	f.Unsaved, f.LostName = l.unsaved, l.lostName(isNamed)
	f.Spellings = l.otherSpellings(isNamed)
	for _, c := range l.columns {
		f.HasSeriesID = f.HasSeriesID || f.ListsLabels && strings.EqualFold(c.header, table.SeriesID)
		if c.role.isLabel() || c.role == Reading {
			f.Read[c.header] = c.name
		} else if c.unreadable && !c.stated {
			f.Unreadable = append(f.Unreadable, c.header)
		}
	}
	for _, s := range l.missing {
		if !l.FromFile {
			f.Missing[s.Header] = s.notFoundIn(l.columns)
		}
	}
	const few = 3
	if presumed := filter(l.values, func(c *column) bool { return c.presumed }); len(presumed) <= few && len(l.values) > 1 {
		for _, c := range presumed {
			f.AsLabels = append(f.AsLabels, l.choicesFor(mix{Label: {c}})...)
		}
	}
	return f
}

// otherSpellings has the headers that are saved in another letter case. It also has the lower case of any name
// that an import without flags may have saved so. isNamed says that a label names the series.
func (l *layout) otherSpellings(isNamed bool) map[Spelling][]string {
	asHeader, inLowerCase := make(map[*column]string), make(map[*column]string)
	for _, c := range l.namedColumns() {
		switch lower := strings.ToLower(c.header); {
		case c.role == Reading && isNamed && !l.namesColumns:
		case c.name != c.header:
			asHeader[c] = c.header
		case !c.folder && c.header != lower && (c.isReserved() || c.header == strings.ToUpper(c.header)):
			inLowerCase[c] = lower
		}
	}
	spellings := make(map[Spelling][]string)
	for _, names := range []map[*column]string{asHeader, inLowerCase} {
		flags := l.respellingFlags(names)
		for c, name := range names {
			s := Spelling{Name: name, Label: metricName, Value: name, IsHeaders: name == c.header, Own: c.name, FromFile: l.FromFile}
			if c.role.isLabel() {
				s.Label, s.Value = name, ""
			} else if isNamed {
				s.Label = ColumnLabel
			}
			spellings[s] = flags
		}
	}
	return spellings
}
