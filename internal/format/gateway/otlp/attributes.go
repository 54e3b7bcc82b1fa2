package otlp

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The fields of a KeyValue.
const (
	pairKey   = 1<<3 | protofield.Bytes
	pairValue = 2<<3 | protofield.Bytes
)

// attributesBytes bounds the memory of an attributes: its list, and the values that it has formatted or joined.
const attributesBytes = 72*series.MaxLabels + 2*series.MaxLabelBytes

var errLargeAttributes = fmt.Errorf("the attributes exceed the limit of %d labels in %d bytes", series.MaxLabels, series.MaxLabelBytes)

// An attribute has the key that was sent, and the name of its label.
type attribute struct{ key, name, value []byte }

// attributes turns a list of KeyValues into labels.
type attributes struct {
	all   []attribute
	bytes int
	// err says why no series can have these labels.
	err error
}

func (a *attributes) reset() { a.all, a.bytes, a.err = a.all[:0], 0, nil }

// onlyField returns the content of a message that is one short field with the tag, as nearly all keys' values are.
func onlyField(message []byte, tag protofield.Tag) (content []byte, ok bool) {
	if n := len(message) - 2; n >= 0 && n < 0x80 && protofield.Tag(message[0]) == tag && int(message[1]) == n {
		return message[2:], true
	}
	return nil, false
}

// cutPair returns a KeyValue's key, and its AnyValue.
func cutPair(message []byte) (key, value []byte, _ error) {
	if len(message) > 2 && int(message[1]) < min(0x80, len(message)-2) { // two short fields, which the collector sends in reverse
		first, rest := message[2:2+int(message[1])], message[2+int(message[1]):]
		if value, ok := onlyField(rest, pairValue); ok && protofield.Tag(message[0]) == pairKey {
			return first, value, nil
		}
		if key, ok := onlyField(rest, pairKey); ok && protofield.Tag(message[0]) == pairValue {
			return key, first, nil
		}
	}
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case pairKey:
			key = fields.Bytes
		case pairValue:
			value = fields.Bytes
		}
	}
	return key, value, fields.Err()
}

// add takes a key and its AnyValue.
func (a *attributes) add(key, anyValue []byte, names *namer) {
	if translated, ok := a.translate(key, anyValue, names); ok {
		a.put(translated)
	}
}

// translate reports false, and sets a.err, if no label can have a key and its AnyValue.
func (a *attributes) translate(key, anyValue []byte, names *namer) (_ attribute, ok bool) {
	if a.err != nil {
		return attribute{}, false
	}
	name, badKey := names.label(key)
	value, badValue := textOf(anyValue)
	a.err = cmp.Or(badKey, badValue)
	return attribute{key, name, value}, a.err == nil
}

// put adds an attribute, unless its value is empty.
func (a *attributes) put(added attribute) {
	if a.err != nil || len(added.value) == 0 {
		return
	}
	if a.bytes += len(added.name) + len(added.value); a.bytes > series.MaxLabelBytes || len(a.all) == series.MaxLabels {
		a.err = errLargeAttributes
		return
	}
	a.all = append(a.all, added)
}

// finish sorts the labels. Where keys have become one name, it joins their values with semicolons, in the order of the keys.
func (a *attributes) finish() {
	slices.SortStableFunc(a.all, func(x, y attribute) int {
		if order := bytes.Compare(x.name, y.name); order != 0 {
			return order
		}
		return bytes.Compare(x.key, y.key)
	})
	joined := a.all[:0]
	for i := 0; i < len(a.all); {
		first := a.all[i]
		first.value = slices.Clip(first.value) // so that append leaves the message alone
		for i++; i < len(a.all) && bytes.Equal(a.all[i].name, first.name); i++ {
			first.value = append(append(first.value, ';'), a.all[i].value...)
		}
		joined = append(joined, first)
	}
	a.all = joined
}
