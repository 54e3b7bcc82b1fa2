package importer

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func requireRefusal(t *testing.T, cfg Config) {
	if got, _ := delivered(t, cfg); got[0] != '!' {
		t.Errorf("import has guessed: %s", got)
	}
}

func TestEachSeriesOfALongDayHasItsPeriodsChecked(t *testing.T) {
	knownbug.Expect(t, "import has guessed", func(t *testing.T) {
		text := "date,period,meter,kw\n"
		for n := 1; n <= 24; n++ {
			text += fmt.Sprintf("2026-10-25,%d,a,1.5\n2026-10-25,%[1]d,b,2.5\n", n)
		}
		cfg := pipedIn(t, "Europe/Oslo", text+"2026-10-25,25,b,2.5\n")
		cfg.Mapping.Period = time.Hour
		requireRefusal(t, cfg)
	})
}

func TestALoneEndAtTheClocksStepBackIsAskedAbout(t *testing.T) {
	knownbug.Expect(t, "import has guessed", func(t *testing.T) {
		cfg := pipedIn(t, "Europe/London", "time,kw\n2026-10-25 00:00,1.5\n2026-10-25 01:00,2.5\n2026-10-25 03:00,3.5\n")
		cfg.Mapping.IntervalEnd = true
		requireRefusal(t, cfg)
	})
}

func TestAFixedOffsetThatNoOtherRowShowsIsAskedAbout(t *testing.T) {
	knownbug.Expect(t, "import has guessed", func(t *testing.T) {
		requireRefusal(t, pipedIn(t, "Europe/Oslo", "time,kw\n2026-10-25 00:00 - 04:00 +01:00,1.5\n2026-10-25 04:00 - 08:00 +01:00,2.5\n"))
	})
}
