package mapping

import "slices"

// Facts are what an import must know about a table to check it against other tables and against the cluster.
type Facts struct {
	// Title is the text above the header. It is empty if there is none, or if the user has settled it.
	Title string
	// ListsLabels says that a column has each series' labels as JSON, as in an export.
	ListsLabels bool
	// Respelt has the columns that are saved in another letter case than their headers have.
	Respelt []Respelling
	// AsHeaders are the flags that save those under their headers instead.
	AsHeaders []string
	// Read has the headers of the labels and readings, and Unreadable those that are left out for their type.
	Read, Unreadable []string
	// Missing has an error for each stated column that the table lacks, by its header. Another table must have it.
	Missing map[string]error
	// HasColumnLabel and LacksColumnLabel say that the number of its readings decides whether its series get ColumnLabel.
	HasColumnLabel, LacksColumnLabel bool
	// AsLabels are the choices that turn presumed readings into labels, for two rows with the same series and time.
	AsLabels []Choice
}

// A Respelling is the label that a series would have under the header's own spelling. An empty Value stands for any.
type Respelling struct{ Header, Label, Value string }

// Facts describes the table.
func (r *Reader) Facts() Facts {
	l := r.layout
	f := Facts{ListsLabels: l.allLabels != nil, Missing: make(map[string]error)}
	if !l.title.settled && l.allLabels == nil {
		f.Title = l.title.text
	}
	isNamed := l.Labels[metricName] != "" || slices.ContainsFunc(l.labels, func(c *column) bool { return c.name == metricName })
	if isNamed && l.slots == nil {
		f.HasColumnLabel, f.LacksColumnLabel = l.namesColumns, !l.namesColumns && !l.values[0].words.isValue()
	}
	respelt := filter(l.respelt(), func(c *column) bool { return !l.FromFile && (c.role != Reading || !isNamed || l.namesColumns) })
	for _, c := range respelt {
		switch {
		case c.role.isLabel():
			f.Respelt = append(f.Respelt, Respelling{c.header, c.header, ""})
		case isNamed:
			f.Respelt = append(f.Respelt, Respelling{c.header, ColumnLabel, c.header})
		default:
			f.Respelt = append(f.Respelt, Respelling{c.header, metricName, c.header})
		}
	}
	f.AsHeaders = l.spellAsHeader(respelt...)
	for _, c := range l.columns {
		if c.role.isLabel() || c.role == Reading {
			f.Read = append(f.Read, c.header)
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
