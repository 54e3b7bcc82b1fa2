package mapping

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// seriesOf returns the index of the row's first series. One for each column of values follows it.
func (m *mapper) seriesOf(row int) (int32, error) {
	if m.lastLabelRow >= 0 && m.sameLabels(row, m.lastLabelRow) {
		return m.lastSeries, nil
	}
	m.labelCells = m.labelCells[:0]
	for _, c := range m.labels {
		m.appendLabelCell(m.text(c, row))
	}
	if m.allLabels != nil {
		m.appendLabelCell(m.text(m.allLabels, row))
	}
	keys := m.keyCache.get(m.labelCells)
	if keys == nil {
		made, err := m.makeKeys(row)
		if errors.Is(err, table.ErrNotUTF8) {
			return 0, askForEncoding(err.Error())
		} else if err != nil {
			return 0, err
		}
		keys = m.keyCache.put(m.labelCells, made)
	}
	first, ok := m.firstSeries[keys]
	if !ok {
		first = int32(len(m.out.Keys))
		m.firstSeries[keys] = first
		m.out.Keys = append(m.out.Keys, *keys...)
	}
	m.lastLabelRow, m.lastSeries = row, first
	return first, nil
}

func (m *mapper) appendLabelCell(text string) {
	m.labelCells = append(binary.AppendUvarint(m.labelCells, uint64(len(text))), text...)
}

func (m *mapper) sameLabels(a, b int) bool {
	differs := func(c *column) bool { return m.text(c, a) != m.text(c, b) }
	return !slices.ContainsFunc(m.labels, differs) && (m.allLabels == nil || !differs(m.allLabels))
}

// makeKeys returns the keys of a row's series.
func (m *mapper) makeKeys(row int) (keys []series.Key, _ error) {
	if err := cmp.Or(m.checkGuards(m.labelGuards, row), m.gatherLabels(row)); err != nil {
		return nil, err
	}
	hasName := m.label(metricName) != "" || m.drops(metricName)
	several := m.namesColumns
	if several && hasName && m.label(ColumnLabel) != "" {
		return nil, fmt.Errorf("the series has both a name and a label %q, "+
			"so none is left to tell the columns %s apart",
			ColumnLabel, list(m.values...))
	}
	for _, c := range m.values {
		isPlain := nameOf(c.name).isValue() || m.slots != nil // then the column's name says nothing
		switch {
		case several && hasName:
			m.setLabel(ColumnLabel, c.name)
		case several || !hasName && !isPlain:
			m.setLabel(metricName, c.name)
		case len(m.labelSet) == 0 && m.allLabels != nil: // the export of a query such as sum(x)
			return []series.Key{series.NoLabels}, nil
		case !hasName && len(m.labelSet) == 0 && m.labels == nil:
			m.setLabel(metricName, table.Value)
		}
		key, err := series.NewKey(m.labelSet...)
		if err != nil && len(m.labelSet) == 0 {
			return nil, errors.New("the row has no labels; name its series with --label __name__=NAME")
		} else if err != nil {
			return nil, err
		}
		keys = append(keys, key)
		if !several {
			break
		}
	}
	return keys, nil
}

