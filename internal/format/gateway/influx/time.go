package influx

import (
	"fmt"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Precision is the unit of a message's times.
type Precision time.Duration

// ParsePrecision takes the names of both versions of InfluxDB's API. The default is nanoseconds.
func ParsePrecision(name string) (Precision, error) {
	switch name {
	case "", "n", "ns":
		return Precision(time.Nanosecond), nil
	case "u", "us", "µ":
		return Precision(time.Microsecond), nil
	case "ms":
		return Precision(time.Millisecond), nil
	case "s":
		return Precision(time.Second), nil
	case "m":
		return Precision(time.Minute), nil
	case "h":
		return Precision(time.Hour), nil
	}
	return 0, fmt.Errorf("precision is %.64q, and not ns, us, ms, s, m or h", name)
}

// milliseconds rounds a time down. It reports false if that lies outside the times that a sample can have.
func (p Precision) milliseconds(t int64) (_ int64, ok bool) {
	if unit := time.Duration(p); unit < time.Millisecond {
		perMillisecond := int64(time.Millisecond / unit)
		if t%perMillisecond < 0 {
			return t/perMillisecond - 1, t/perMillisecond > series.MinTime
		}
		return t / perMillisecond, series.MinTime <= t/perMillisecond && t/perMillisecond <= series.MaxTime
	}
	scale := time.Duration(p).Milliseconds()
	return t * scale, series.MinTime/scale <= t && t <= series.MaxTime/scale
}

// readTime sets the time of the line's samples from its last section, which may be empty.
func (d *Decoder) readTime(stamp []byte) error {
	if len(stamp) == 0 {
		d.time[0] = d.options.Now
		return nil
	}
	t, err := strconv.ParseInt(string(stamp), 10, 64)
	if err != nil {
		return fmt.Errorf("the time %.64q is not a 64-bit integer", stamp)
	}
	var ok bool
	if d.time[0], ok = d.options.Precision.milliseconds(t); !ok {
		return fmt.Errorf("the time %d lies outside the years 1 to 9999; check precision", t)
	}
	return nil
}
