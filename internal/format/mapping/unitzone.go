package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// ownClock matches a time of day that is no offset, and formatWord a part of a format like yyyy-mm-dd, or a number.
var ownClock, formatWord = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?:[^-+] |\dT)\d\d?:\d\d`)
}), sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[ymdthsj\d]*$`) })

// takeZoneAbove notes the zone in a cell above the first time. The rest of its row does not tell
// units from a remark, so the cell's own words decide.
func (a *assigner) takeZoneAbove(text string) error {
	if strings.IndexAny(text, "+-") == 0 && hasDigit(text) {
		text = "UTC" + text
	}
	c, words := &column{name: text}, nameOf(text)
	offset, unclear := c.offsetInName()
	isOther := func(word string) bool {
		return !formatWord().MatchString(word) &&
			!isAmong(timeWords+" "+startWords+" "+endWords+" "+zoneNames+" "+zoneWords+" gmt zone interval all times are in", word)
	}
	switch {
	case offset == nil && !unclear, ownClock().MatchString(text): // as in "Exported 08:00 UTC"
	case !slices.ContainsFunc(words.words(), isOther):
		a.takeZone(c)
	case offset == nil && words.has(regionWords) && !words.has("time times zone local hh "+zoneNames) && !strings.Contains(text, "/"):
		// as in "Central substation"
	case offset == nil || *offset != 0 || words.has("local standard not"):
		a.times.namesZone = c
	case a.Zone != nil && a.Zone != time.UTC && !a.times.hasZone:
		return fmt.Errorf("%.60q may say that the times are in UTC, and --tz says %v; "+
			"give --tz UTC if they are, and otherwise delete that cell", text, a.Zone)
	}
	return nil
}
