package mapping

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

// A tally sums up some readings of one column.
type tally struct {
	count, sum, least, greatest float64
	hasFraction                 bool
}

func (t *tally) add(v float64) {
	if t.count == 0 || v < t.least {
		t.least = v
	}
	if t.count == 0 || v > t.greatest {
		t.greatest = v
	}
	t.count, t.sum, t.hasFraction = t.count+1, t.sum+v, t.hasFraction || v != math.Trunc(v)
}

func (t *tally) merge(other tally) {
	if t.count == 0 {
		*t = other
	} else if other.count > 0 {
		*t = tally{t.count + other.count, t.sum + other.sum, min(t.least, other.least), max(t.greatest, other.greatest), t.hasFraction || other.hasFraction}
	}
}

// A shownNumber is a number as a sheet has rounded it. Its value is NaN for a cell without one.
type shownNumber struct {
	value float64
	// lastDigit is what its last digit is worth.
	lastDigit float64
}

func newShownNumber(text string, value float64) shownNumber {
	if mark := strings.LastIndexAny(text, ".,"); mark >= 0 {
		return shownNumber{value, math.Pow10(mark + 1 - len(text))}
	}
	return shownNumber{value, 1}
}

// isSumOf allows for the digits that a sheet adds without showing them, up to a twentieth of the sum.
func (n shownNumber) isSumOf(t tally) bool {
	size := math.Abs(n.value)
	tolerance := min(t.count*n.lastDigit/2, size/20)
	if t.count > 1 {
		tolerance = max(tolerance, size/1000)
	}
	return math.Abs(t.sum-n.value) <= tolerance
}

// isStatisticOf is false for a single reading, which any equal one would pass for a statistic of.
func (n shownNumber) isStatisticOf(t tally) bool {
	isNear := func(v float64) bool { return math.Abs(v-n.value) <= min(n.lastDigit, math.Abs(v)/20) }
	return t.count > 1 && (n.value == t.count || isNear(t.sum/t.count) || n.value == t.least || n.value == t.greatest)
}

const (
	sumWords       = `total[set]?|totaal|sum|summ[ae]|suma|somme|gesamt`
	statisticWords = `average|avg|mean|min(imum)?|max(imum)?|count`
)

var (
	// totalWord matches what stands before the totals or statistics of a table, or of one of its days. sumWord matches only the former.
	totalWord = regexp.MustCompile(`(?i)^((grand|sub|daily) ?)?(` + sumWords + `|` + statisticWords + `):?$`)
	sumWord   = regexp.MustCompile(`(?i)^((grand|sub|daily) ?)?(` + sumWords + `):?$`)
)

// hasWord reports whether a pattern matches any word of a text, as in "m1 Total".
func hasWord(text string, pattern *regexp.Regexp) bool {
	return slices.ContainsFunc(strings.Fields(text), pattern.MatchString)
}
