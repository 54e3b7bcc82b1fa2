package influx

import "bytes"

// A splitter cuts a message into lines. It is here so that the parser sees one line at a time: given
// the whole message, it would copy a long token several times, and lose all that follows an unclosed quote.
type splitter struct {
	rest []byte
	// number is that of the last line's beginning, and passed counts the newlines up to its end.
	number, passed int
}

// next returns the next line without its newline. A string in it may hold newlines.
func (s *splitter) next() (line []byte, ok bool) {
	// Programs on Windows begin a file with a byte order mark, and files get joined.
	if s.rest = bytes.TrimLeft(s.rest, "\uFEFF"); len(s.rest) == 0 {
		return nil, false
	}
	s.number = s.passed + 1
	end := endOfLine(s.rest, 0)
	if bytes.IndexByte(s.rest[:end], '"') >= 0 {
		end = endPastStrings(s.rest, func([]byte) {})
		s.passed += bytes.Count(s.rest[:end], []byte("\n"))
	}
	line, s.rest, s.passed = s.rest[:end], s.rest[min(end+1, len(s.rest)):], s.passed+1
	return line, true
}

func endOfLine(text []byte, from int) int {
	if i := bytes.IndexByte(text[from:], '\n'); i >= 0 {
		return from + i
	}
	return len(text)
}

// withoutText returns a copy of a line in which the strings hold only spaces.
func withoutText(line []byte) []byte {
	line = bytes.Clone(line)
	endPastStrings(line, func(content []byte) {
		for i := range content {
			content[i] = ' '
		}
	})
	return line
}

// endPastStrings returns the end of text's first line, and visits the content of each string in it.
// A quote begins a string only as a field's value.
func endPastStrings(text []byte, visit func(content []byte)) int {
	i := len(text) - len(bytes.TrimLeft(text, " "))
	if text[i] == '#' {
		return endOfLine(text, i)
	}
	for inFields := false; i < len(text) && text[i] != '\n'; i++ {
		switch next := byteAt(text, i+1); {
		case text[i] == '\\' && (next == ' ' || next == ',' || next == '='):
			i++
		case text[i] == ' ':
			inFields = true
		case text[i] == '=' && next == '"' && inFields:
			closing, ok := closingQuote(text, i+2)
			if !ok {
				return endOfLine(text, i)
			}
			visit(text[i+2 : closing])
			i = closing
		}
	}
	return i
}

// closingQuote returns the end of the string whose text begins at from. It reports false unless a field can end there.
func closingQuote(text []byte, from int) (_ int, ok bool) {
	for i := from; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			next := byteAt(text, i+1)
			return i, next == ',' || next == ' ' || next == '\r' || next == '\n'
		}
	}
	return 0, false
}

// byteAt takes the end of text for a newline.
func byteAt(text []byte, i int) byte {
	if i < len(text) {
		return text[i]
	}
	return '\n'
}
