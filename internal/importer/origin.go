package importer

import (
	"fmt"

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
	// title is the text above its header and below its last reading, unless the user has settled that.
	title     string
	hasFooter bool
	// lostName is mapping.Facts.LostName.
	lostName string
}

// titleNoun is what a message calls the title.
func (o *origin) titleNoun() string {
	if o.hasFooter {
		return "title or footer"
	}
	return "title"
}

type origins []origin

// enter returns what to add to the lines of a file, which may be the one entered last.
func (o *origins) enter(file origin) int64 {
	if len(*o) == 0 || (*o)[len(*o)-1] != file {
		*o = append(*o, file)
	}
	return int64(len(*o)-1) << lineBits
}

// addFooter makes a footer a part of the title of the file entered last.
func (o origins) addFooter(footer string) {
	file := &o[len(o)-1]
	file.title, file.hasFooter = mapping.JoinLines(file.title, footer), true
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
