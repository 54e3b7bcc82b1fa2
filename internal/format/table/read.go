package table

import (
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// ToMillis converts times from a unit of which perMilli make a millisecond, as
// other programs write them when they copy an export. It refuses to lose precision.
func ToMillis(times []int64, perMilli int64) error {
	if perMilli != 1 {
		for i, t := range times {
			times[i] = t / perMilli
			if t%perMilli != 0 {
				return errors.New("a timestamp is finer than a millisecond")
			}
		}
	}
	if len(times) == 0 {
		return nil
	}
	low, high := vector.LineRange(times, 0, 0)
	for _, t := range [...]int64{low, high} {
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
