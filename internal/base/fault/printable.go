package fault

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// Printable returns a message in which every character that could steer a terminal
// is written as its Go escape. Line feeds and tabs stay. It is the safety net for
// text that a library or a file system has put into an error unquoted.
func Printable(message string) string {
	var out strings.Builder
	for len(message) > 0 {
		r, size := utf8.DecodeRuneInString(message)
		char := message[:size]
		if r != '\n' && r != '\t' && (!strconv.IsGraphic(r) || !utf8.ValidString(char)) {
			char = strings.Trim(strconv.Quote(char), `"`)
		}
		out.WriteString(char)
		message = message[size:]
	}
	return out.String()
}
