package otlp

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/prometheus/otlptranslator"
)

const (
	// maxNameBytes limits a metric's name, its unit, and an attribute's key. OpenTelemetry's SDKs allow 255.
	maxNameBytes = 1 << 10
	// A namer forgets all it knows once that takes rememberedBytes, with entryBytes for each name beside its text.
	rememberedBytes, entryBytes = 96 << 10, 96
	// namerBytes adds the names that are still in use by then.
	namerBytes = 2 * rememberedBytes
)

var errLongName = fmt.Errorf("a name is longer than the limit of %d bytes", maxNameBytes)

// A namer translates names with Prometheus's library and default settings. It remembers them, since a message repeats a few.
type namer struct {
	known map[string][]byte
	bytes int
	query []byte
}

// label returns the label for an attribute's key.
func (n *namer) label(key []byte) ([]byte, error) {
	if isPlain(key) {
		return key, nil
	}
	if len(key) > maxNameBytes {
		return nil, errLongName
	}
	n.query = append(append(n.query[:0], 0), key...)
	if name, ok := n.known[string(n.query)]; ok {
		return name, nil
	}
	labels := otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true} //nolint:staticcheck // Prometheus 3 still has it on
	return n.remember(labels.Build(string(key)))
}

// isPlain reports whether a key is a label's name as it stands.
func isPlain(key []byte) bool {
	for i, c := range key {
		if isLetter := 'a' <= c|0x20 && c|0x20 <= 'z'; !isLetter && (i == 0 || c != '_' && (c < '0' || c > '9')) {
			return false
		}
	}
	return len(key) > 0
}

// metric returns a metric's name, with the suffixes for its unit and type.
func (n *namer) metric(name, unit []byte, kind otlptranslator.MetricType) ([]byte, error) {
	if len(name) == 0 {
		return nil, errors.New("it has no name")
	}
	if max(len(name), len(unit)) > maxNameBytes {
		return nil, errLongName
	}
	n.query = binary.AppendUvarint(append(n.query[:0], byte(kind)), uint64(len(name))) // a label has the kind 0
	n.query = append(append(n.query, name...), unit...)
	if name, ok := n.known[string(n.query)]; ok {
		return name, nil
	}
	metrics := otlptranslator.MetricNamer{WithMetricSuffixes: true}
	return n.remember(metrics.Build(otlptranslator.Metric{Name: string(name), Unit: string(unit), Type: kind}))
}

// remember keeps the answer to n.query.
func (n *namer) remember(name string, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	if n.known == nil || n.bytes > rememberedBytes {
		n.known, n.bytes = map[string][]byte{}, 0
	}
	text := []byte(name)
	n.known[string(n.query)], n.bytes = text, n.bytes+entryBytes+len(n.query)+len(name)
	return text, nil
}
