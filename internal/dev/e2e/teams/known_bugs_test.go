package teams_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// A proxy that has answered a first copy with 504 can deliver it after the command has sent the second.
func TestALateCopyOfARevocationSparesANewTokenOfThatName(t *testing.T) {
	knownbug.Expect(t, constant+" answers 401", func(t *testing.T) {
		r := up(t)
		r.add("sender", "read")
		held := make(chan *http.Request, 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			late, _ := http.NewRequest(request.Method, r.URL+request.RequestURI, bytes.NewReader(body))
			late.Header = request.Header.Clone()
			if request.Method == http.MethodPost {
				held <- late
			}
			w.WriteHeader(http.StatusBadRequest) // which ends the command at once
		}))
		defer proxy.Close()
		r.as("", "token", "revoke", "sender", "--server", proxy.URL).Exited(1)
		r.revoke("sender")
		renewed := r.add("sender", "read")

		late := <-held
		late.Header.Set("Authorization", "Bearer "+r.admin)
		answer, err := r.HTTP.Do(late)
		r.must(err)
		_, err = io.Copy(io.Discard, answer.Body)
		r.must(errors.Join(err, answer.Body.Close()))
		r.await(renewed, r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
	})
}

func TestMetricsNameNoTokenToAStranger(t *testing.T) {
	const named = "the metrics name a token"
	knownbug.Expect(t, named, func(t *testing.T) {
		r := up(t)
		r.await(r.add("takeover", "read"), r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
		if strings.Contains(r.send("", r.URL+"/metrics", nil).Text, `"takeover"`) {
			t.Error(named)
		}
	})
}
