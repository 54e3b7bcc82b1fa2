// Package series defines how a series is named, ordered and checksummed.
//
// A [Key] encodes a label set so that comparing bytes gives Prometheus's order of series. A [Cursor] is a position in
// that order, an [ID] stands for a key in writes, and a [Tally] computes a result's counts and checksum. All of these
// are stored or public formats, so none may change.
//
//	key, err := series.NewKey(series.Label{Name: "__name__", Value: "volts"})
package series

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Limits on one label set.
const (
	MaxLabels     = 256
	MaxLabelBytes = 30 << 10 // all names and values together
	// MaxKeyBytes is the longest key: every byte escaped, and two terminators a label.
	MaxKeyBytes = 2*MaxLabelBytes + 2*MaxLabels
)

// A Key is a label set encoded so that bytes.Compare orders keys as
// Prometheus's labels.Compare orders label sets.
//
// It is a sequence of fields: name, value, name, value, sorted by name. Each
// field ends with 0x00, which sorts below any text, so a prefix comes first.
// Inside a field, 0x00 is written 0x01 0x01 and 0x01 is written 0x01 0x02.
type Key []byte

const (
	terminator = 0x00
	escape     = 0x01
)

// NoLabels is the key of the series without labels, which only a query's result can
// hold, as that of sum(x). It sorts first. The empty key stands for no series at all.
var NoLabels = Key{terminator}

// IsNoLabels reports whether k is NoLabels.
func (k Key) IsNoLabels() bool { return len(k) == 1 && k[0] == terminator }

// A Label is one name and its value.
type Label struct{ Name, Value string }

// NewKey encodes labels, given in any order. It drops empty values and refuses
// a set that is empty, too large, not UTF-8, or names a label twice.
func NewKey(labels ...Label) (Key, error) {
	labels = slices.DeleteFunc(slices.Clone(labels), func(l Label) bool { return l.Value == "" })
	slices.SortFunc(labels, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	var k Key
	for _, l := range labels {
		k = AppendField(AppendField(k, l.Name), l.Value)
	}
	if err := k.Validate(); err != nil {
		return nil, err
	}
	return k, nil
}

// KeyFromMap is NewKey for a map of names to values.
func KeyFromMap(m map[string]string) (Key, error) {
	labels := make([]Label, 0, len(m))
	for name, value := range m {
		labels = append(labels, Label{name, value})
	}
	return NewKey(labels...)
}

// ResultKeyFromMap is KeyFromMap for a series of a query's result, which may have no labels.
func ResultKeyFromMap(m map[string]string) (Key, error) {
	if len(m) == 0 {
		return bytes.Clone(NoLabels), nil
	}
	return KeyFromMap(m)
}

// AppendField appends one name or value to k. The caller keeps names in order.
func AppendField[T string | []byte](k Key, text T) Key {
	from := 0
	for i := range len(text) {
		if c := text[i]; c <= escape {
			k = append(append(k, text[from:i]...), escape, c+1)
			from = i + 1
		}
	}
	return append(append(k, text[from:]...), terminator)
}

// CutEncodedField splits off k's first field, as it is encoded.
func (k Key) CutEncodedField() (field, rest Key) {
	n := bytes.IndexByte(k, terminator) + 1
	if n == 0 {
		return k, nil
	}
	return k[:n], k[n:]
}

// CutLabel splits off k's first label, which is itself a key.
func (k Key) CutLabel() (label, rest Key) {
	_, rest = k.CutEncodedField()
	_, rest = rest.CutEncodedField()
	return k[:len(k)-len(rest)], rest
}

// CutField returns the text of k's first field, and the fields after it.
// The text shares k's memory unless it had to be unescaped.
func (k Key) CutField() (text []byte, rest Key) {
	text, rest, whole := bytes.Cut(k, []byte{terminator})
	if !whole || bytes.IndexByte(text, escape) < 0 {
		return text, rest
	}
	plain := make([]byte, 0, len(text))
	for i := 0; i < len(text); i++ {
		c := text[i]
		if c == escape && i+1 < len(text) {
			i++
			c = text[i] - 1
		}
		plain = append(plain, c)
	}
	return plain, rest
}

// All yields each label's name and value, in name order.
func (k Key) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for rest := k; len(rest) > 0 && !k.IsNoLabels(); {
			var name, value []byte
			name, rest = rest.CutField()
			value, rest = rest.CutField()
			if !yield(name, value) {
				return
			}
		}
	}
}

// Get returns the value of the named label, or nil.
func (k Key) Get(label string) []byte {
	for name, value := range k.All() {
		if string(name) == label {
			return value
		}
	}
	return nil
}

// Map returns the labels as a map.
func (k Key) Map() map[string]string {
	m := make(map[string]string)
	for name, value := range k.All() {
		m[string(name)] = string(value)
	}
	return m
}

