package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/series"
)

// LabelsBytes bounds the memory of a Labels.
const LabelsBytes = 4*series.MaxKeyBytes + 32<<10

var (
	errTooManyLabels = fmt.Errorf("it has more than the limit of %d labels", series.MaxLabels)
	errLongLabels    = fmt.Errorf("its labels take more than the limit of %d bytes", series.MaxLabelBytes)
	metricNameLabel  = []byte(model.MetricNameLabel)
)

// A Label borrows its name and value, usually from the message.
type Label struct{ Name, Value []byte }

// Labels builds the keys of series that differ only in their metric's name, as the fields of one line do.
// The caller adds the labels in any order, calls Seal, and then calls Key for each name.
type Labels struct {
	list  []Label
	bytes int
	err   error

	// encoded is the key without the metric's name, which belongs at nameAt.
	encoded, key series.Key
	nameAt       int
}

// Reset removes all labels.
func (l *Labels) Reset() { l.list, l.bytes, l.err = l.list[:0], 0, nil }

// Add adds a label, unless its value is empty. A name that is added twice fails Seal.
func (l *Labels) Add(name, value []byte) {
	if len(value) == 0 || l.err != nil {
		return
	}
	switch l.bytes += len(name) + len(value); {
	case len(l.list) == series.MaxLabels-1: // the metric's name is one too
		l.err = errTooManyLabels
	case l.bytes > series.MaxLabelBytes:
		l.err = errLongLabels
	default:
		l.list = append(l.list, Label{name, value})
	}
}

// AddDefault is Add, unless there already is a label of that name.
func (l *Labels) AddDefault(name, value []byte) {
	if !slices.ContainsFunc(l.list, func(other Label) bool { return bytes.Equal(other.Name, name) }) {
		l.Add(name, value)
	}
}

// Seal encodes the labels, and says why no series can have them. It borrows nothing afterwards.
func (l *Labels) Seal() error {
	if l.err != nil {
		return l.err
	}
	slices.SortFunc(l.list, compareNames)
	key, nameAt := l.encoded[:0], 0
	for i, label := range l.list {
		order := compareNames(label, Label{Name: metricNameLabel})
		if order == 0 || i > 0 && bytes.Equal(l.list[i-1].Name, label.Name) {
			return fmt.Errorf("label %.64q appears twice", label.Name)
		}
		if key = series.AppendField(series.AppendField(key, label.Name), label.Value); order < 0 {
			nameAt = len(key)
		}
	}
	if l.encoded, l.nameAt = key, nameAt; len(key) > 0 && (len(l.list[0].Name) == 0 || !utf8.Valid(key)) {
		return key.Validate() // for its message
	}
	return nil
}

// compareNames lets the first letter decide if it can, as it mostly does.
func compareNames(a, b Label) int {
	if len(a.Name) > 0 && len(b.Name) > 0 && a.Name[0] != b.Name[0] {
		return int(a.Name[0]) - int(b.Name[0])
	}
	return bytes.Compare(a.Name, b.Name)
}

// Key returns the key with the sealed labels and a metric's name, which must be UTF-8 without control characters.
// The name is given in up to three parts. The key lasts until the next call.
func (l *Labels) Key(stem []byte, separator string, suffix []byte) (series.Key, error) {
	if l.bytes+len(metricNameLabel)+len(stem)+len(separator)+len(suffix) > series.MaxLabelBytes {
		return nil, errLongLabels
	}
	key := append(append(l.key[:0], l.encoded[:l.nameAt]...), model.MetricNameLabel+"\x00"...)
	key = append(append(append(append(key, stem...), separator...), suffix...), 0)
	key = append(key, l.encoded[l.nameAt:]...)
	l.key = key
	return key, nil
}
