package mapping

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// guessMark begins each value of a draft that the user has yet to confirm.
const guessMark = "?"

// ErrGuesses is wrapped by the error for a mapping file that is still a draft.
var ErrGuesses = errors.New(`it has guesses; check each, and remove its "` + guessMark + `"`)

// editSettings replaces each text in the settings of a file by what edit returns for it and its key. An item of a
// list, or a label, isItem. It goes by the type of file, so that no new setting can be left out.
func (f *file) editSettings(edit func(key, text string, isItem bool) string) {
	for field, value := range reflect.ValueOf(f).Elem().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch setting := value.Interface().(type) {
		case columnRoles:
		case []string:
			for i, text := range setting {
				setting[i] = edit(key, text, true)
			}
		case map[string]string:
			for name, text := range setting {
				setting[name] = edit(key+"."+name, text, true)
			}
		default: // panics unless it is a kind of string
			value.SetString(edit(key, value.String(), false))
		}
	}
}

// markGuesses marks every setting that given lacks.
func (f *file) markGuesses(given *file) {
	isGiven := make(map[[2]string]bool)
	given.editSettings(func(key, text string, _ bool) string {
		isGiven[[2]string{key, text}] = true
		return text
	})
	f.editSettings(func(key, text string, _ bool) string {
		if isGiven[[2]string{key, text}] {
			return text
		}
		return guessMark + " " + text
	})
}

// removeMarks turns each guess into a statement, and returns the keys that had one.
func (f *file) removeMarks() (keys []string) {
	remove := func(key, text string, isItem bool) string {
		rest, ok := strings.CutPrefix(strings.TrimSpace(text), guessMark)
		if !ok || isItem && !strings.HasPrefix(text, guessMark+" ") { // a logger may write ??? for no reading
			return text
		}
		if quoted := fmt.Sprintf("%.60q", key); !slices.Contains(keys, quoted) {
			keys = append(keys, quoted)
		}
		return strings.TrimSpace(rest)
	}
	f.editSettings(remove)
	for i, entry := range f.Columns {
		f.Columns[i].role = remove(entry.header, entry.role, false)
	}
	return keys
}
