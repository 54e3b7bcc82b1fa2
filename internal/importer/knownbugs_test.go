package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/importer/mapping"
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

// skippingUntimed imports rows that are separated by bars, with --skip-untimed and --drop-label title.
func skippingUntimed(rows string) Config {
	cfg := piped(strings.ReplaceAll(rows, "|", "\n"))
	cfg.Mapping.SkipUntimed, cfg.Mapping.Labels = true, map[string]string{mapping.TitleLabel: ""}
	return cfg
}

func TestAReadingThatEqualsTheOneAboveIsNoSum(t *testing.T) {
	knownbug.Expect(t, "import has guessed", func(t *testing.T) {
		requireRefusal(t, skippingUntimed("time,kw|2027-05-14 05:00,0|2027-05-14 06:00,0|,0|,0|2027-05-14 09:00,1.5"))
	})
}

func TestATrueMeanUnderAnUnknownCaptionIsSkipped(t *testing.T) {
	knownbug.Expect(t, "without a time", func(t *testing.T) {
		got, _ := delivered(t, skippingUntimed("time,kw|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5|Mittelwert,2.0|2027-05-14 08:00,3.5"))
		require(t, got, `{__name__="kw"} 06:00=1.5 07:00=2.5 08:00=3.5`)
	})
}