// Validate reports why k is not the key of a storable series.
func (k Key) Validate() error {
	if len(k) == 0 || k.IsNoLabels() {
		return errors.New("a series needs at least one label")
	}
	if k[len(k)-1] != terminator || !k.wellEscaped() {
		return errors.New("malformed series key")
	}
	if !utf8.Valid(k) {
		return errors.New("labels must be valid UTF-8")
	}
	var previous []byte
	count, size := 0, 0
	for name, value := range k.All() {
		switch order := bytes.Compare(previous, name); {
		case len(name) == 0:
			return errors.New("a label name is empty")
		case order == 0:
			return fmt.Errorf("label %.64q appears twice", name)
		case order > 0:
			return fmt.Errorf("label %.64q is out of order", name)
		case len(value) == 0:
			return fmt.Errorf("label %.64q has no value", name)
		}
		previous, count, size = name, count+1, size+len(name)+len(value)
	}
	if count > MaxLabels {
		return fmt.Errorf("a series has %d labels; the limit is %d", count, MaxLabels)
	}
	if size > MaxLabelBytes {
		return fmt.Errorf("a series has %d bytes of labels; the limit is %d", size, MaxLabelBytes)
	}
	return nil
}

// wellEscaped requires that k ends with a terminator.
func (k Key) wellEscaped() bool {
	for {
		i := bytes.IndexByte(k, escape)
		if i < 0 {
			return true
		}
		if c := k[i+1]; c != terminator+1 && c != escape+1 {
			return false
		}
		k = k[i+2:]
	}
}

// Shard returns the shard that holds a written series, in a cluster that has not grown and has no shard_by.
func (k Key) Shard(shards int) int {
	return Placement{Shards: shards}.Shard(k)
}

// String formats k as a PromQL selector, for messages.
func (k Key) String() string {
	var pairs []string
	for name, value := range k.All() {
		pairs = append(pairs, fmt.Sprintf("%s=%q", QuoteName(string(name)), value))
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

var plainName = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*$`)

// QuoteName returns a label's name as PromQL writes it: in quotes, unless it is a plain identifier.
func QuoteName(name string) string {
	if plainName.MatchString(name) {
		return name
	}
	return strconv.Quote(name)
}

// AppendJSON appends the labels to dst as a JSON object, in name order.
func (k Key) AppendJSON(dst []byte) []byte {
	if text, ok := k.appendPlainJSON(dst); ok {
		return text
	}
	return k.appendAnyJSON(dst)
}

// appendPlainJSON takes a short key with nothing to escape, and copies it eight bytes at a time.
// In an export of short series, the labels cost more than the samples.
func (k Key) appendPlainJSON(dst []byte) (_ []byte, ok bool) {
	const word, ones, highBits = 8, 0x0101010101010101, 0x8080808080808080
	var padded [256 + word]byte
	if len(k) < 2 || len(k) > len(padded)-word {
		return nil, false
	}
	copy(padded[:], k)
	dst = append(slices.Grow(dst, 3*len(k)+2*word), '{', '"')
	text, end, fields := dst[:cap(dst)], len(dst), 0
	for i := 0; i < len(k); {
		w := binary.LittleEndian.Uint64(padded[i:])
		binary.LittleEndian.PutUint64(text[end:], w)
		// The lowest bit that is set marks the first control character, quote or backslash.
		special := ((w - ' '*ones) | ((w ^ '"'*ones) - ones) | ((w ^ '\\'*ones) - ones)) &^ w & highBits
		plain := bits.TrailingZeros64(special) / 8
		i, end = i+plain, end+plain
		if special == 0 {
			continue
		}
		if i >= len(k) || k[i] != terminator {
			return nil, false
		}
		text[end], text[end+1], text[end+2] = '"', ":,"[fields%2], '"'
		i, end, fields = i+1, end+3, fields+1
	}
	if fields%2 == 1 || k[len(k)-1] != terminator {
		return nil, false
	}
	return append(text[:end-2], '}'), true
}

func (k Key) appendAnyJSON(dst []byte) []byte {
	dst = append(dst, '{')
	start := len(dst)
	for name, value := range k.All() {
		if len(dst) > start {
			dst = append(dst, ',')
		}
		dst = appendJSONString(append(appendJSONString(dst, name), ':'), value)
	}
	return append(dst, '}')
}

// AppendFieldJSON appends k's first field as a JSON string.
func (k Key) AppendFieldJSON(dst []byte) []byte {
	text, _ := k.CutField()
	return appendJSONString(dst, text)
}

// appendJSONString copies text that needs no escaping, which is nearly all text.
func appendJSONString(dst, text []byte) []byte {
	if slices.ContainsFunc(text, func(c byte) bool { return c < ' ' || c == '"' || c == '\\' }) {
		quoted, _ := json.Marshal(string(text)) // a string always marshals
		return append(dst, quoted...)
	}
	return append(append(append(dst, '"'), text...), '"')
}

// MarshalJSON writes an object of labels, or null for the empty key.
func (k Key) MarshalJSON() ([]byte, error) {
	if len(k) == 0 {
		return []byte("null"), nil
	}
	return k.AppendJSON(nil), nil
}

// UnmarshalJSON reads what MarshalJSON writes.
func (k *Key) UnmarshalJSON(data []byte) error {
	var m map[string]string
	if err := json.Unmarshal(data, &m); err != nil || m == nil {
		*k = nil
		return err
	}
	key, err := ResultKeyFromMap(m)
	*k = key
	return err
}
