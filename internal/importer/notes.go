package importer

import (
	"github.com/dustin/go-humanize/english"
)

// maxRepeats is for how many files one note is given, so that a folder of thousands hides no note that differs.
const maxRepeats = 10

// notes passes on what a person should know about how files are read.
type notes struct {
	say   func(string)
	times map[string]int
	// repeated has the notes that are no longer given, in order.
	repeated []string
}

func (n *notes) add(file, note string) {
	if n.times == nil {
		n.times = make(map[string]int)
	}
	switch n.times[note]++; {
	case n.times[note] <= maxRepeats:
		n.say(file + ": " + note)
	case n.times[note] == maxRepeats+1:
		n.repeated = append(n.repeated, note)
	}
}

func (n *notes) sumUp() {
	for _, note := range n.repeated {
		n.say(english.Plural(n.times[note]-maxRepeats, "more file", "") + ": " + note)
	}
}
