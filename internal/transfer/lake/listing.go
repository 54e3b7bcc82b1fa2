package lake

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/files"
)

// A listing says what a list of series was made from. The list's footer has it.
type listing struct {
	digest, job string
	// These are set for a part of a split job.
	start          int64
	after, through []byte
}

func listingOf(digest string, m *files.Manifest) listing {
	return listing{digest, describeJob(m), m.Query.Start, m.Query.After, m.Query.Through}
}

func (l listing) isPart() bool { return len(l.after)+len(l.through) > 0 }

func (l listing) String() string {
	if !l.isPart() {
		return l.digest + " " + l.job
	}
	return fmt.Sprintf("%s,%d,%x,%x %s", l.digest, l.start, l.after, l.through, l.job)
}

func parseListing(text string) (l listing) {
	text, l.job, _ = strings.Cut(text, " ")
	fields := strings.Split(text, ",")
	if l.digest = fields[0]; len(fields) == 4 { // what is malformed is no bound
		l.start, _ = strconv.ParseInt(fields[1], 10, 64)
		l.after, _ = hex.DecodeString(fields[2])
		l.through, _ = hex.DecodeString(fields[3])
	}
	return l
}

// isBeside reports whether two parts of a job are of the same time, and share no series.
// From one night to the next, a part's borders may move anywhere.
func (l listing) isBeside(other listing) bool {
	return l.start == other.start && (l.precedes(other) || other.precedes(l))
}

func (l listing) precedes(other listing) bool {
	return len(l.through) > 0 && bytes.Compare(l.through, other.after) <= 0
}
