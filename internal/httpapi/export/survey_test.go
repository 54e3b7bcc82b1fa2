package export_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
)

type watchedRecorder struct {
	*httptest.ResponseRecorder
	onWrite func(bytes int)
}

func (w watchedRecorder) Write(p []byte) (int, error) {
	w.onWrite(len(p))
	return w.ResponseRecorder.Write(p)
}

// One series is every border, so the answer has a thousand times the bytes of the sample.
func TestASurveyHoldsNoMoreOfItsAnswerThanItReserves(t *testing.T) {
	data := apitest.Generate(1, 1)
	data[0].Key = apitest.Key("__name__", "m", "text", strings.Repeat("<", 29_000))
	server := apitest.Serve(t, apitest.Options{Data: data})
	answer := watchedRecorder{httptest.NewRecorder(), func(bytes int) {
		if reserved := server.Ledger.Reserved(); int64(bytes) > reserved {
			t.Fatalf("the server writes %d bytes at once, and has reserved %d", bytes, reserved)
		}
	}}
	const path = "/api/v1/export/survey?match[]=m&start=0&end=2000000000&parts=1024"
	server.Config.Handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	var survey result.Survey
	if err := json.Unmarshal(answer.Body.Bytes(), &survey); err != nil || survey.Series != 1 {
		t.Fatalf("%v: %.200s", err, answer.Body)
	}
	if err := result.CheckBorders(survey.Borders, 1024); err != nil || string(survey.Borders[1022]) != string(data[0].Key) {
		t.Errorf("the borders are not the one series: %v", err)
	}
}
