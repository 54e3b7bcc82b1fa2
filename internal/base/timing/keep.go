package timing

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// ParseKeep reads for how long data is to be kept. It refuses 6m, by which people mean months.
func ParseKeep(text string) (time.Duration, error) {
	keep, err := model.ParseDuration(text) // which takes no bare number for seconds
	switch {
	case err != nil:
		return 0, fmt.Errorf("%q is not a duration such as 35d", text)
	case strings.Contains(text, "m") && !strings.ContainsAny(text, "hs"):
		return 0, fmt.Errorf("%q would count minutes, and not months; give days, such as 180d, or seconds", text)
	}
	return time.Duration(keep), nil
}
