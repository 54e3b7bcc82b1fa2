package influx

import "github.com/influxdata/line-protocol/v2/lineprotocol"

// endsWord marks the bytes that end a name or a value, and those that only the parser understands.
var endsWord = func() (set [256]bool) {
	for c := range set {
		set[c] = c <= ' ' || c >= 0x7F || c == ',' || c == '=' || c == '\\' || c == '"'
	}
	return set
}()

// cutWord splits off a word that is not empty, and the byte that ends it. That is 0 for an empty word.
func cutWord(text []byte) (word []byte, end byte, rest []byte) {
	for i, c := range text {
		if endsWord[c] {
			if i == 0 {
				return nil, 0, nil
			}
			return text[:i], c, text[i+1:]
		}
	}
	if len(text) == 0 {
		return nil, 0, nil
	}
	return text, '\n', nil
}

// readUsual reads a line of plain ASCII words with single spaces between its sections. It reports false for any other.
func (d *Decoder) readUsual(line []byte) bool {
	var end byte
	if d.measurement, end, line = cutWord(line); end == 0 || d.measurement[0] == '#' {
		return false
	}
	var name, value []byte
	for end == ',' {
		if name, end, line = cutWord(line); end != '=' {
			return false
		}
		value, end, line = cutWord(line)
		d.labels.Add(name, value)
	}
	if end != ' ' {
		return false
	}
	for end = ','; end == ','; {
		if name, end, line = cutWord(line); end != '=' || len(d.fields) == MaxFields {
			return false
		}
		value, end, line = cutWord(line)
		f, ok := usualField(name, value)
		if !ok {
			return false
		}
		d.fields = append(d.fields, f)
	}
	return (end == ' ' && byteAt(line, 0) != '+' || end == '\n') && d.readTime(line) == nil
}

// usualField reads a number or a boolean.
func usualField(name, text []byte) (_ field, ok bool) {
	if len(text) == 0 {
		return field{}, false
	}
	kind := lineprotocol.Float
	switch first, last := text[0], text[len(text)-1]; {
	case first == 't' || first == 'T' || first == 'f' || first == 'F':
		kind = lineprotocol.Bool
	case first != '-' && first != '.' && (first < '0' || first > '9'):
		return field{}, false
	case last == 'i':
		kind, text = lineprotocol.Int, text[:len(text)-1]
	case last == 'u':
		kind, text = lineprotocol.Uint, text[:len(text)-1]
	}
	value, err := lineprotocol.NewValueFromBytes(kind, text)
	if err != nil {
		return field{}, false
	}
	return fieldOf(name, value), true
}