// gatherLabels fills labelSet with what the row and the user say.
func (m *mapper) gatherLabels(row int) error {
	m.labelSet = m.labelSet[:0]
	if m.allLabels != nil {
		key, err := new(table.KeyParser).Parse(m.text(m.allLabels, row))
		if err != nil {
			return err
		}
		for name, value := range key.All() {
			m.labelSet = append(m.labelSet, series.Label{Name: string(name), Value: string(value)})
		}
	}
	for _, c := range m.labels {
		value := m.text(c, row)
		switch {
		case !m.isDecoded(value):
			return table.ErrNotUTF8
		case value == "" && m.needsValue(c):
			return m.askAboutEmptyLabel(c)
		case m.isRoundedID(c, row):
			return fmt.Errorf("the label %s has %.40q, which has lost digits as a floating-point number, "+
				"and so may stand for several ids; save the column as text", list(c), value)
		}
		switch inJSON := m.label(c.name); {
		case inJSON != "" && (value == "" || value == strings.TrimSpace(inJSON)): // a copy, and less exact
		case inJSON != "" && !m.states(Role.isLabel):
			return &Question{
				Reason: fmt.Sprintf("the folder says that %s is %.40q, and the column %s says %.40q", list(c), value, list(m.allLabels), inJSON),
				Choices: []Choice{
					{"labels from the folders", m.flagsFor(labelFlag, m.labels)},
					{"labels from the column alone", headerFlags(labelFlag, m.allLabels)},
				},
			}
		default:
			m.setLabel(c.name, value)
		}
	}
	for name, value := range m.title.labels {
		if own := m.label(name); own != "" && own != value {
			return fmt.Errorf("the title says that %s is %.40q, and a column says %.40q", name, value, own)
		}
		m.setLabel(name, value)
	}
	isKept := true
	for name, value := range m.Labels {
		isKept = isKept && (value == "" || value == m.label(name))
		m.setLabel(name, value)
	}
	if isKept {
		m.keyCache.keepsSome.Store(true)
	}
	return nil
}

// roundedID matches what a spreadsheet makes of a number with 12 digits or more.
var roundedID = regexp.MustCompile(`^[1-9](([.,]\d+)?[eE]\+|[.,]\d+[eE])0?(1[1-9]|[2-9]\d)$`)

// isRoundedID reports whether a label's cell has too few digits to tell it from its neighbours.
func (m *mapper) isRoundedID(c *column, row int) bool {
	vector := &m.batch.Columns[c.index]
	if vector.Kind == table.Float && !vector.IsNull(row) {
		return vector.IsRounded(row) && !math.IsInf(vector.Floats[row], 0)
	}
	return !m.spellsOutSeries && m.allLabels == nil && roundedID.MatchString(m.text(c, row)) // a bucket's bound may be 1e+12
}

// needsValue reports whether an empty cell of a label may be a merged one. Programs that write typed tables,
// or a column for each label of any series, mean it.
func (m *mapper) needsValue(c *column) bool {
	isMeant := !m.isCSV() && !c.stated || m.spellsOutSeries || m.allLabels != nil
	return c.role == Label && !isMeant && m.Labels[c.name] == ""
}

func (m *mapper) askAboutEmptyLabel(c *column) error {
	labels := filter(m.labels, func(other *column) bool { return other == c || !other.stated })
	return &Question{
		Reason:   fmt.Sprintf("the label %s is empty; if the row belongs to the one above, as under merged cells, fill it in", list(c)),
		Choices:  []Choice{{"such rows as series without that label", m.flagsFor(labelFlag, labels)}},
		MayMerge: true,
	}
}

func (m *mapper) label(name string) string {
	for _, label := range m.labelSet {
		if label.Name == name {
			return label.Value
		}
	}
	return ""
}

func (m *mapper) setLabel(name, value string) {
	m.labelSet = slices.DeleteFunc(m.labelSet, func(label series.Label) bool { return label.Name == name })
	if value != "" {
		m.labelSet = append(m.labelSet, series.Label{Name: name, Value: value})
	}
}

// A keyCache holds the keys of rows by their label cells, for all cores. In a table that is
// ordered by time, every row has other labels, and making their keys is half of the work.
type keyCache struct {
	entries sync.Map
	bytes   atomic.Int64
	// keepsSome says that Options.Labels have given some key no label that it lacked.
	keepsSome atomic.Bool
}

func (c *keyCache) get(cells []byte) *[]series.Key {
	entry, _ := c.entries.Load(string(cells))
	keys, _ := entry.(*[]series.Key)
	return keys
}

// put keeps keys if there is room. Evicting would not help, since such a table goes round all its series.
func (c *keyCache) put(cells []byte, keys []series.Key) *[]series.Key {
	const maxBytes, entryBytes = 32 << 20, 160
	if c.bytes.Load() < maxBytes {
		c.bytes.Add(int64(entryBytes + len(cells) + len(keys)*(cap(keys[0])+entryBytes/4)))
		c.entries.Store(string(cells), &keys)
	}
	return &keys
}
