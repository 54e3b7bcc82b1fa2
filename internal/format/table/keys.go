package table

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/model/series"
)

// ErrNotUTF8 is the error for labels in another encoding.
var ErrNotUTF8 = errors.New("the labels are not UTF-8")

// A KeyParser reads cells of the labels column, most of which repeat the one before.
type KeyParser struct {
	text []byte
	key  series.Key
}

// Parse returns the key of a JSON object of labels. The key is never overwritten.
func (p *KeyParser) Parse(text string) (series.Key, error) {
	if p.key != nil && text == string(p.text) {
		return p.key, nil
	}
	var err error
	p.text = append(p.text[:0], text...)
	p.key, err = AppendKey(nil, p.text)
	return p.key, err
}

// AppendKey appends the key of a JSON object of labels to dst, which must be empty.
func AppendKey(dst series.Key, text []byte) (series.Key, error) {
	if key, ok := appendPlainKey(dst, text); ok {
		return key, nil
	}
	if !utf8.Valid(text) {
		return nil, ErrNotUTF8
	}
	var labels map[string]string
	if json.Unmarshal(text, &labels) != nil {
		return nil, fmt.Errorf(`%s %.80q is not a JSON object of strings, like {"__name__":"grid_volts"}`, Labels, text)
	}
	return series.ResultKeyFromMap(labels)
}

// appendPlainKey takes labels as exports write nearly all of them: in order, in ASCII, and without spaces
// between them or escapes in them. It is over ten times as fast as the JSON library.
func appendPlainKey(key series.Key, text []byte) (_ series.Key, ok bool) {
	rest, ok := bytes.CutPrefix(text, []byte("{"))
	if !ok || len(text) > series.MaxLabelBytes {
		return nil, false
	}
	var previous []byte
	for range series.MaxLabels {
		name, after := cutPlainString(rest)
		if len(after) == 0 || after[0] != ':' || bytes.Compare(previous, name) >= 0 {
			break
		}
		value, after := cutPlainString(after[1:])
		if len(after) == 0 {
			break
		}
		key = append(append(append(append(key, name...), 0), value...), 0)
		if after[0] != ',' {
			return key, string(after) == "}"
		}
		previous, rest = name, after[1:]
	}
	return nil, false
}

// cutPlainString splits off a JSON string that is not empty and needs no decoding. If there is none, rest is empty.
func cutPlainString(text []byte) (content, rest []byte) {
	if len(text) == 0 || text[0] != '"' {
		return nil, nil
	}
	end := 1
	for end < len(text) && text[end]-' ' < utf8.RuneSelf-' ' && text[end] != '"' && text[end] != '\\' {
		end++
	}
	if end == 1 || end == len(text) || text[end] != '"' {
		return nil, nil
	}
	return text[1:end], text[end+1:]
}
