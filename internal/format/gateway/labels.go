package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/series"
)

// LabelsBytes bounds the memory of a Labels.
const LabelsBytes = 4*series.MaxKeyBytes + series.MaxLabelBytes + 32<<10 // the names that Merge makes are in it

var (
	errTooManyLabels = fmt.Errorf("it has more than the limit of %d labels", series.MaxLabels)
	errLongLabels    = fmt.Errorf("its labels take more than the limit of %d bytes", series.MaxLabelBytes)
	metricNameLabel  = []byte(model.MetricNameLabel)
)

// A label borrows its name and value, usually from the message.
type label struct{ name, value []byte }

// Labels builds the keys of series that differ only in their metric's name, as the fields of one line do.
// The caller adds the labels in any order, calls Seal, and then calls Key for each name.
type Labels struct {
	list []label
	// order has the indexes of list, sorted by name at the last Seal.
	order []uint8
	bytes int
	err   error

	// encoded is the key without the metric's name, which belongs at the byte nameAt, after beforeName labels.
	encoded, key       series.Key
	nameAt, beforeName int
}

// Reset removes all labels.
func (l *Labels) Reset() { l.list, l.bytes, l.err = l.list[:0], 0, nil }

// Add adds a label, unless its value is empty. A name that is added twice fails Seal.
func (l *Labels) Add(name, value []byte) {
	if len(value) == 0 || l.err != nil {
		return
	}
	switch l.bytes += len(name) + len(value); {
	case len(name) == 0:
		l.err = errors.New("a label name is empty")
	case len(l.list) == series.MaxLabels-1: // the metric's name is one too
		l.err = errTooManyLabels
	case l.bytes > series.MaxLabelBytes:
		l.err = errLongLabels
	default:
		l.list = append(l.list, label{name, value})
	}
}

// Merge is Add for a label from a second source. If its name is taken by a label with another value, it takes the
// [Exported] name instead, since its value may be all that tells two senders apart. It reports whether the name was taken.
func (l *Labels) Merge(name, value []byte) (wasTaken bool) {
	if len(value) == 0 || l.err != nil {
		return false
	}
	for i := l.Index(name); i >= 0; i = l.Index(name) {
		if bytes.Equal(l.list[i].value, value) {
			return true
		}
		name, wasTaken = Exported(name), true
	}
	l.Add(name, value)
	return wasTaken
}

// Exported returns the name for a label whose own is taken, as Prometheus makes it in a scrape.
func Exported(name []byte) []byte { return append([]byte(model.ExportedLabelPrefix), name...) }

// Seal sorts and encodes the labels, and says why no series can have them.
func (l *Labels) Seal() error {
	if l.err != nil {
		return l.err
	}
	// The names are mostly those of the line before, so their order is tried first.
	if len(l.order) == len(l.list) && l.checkOrder() == nil {
		return l.Reseal()
	}
	l.order = l.order[:0]
	for i := range l.list {
		l.order = append(l.order, uint8(i))
	}
	slices.SortFunc(l.order, func(i, j uint8) int { return compareNames(l.list[i].name, l.list[j].name) })
	if name := l.checkOrder(); name != nil {
		return fmt.Errorf("label %.64q appears twice", name)
	}
	return l.Reseal()
}

// checkOrder finds the place of the metric's name. It returns a name that does not come strictly after the one before, or nil.
func (l *Labels) checkOrder() (misplaced []byte) {
	var previous []byte
	l.beforeName = 0
	for _, i := range l.order {
		name := l.list[i].name
		order := compareNames(name, metricNameLabel)
		if order == 0 || previous != nil && compareNames(previous, name) >= 0 {
			return name
		}
		if previous = name; order < 0 {
			l.beforeName++
		}
	}
	return nil
}

// Bytes returns the size of the names and values.
func (l *Labels) Bytes() int { return l.bytes }

// Index returns the place of a label, or -1.
func (l *Labels) Index(name []byte) int {
	return slices.IndexFunc(l.list, func(other label) bool { return bytes.Equal(other.name, name) })
}

// Replace gives a sealed label another value, which must not be empty. The caller then calls Reseal.
func (l *Labels) Replace(index int, value []byte) {
	l.bytes += len(value) - len(l.list[index].value)
	l.list[index].value = value
}

// Reseal is Seal for labels whose names have not changed since Seal took them.
func (l *Labels) Reseal() error {
	// Hardly any text needs an escape, and two searches of the whole key are quicker than a look at each byte.
	l.encode(l.appendPlain)
	if bytes.Count(l.encoded, []byte{0}) != 2*len(l.list) || bytes.IndexByte(l.encoded, 1) >= 0 {
		l.encode(l.appendEscaped)
	}
	if !utf8.Valid(l.encoded) {
		return errors.New("labels must be valid UTF-8")
	}
	return nil
}

func (l *Labels) encode(appendLabels func(series.Key, []uint8) series.Key) {
	l.encoded = appendLabels(l.encoded[:0], l.order[:l.beforeName])
	l.nameAt = len(l.encoded)
	l.encoded = appendLabels(l.encoded, l.order[l.beforeName:])
}

func (l *Labels) appendPlain(key series.Key, indexes []uint8) series.Key {
	for _, i := range indexes {
		key = append(append(append(append(key, l.list[i].name...), 0), l.list[i].value...), 0)
	}
	return key
}

func (l *Labels) appendEscaped(key series.Key, indexes []uint8) series.Key {
	for _, i := range indexes {
		key = series.AppendField(series.AppendField(key, l.list[i].name), l.list[i].value)
	}
	return key
}

// compareNames lets the first letter decide if it can, as it mostly does.
func compareNames(a, b []byte) int {
	if a[0] != b[0] {
		return int(a[0]) - int(b[0])
	}
	return bytes.Compare(a, b)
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
