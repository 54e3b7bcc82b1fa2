package otlp

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The fields of an AnyValue, and the one of its lists.
const (
	stringValue = 1<<3 | protofield.Bytes
	boolValue   = 2<<3 | protofield.Varint
	intValue    = 3<<3 | protofield.Varint
	doubleValue = 4<<3 | protofield.Fixed64
	arrayValue  = 5<<3 | protofield.Bytes
	mapValue    = 6<<3 | protofield.Bytes
	bytesValue  = 7<<3 | protofield.Bytes

	listElement = 1<<3 | protofield.Bytes
)

// maxElements limits the lists and maps in one value, with all that they hold.
const maxElements = 1000

var errManyElements = errors.New("an attribute has more than the limit of " + strconv.Itoa(maxElements) + " elements")

// contentOf returns a scanner that stands on the field which an AnyValue has set. Its Tag is 0 if there is none.
func contentOf(anyValue []byte) (content protofield.Scanner, _ error) {
	fields := protofield.Scan(anyValue)
	for fields.Next() {
		switch fields.Tag {
		case stringValue, boolValue, intValue, doubleValue, arrayValue, mapValue, bytesValue:
			content = fields
		}
	}
	return content, fields.Err()
}

// textOf returns an AnyValue as the collector's AsString does: a string as it is, and most else as JSON.
func textOf(anyValue []byte) ([]byte, error) {
	if text, ok := onlyField(anyValue, stringValue); ok {
		return text, nil
	}
	content, err := contentOf(anyValue)
	switch number := math.Float64frombits(content.Number); {
	case err != nil || content.Tag == 0:
		return nil, err
	case content.Tag == stringValue:
		return content.Bytes, nil
	case content.Tag == intValue:
		return strconv.AppendInt(nil, int64(content.Number), 10), nil
	case len(anyValue) > series.MaxLabelBytes:
		return nil, errLargeAttributes
	case content.Tag == bytesValue:
		return base64.StdEncoding.AppendEncode(nil, content.Bytes), nil
	case content.Tag == doubleValue && math.IsNaN(number):
		return []byte("NaN"), nil
	case content.Tag == doubleValue && math.IsInf(number, 1):
		return []byte("Infinity"), nil
	case content.Tag == doubleValue && math.IsInf(number, -1):
		return []byte("-Infinity"), nil
	}
	room := maxElements
	value, err := goValueOf(anyValue, &room)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err = encoder.Encode(value)
	return bytes.TrimSuffix(text.Bytes(), []byte("\n")), err
}

// goValueOf returns an AnyValue in the form that encoding/json takes. Each element uses up one of room.
func goValueOf(anyValue []byte, room *int) (any, error) {
	if *room--; *room < 0 {
		return nil, errManyElements
	}
	content, err := contentOf(anyValue)
	switch content.Tag {
	case stringValue:
		return string(content.Bytes), err
	case boolValue:
		return content.Number != 0, err
	case intValue:
		return int64(content.Number), err
	case doubleValue:
		return math.Float64frombits(content.Number), err
	case bytesValue:
		return content.Bytes, err
	case arrayValue:
		list, elements := []any{}, protofield.Scan(content.Bytes)
		for err == nil && seek(&elements, listElement) {
			var element any
			element, err = goValueOf(elements.Bytes, room)
			list = append(list, element)
		}
		return list, cmp.Or(err, elements.Err())
	case mapValue:
		object, pairs := map[string]any{}, protofield.Scan(content.Bytes)
		for err == nil && seek(&pairs, listElement) {
			var key, value []byte
			if key, value, err = cutPair(pairs.Bytes); err == nil {
				object[string(key)], err = goValueOf(value, room)
			}
		}
		return object, cmp.Or(err, pairs.Err())
	}
	return nil, err
}
