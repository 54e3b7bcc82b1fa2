package fetch

import (
	"math"
	"net/url"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
)

// Servers ignore parameters that they do not know, so an older one answers another question, and calls that complete.
var errOlderServer = fault.New(fault.Unavailable,
	"the server runs an older release, which would not follow the look-back or the calendar; upgrade the query servers")

// needsSteps reports whether an export's parameters mean something else to a server that sends no native.StepsHeader.
func needsSteps(values url.Values) bool { return values.Has("tz") || values.Has("lookback_delta") }

// needsZoneAtAnyStep reports whether they may mean something else to a server that names no digest of the zone.
// Its ranges and offsets follow the calendar only at a step of whole days, and not after an @.
func needsZoneAtAnyStep(values url.Values) bool {
	if !values.Has("query") || !values.Has("tz") || values.Get("tz") == "UTC" {
		return false
	}
	step, err := strconv.ParseFloat(values.Get("step"), 64)
	return err != nil || math.Mod(1000*step, float64(calendar.Day)) != 0 || strings.Contains(values.Get("query"), "@")
}
