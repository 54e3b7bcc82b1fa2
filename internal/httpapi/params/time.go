package params

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/series"
)

// ParseTime reads RFC 3339 or Unix seconds, and returns Unix milliseconds.
func ParseTime(text string) (int64, error) {
	var millis float64
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		millis = math.Round(seconds * 1000)
	} else if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		millis = float64(t.UnixMilli())
	} else {
		hint := ""
		if strings.Contains(text, " ") {
			hint = " (in a URL, write + as %2B)"
		}
		return 0, fmt.Errorf("%.64q is neither RFC 3339, such as 2027-01-03T00:00:00Z, nor Unix seconds%s", text, hint)
	}
	if math.IsNaN(millis) || millis < float64(series.MinTime) || millis > float64(series.MaxTime) {
		return 0, fmt.Errorf("%.64q lies outside the years 1 to 9999; Unix times are in seconds, not milliseconds or nanoseconds",
			text)
	}
	return int64(millis), nil
}

// maxDuration is 100 years, well within what a time.Duration holds.
const maxDuration = 100 * 365 * 24 * time.Hour

// ParseDuration reads seconds, or a number with units such as 5m or 1d, to the millisecond.
func ParseDuration(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		d, err := model.ParseDuration(text)
		if err != nil {
			return 0, fmt.Errorf("%.64q is neither seconds nor a duration such as 60s or 1h", text)
		}
		seconds = time.Duration(d).Seconds()
	}
	if math.IsNaN(seconds) || seconds < 0 || seconds > maxDuration.Seconds() {
		return 0, fmt.Errorf("%.64q is not between 0 and 100 years", text)
	}
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond, nil
}
