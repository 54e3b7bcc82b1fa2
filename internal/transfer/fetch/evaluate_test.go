package fetch

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

var wholeAnswers = map[string]string{
	`{"data":{"resultType":"matrix","result":[{"metric":{"a":"]"},"values":[[1,"2"],[-1.5,"NaN"]]},{"metric":{},"values":[[3,"+Inf"]]}]},"status":"success"}`: "{map[a:]] [{1000 2} {-1500 NaN}]}{map[] [{3000 +Inf}]}",
	`{"data":{"resultType":"vector","result":[{"metric":{"a":"b"},"value":[1799569282.123,"1e+21"]}]},"status":"success","warnings":["w"]}`:                   "{map[a:b] [{1799569282123 1e+21}]}",
	`{"status":"success","data":{"resultType":"string","result":[2,"a,\"]"]}}`:                                                                                `{map[] [{2000 a,"]}]}`,
}

func collectAnswer(text string) (elements string, err error) {
	r := answerReader{yield: func(e Element) error {
		elements += fmt.Sprint(e)
		return nil
	}}
	_, err = r.read(strings.NewReader(text))
	return elements, err
}

func TestACutAnswerIsAnError(t *testing.T) {
	for whole, want := range wholeAnswers {
		if got, err := collectAnswer(whole); err != nil || got != want {
			t.Errorf("%s gives %s, %v", whole, got, err)
		}
		for n := range len(whole) {
			if _, err := collectAnswer(whole[:n]); err == nil {
				t.Errorf("%s passed as whole", whole[:n])
			}
		}
		if _, err := collectAnswer(strings.Replace(whole, "success", "error", 1)); err == nil {
			t.Errorf("%s passed without its status", whole)
		}
	}
}

func FuzzReadAnswer(f *testing.F) {
	for whole := range wholeAnswers {
		f.Add(whole)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var envelope map[string]json.RawMessage
		if _, err := collectAnswer(text); err == nil && (json.NewDecoder(strings.NewReader(text)).Decode(&envelope) != nil || envelope["status"] == nil) {
			t.Errorf("%q passed as a whole answer", text)
		}
	})
}

func TestAPartialAnswerIsKnownByItsBody(t *testing.T) {
	// The words are spelt out, since servers of other releases send them too.
	for warning, isPartial := range map[string]bool{
		"the answer is partial: it lacks the shards 1 (of 2), which have no quorum": true,
		"the shards 0, 1 (of 2) have no quorum, so their part of the answer is unconfirmed: " +
			"it may lack later writes, and show samples that were since deleted or replaced": true,
		"results truncated due to limit": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"data":{"resultType":"vector","result":[]},"status":"success","warnings":[%q]}`, warning)
		}))
		defer server.Close()
		client, err := New(Config{Servers: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		for _, verbatim := range []io.Writer{nil, io.Discard} {
			e, err := client.Evaluate(t.Context(), Form("/api/v1/query", nil), verbatim, nil)
			if err != nil || e.IsPartial() != isPartial {
				t.Errorf("with the warning %q: partial %v, error %v", warning, e.IsPartial(), err)
			}
		}
	}
}
