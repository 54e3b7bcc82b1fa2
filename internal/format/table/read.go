package table

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A KeyParser reads cells of the labels column, most of which repeat the one before.
type KeyParser struct {
	text string
	key  series.Key
}

// Parse returns the key of a JSON object of labels. The key is never overwritten.
func (p *KeyParser) Parse(text string) (series.Key, error) {
	if p.key != nil && text == p.text {
		return p.key, nil
	}
	if !utf8.ValidString(text) {
		return nil, ErrNotUTF8
	}
	var labels map[string]string
	if json.Unmarshal([]byte(text), &labels) != nil {
		return nil, fmt.Errorf(`%s %.80q is not a JSON object of strings, like {"__name__":"grid_volts"}`, Labels, text)
	}
	key, err := series.ResultKeyFromMap(labels)
	p.text, p.key = strings.Clone(text), key
	return key, err
}

// ErrNotUTF8 is the error for labels in another encoding.
var ErrNotUTF8 = errors.New("the labels are not UTF-8")

// ToMillis converts times from a unit of which perMilli make a millisecond, as
// other programs write them when they copy an export. It refuses to lose precision.
func ToMillis(times []int64, perMilli int64) error {
	if perMilli != 1 {
		for i, t := range times {
			if times[i] = t / perMilli; t%perMilli != 0 {
				return errors.New("a timestamp is finer than a millisecond")
			}
		}
	}
	for _, t := range times {
		if t < series.MinTime || t > series.MaxTime {
			return fmt.Errorf("timestamp %d is not within the years 1 to 9999", t)
		}
	}
	return nil
}

// CheckVersion takes what a file has under VersionKey, which other programs' files lack.
func CheckVersion(version string) error {
	if version != "" && version != Version {
		return fmt.Errorf("the file is in version %.20q, and this program reads version %s", version, Version)
	}
	return nil
}

// Recover turns a panic into an error. The Parquet and Arrow libraries index by
// what a file says, so readers defer it around them.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the file is damaged: %v", cause)
	}
}
