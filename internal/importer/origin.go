package importer

import (
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// In the spool, a sample's Line holds the number of its file above lineBits, so
// that it orders samples by arrival and can name their place in a message.
const lineBits = 40

// An origin is a file that samples came from.
type origin struct {
	name   string
	isText bool
	// hasClocks says that its times are written as dates and times of day.
	hasClocks bool
	// isTable says that its series follow from its columns. Those of an export are spelt out.
	isTable bool
	// title is the text that its series lack, unless the user has settled that: what stands above its header, in its
	// header without being saved, and below its last reading. titleNoun is what a message calls it.
	title, titleNoun string
	lostName         mapping.LostName
}

// addToTitle adds some text, which a message calls by a noun.
func (o *origin) addToTitle(noun, text string) {
	if text != "" {
		o.title = mapping.JoinLines(o.title, text)
		o.titleNoun = strings.TrimPrefix(o.titleNoun+" or "+noun, " or ")
	}
}

// barsJoining reports whether the table lacks something in its series that may tell it from the table of a saved series.
func (o *origin) barsJoining() bool { return o != nil && (o.title != "" || o.lostName.BarsJoining) }

type origins []origin

// enter returns what to add to the lines of a file, which may be the one entered last.
func (o *origins) enter(file origin) int64 {
	if len(*o) == 0 || (*o)[len(*o)-1] != file {
		*o = append(*o, file)
	}
	return int64(len(*o)-1) << lineBits
}

func fileOf(line int64) int64 { return line >> lineBits }

func sameFile(a, b int64) bool { return fileOf(a) == fileOf(b) }

func (o origins) place(line int64) string {
	file := o[line>>lineBits]
	return mapping.Place(file.name, line%(1<<lineBits), file.isText)
}

// pair names two places, and their file once if it is the same.
func (o origins) pair(a, b int64) string {
	second := o.place(b)
	if sameFile(a, b) {
		second = mapping.Place("", b%(1<<lineBits), o[b>>lineBits].isText)
	}
	return fmt.Sprintf("%s and %s", o.place(a), second)
}
