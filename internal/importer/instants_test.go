package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A date and a clock may mean the day's end by 00:00, also if they are packed into a number. A Unix time names one instant.
func TestUnixTimesHaveNoDaysEnd(t *testing.T) {
	unix, packed := grid{{"timestamp", "kw"}}, grid{{"timestamp", "kw"}}
	for _, hour := range []int{8, 16, 20, 0} {
		at := time.Date(2027, 5, 1, hour, 0, 0, 0, time.UTC)
		unix = append(unix, []string{fmt.Sprint(at.UnixMilli()), fmt.Sprint(hour)})
		packed = append(packed, []string{at.Format("200601021504"), fmt.Sprint(hour)})
	}
	if got, _ := delivered(t, piped(unix.csv())); strings.Count(got, ":00=") != len(unix)-1 {
		t.Errorf("the import gives %s", got)
	}
	got, _ := delivered(t, piped(packed.csv()))
	require(t, got, "![--day-start 00:01")
}
