package edits_test

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// The client names no attempt, as curl does not, and a proxy keeps its request after it has given up.
func TestAnUnnamedDeletionThatGotNoAnswerHasNoLaterEffect(t *testing.T) {
	knownbug.Expect(t, "the late deletion has erased the correction", func(t *testing.T) {
		c := oneShard(t)
		r := startRelay(t, c.URL, delayBody, func() {})
		response, err := http.Post(r.url+deletePath, "application/x-www-form-urlencoded", strings.NewReader("match[]=meter"))
		if err == nil {
			response.Body.Close()
			t.Fatal("the relay has let the deletion pass")
		}
		c.Sluice("delete", "--match", "meter", "--all-time", "--yes").Succeeded()
		c.Save(e2e.Samples{{Name: "meter", Time: newYear}: 8})
		r.release(t)
		if held := c.ExportFrom(0).Succeeded().Stdout; !strings.Contains(held, "meter") {
			t.Error("the late deletion has erased the correction")
		}
	})
}
