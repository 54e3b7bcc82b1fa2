package wire_test

import (
	"encoding/json"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestOnlyALeapThatIsMissingCountsAsForgotten(t *testing.T) {
	history := func(entries string) (h wire.History) {
		if err := json.Unmarshal([]byte(`{"shards": [{"entries": ["0@0", "1@2000", `+entries+`]}]}`), &h); err != nil {
			t.Fatal(err)
		}
		return h
	}
	earlier := history(`"50@2005"`)
	for entries, want := range map[string]bool{
		`"50@2005"`:                       false,
		`"90@2009"`:                       false, // elections
		`"60@2007", "61@9000", "90@9000"`: false,
		`"60@5000", "61@9000", "90@9000"`: true,
		`"40@5000", "41@9000", "90@9000"`: false, // another history
	} {
		if got := history(entries).HasForgottenSince(earlier); got != want {
			t.Errorf("%s gives %t", entries, got)
		}
	}
}
