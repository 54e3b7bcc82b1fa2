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
	case mayMeanMonths(text):
		return 0, fmt.Errorf("%q would count minutes, and not months; give days, such as 180d, or seconds", text)
	}
	return time.Duration(keep), nil
}

// A Keep is a duration that flags and files read by ParseKeep.
type Keep time.Duration

// Set implements pflag.Value.
func (k *Keep) Set(text string) error {
	keep, err := ParseKeep(text)
	*k = Keep(keep)
	return err
}

// Type implements pflag.Value.
func (*Keep) Type() string { return "duration" }

func (k Keep) String() string {
	text := model.Duration(k).String()
	if mayMeanMonths(text) {
		text += "0s"
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (k Keep) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func mayMeanMonths(text string) bool {
	return strings.Contains(text, "m") && !strings.ContainsAny(text, "hs")
}
