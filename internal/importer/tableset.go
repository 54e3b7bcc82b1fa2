package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A tableSet gathers the facts about an import's tables, and makes sure that they agree. Its zero value has none.
type tableSet struct {
	// all counts the tables, and count those whose series follow from their columns.
	all, count int
	// missing has, by the lower case of a stated header, the error of each table that lacks it.
	missing map[string][]error
	// readIn and unreadableIn have, by a header, a table in which the column is read, and one in which its type can't be.
	readIn, unreadableIn map[string]string
	// withColumnLabel and withoutColumnLabel are the last tables whose named series come from several columns, and from one.
	withColumnLabel, withoutColumnLabel string

	// names has the name under which each header is saved, and spellings the others under which it may have been.
	names     map[string]string
	spellings map[mapping.Spelling][]string
	// asLabels has the ways to tell two rows of one time apart.
	asLabels []mapping.Choice
}

func (s *tableSet) add(name string, facts mapping.Facts) error {
	if s.all++; s.all == 1 {
		s.missing, s.spellings, s.asLabels = make(map[string][]error), make(map[mapping.Spelling][]string), facts.AsLabels
		s.names = make(map[string]string)
		s.readIn, s.unreadableIn = make(map[string]string), make(map[string]string)
	}
	if !facts.ListsLabels {
		s.count++
	}
	for header, err := range facts.Missing {
		s.missing[strings.ToLower(header)] = append(s.missing[strings.ToLower(header)], fmt.Errorf("%s: %w", name, err))
	}
	for header, saved := range facts.Read {
		if earlier, ok := s.names[header]; ok && earlier != saved {
			return fmt.Errorf("the column %.60q would be saved as %.60q, and that of %s as %.60q, since only one of the headers is all in capitals; "+
				"spell it with --value-column or --label-column", header, saved, s.readIn[header], earlier)
		}
		s.readIn[header], s.names[header] = name, saved
	}
	for _, header := range facts.Unreadable {
		s.unreadableIn[header] = name
	}
	for header, table := range s.unreadableIn {
		if other := s.readIn[header]; other != "" {
			return &mapping.Question{
				Reason:  fmt.Sprintf("the column %.60q is read in %s, but holds lists or another type that can't be read in %s", header, other, table),
				Choices: []mapping.Choice{{Meaning: "without that column", Flags: []string{"--drop-label", header}}},
			}
		}
	}
	maps.Copy(s.spellings, facts.Spellings)
	if facts.HasColumnLabel {
		s.withColumnLabel = name
	} else if facts.LacksColumnLabel {
		s.withoutColumnLabel = name
	}
	if s.withColumnLabel != "" && s.withoutColumnLabel != "" {
		return fmt.Errorf("%s has several columns of readings, which the label %q tells apart, and %s has one, whose series would lack it; "+
			"import that one by itself, with --label %[2]s=NAME, or list the columns in a mapping file", s.withColumnLabel, mapping.ColumnLabel, s.withoutColumnLabel)
	}
	return nil
}

// checkStated fails if a flag names a column that none of the tables has.
func (s *tableSet) checkStated() error {
	for _, header := range slices.Sorted(maps.Keys(s.missing)) {
		if errs := s.missing[header]; len(errs) >= s.all {
			return errs[0]
		}
	}
	return nil
}

var dropTitle = []string{"--drop-label", mapping.TitleLabel}

// askAboutTitles is for two tables that give the same series, and differ in their titles.
func askAboutTitles(key series.Key, a, b *origin) error {
	describe := func(file *origin) string {
		return cmp.Or(strings.TrimPrefix(fmt.Sprintf("%.100q", file.title), `""`), "none")
	}
	titles := "titles"
	if nouns := a.titleNoun + b.titleNoun; strings.Contains(nouns, "footer") {
		titles = "titles or footers"
	} else if strings.Contains(nouns, "header") {
		titles = "titles or headers"
	}
	return &mapping.Question{
		Reason:  fmt.Sprintf("%s and %s both give %.300v, and their %s differ: %s and %s", a.name, b.name, key, titles, describe(a), describe(b)),
		Choices: []mapping.Choice{{Meaning: "the " + titles + " do not say whose the readings are", Flags: dropTitle}},
		Hint:    `If they do, import each file with its own --label, or give a mapping file a pattern like "title": "Substation {substation}, *".`,
	}
}

// askAboutLostNames is for two tables that give the same series, from columns with other names.
func askAboutLostNames(key series.Key, a, b *origin) error {
	return &mapping.Question{
		Reason: fmt.Sprintf("%s and %s both give %.300v, but their headers call the readings %.60q and %.60q",
			a.name, b.name, key, a.lostName.Name, b.lostName.Name),
		Choices: []mapping.Choice{{Meaning: "those are two names for the same readings", Flags: []string{"--drop-label", mapping.ColumnLabel}}},
		Hint:    "If they are not, import each file with its own --label column=NAME, or list both columns in a mapping file.",
	}
}

// askAboutJoin is for a table that would join saved series, although the text that its series lack may say that it is another's.
func (j *importJob) askAboutJoin(file *origin, cause string) error {
	q := &mapping.Question{
		Reason:  fmt.Sprintf("%s: the %s %.200q may say whose the readings are, and %s", file.name, file.titleNoun, file.title, cause),
		Choices: []mapping.Choice{{Meaning: "without the " + file.titleNoun + ", into the saved series", Flags: dropTitle}},
		Hint:    `A mapping file can take labels from titles, by a pattern like "title": "Substation {substation}, *".`,
	}
	label := mapping.TitleLabel + "=" + file.title
	if file.title == "" {
		q = &mapping.Question{
			Reason:  fmt.Sprintf("%s: the header calls the readings %.60q, which their series do not record, and %s", file.name, file.lostName.Name, cause),
			Choices: []mapping.Choice{{Meaning: "the saved series hold the same quantity", Flags: []string{"--drop-label", mapping.ColumnLabel}}},
		}
		label = mapping.ColumnLabel + "=" + file.lostName.Name
	}
	if len(j.inputs) == 1 { // a label would hold for the other inputs too
		own := mapping.Choice{Meaning: "as series of their own", Flags: []string{"--label", label}}
		if j.Replace {
			own.Flags = append(own.Flags, newSeriesFlag)
		}
		q.Choices = append(q.Choices, own)
	}
	return q
}
