package edits_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// An unnamedEdit names no attempt, as one by curl does not.
type unnamedEdit struct {
	path string
	body []byte
}

func reading(value float64) e2e.Samples { return e2e.Samples{{Name: "meter", Time: newYear}: value} }

var unnamedDeletion = unnamedEdit{path: deletePath + "?match[]=meter"}

func unnamedReplacement(value float64) unnamedEdit {
	_, body := reading(value).RemoteWrite()
	return unnamedEdit{replacePath, body}
}

// refused sends the edit once, and requires a 428.
func (e unnamedEdit) refused(t *testing.T, server, ticket string) (newTicket, message string) {
	t.Helper()
	request, err := http.NewRequest(http.MethodPost, server+e.path, bytes.NewReader(e.body))
	must(t, err)
	if e.body != nil {
		request.Header, _ = e2e.Samples{}.RemoteWrite()
	}
	request.Header.Set(writeproto.TicketHeader, ticket)
	response, err := e2e.AsOperator.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	newTicket = response.Header.Get(writeproto.TicketHeader)
	if response.StatusCode != http.StatusPreconditionRequired || newTicket == "" || newTicket == ticket {
		t.Fatalf("%s gets %d and the ticket %q: %s", e.path, response.StatusCode, newTicket, text)
	}
	return newTicket, string(text)
}

// A proxy keeps either request of the edit, and delivers it after its client has repeated the edit and made a correction.
func TestAnUnnamedEditThatGotNoAnswerHasNoLaterEffect(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	for _, server := range []string{c.URL, c.Node("root-1").URL} {
		for _, edit := range []unnamedEdit{unnamedDeletion, unnamedReplacement(7)} {
			held, _ := edit.refused(t, c.URL, "")
			if reply := e2e.Post(t, c.URL+unnamedDeletion.path, nil, nil); reply.Status != http.StatusNoContent {
				t.Fatalf("a deletion with its ticket gets %v", reply)
			}
			c.Save(reading(8))
			edit.refused(t, server, "")
			edit.refused(t, server, held)
			c.RequireHolds(0, reading(8))
		}
	}
}

func TestTheCommandInARefusalMakesTheEdit(t *testing.T) {
	c := oneShard(t)
	c.Save(reading(8))
	other := e2e.Samples{{Name: "other", Time: newYear}: 1}
	c.Save(other)
	token, err := os.ReadFile(filepath.Join(c.Dir, "operator.token"))
	must(t, err)
	printed := regexp.MustCompile(`ticket=\$\(.*?:\$ticket`)
	paste := func(edit unnamedEdit) {
		file := filepath.Join(t.TempDir(), "body")
		must(t, os.WriteFile(file, edit.body, 0o600))
		_, message := edit.refused(t, c.URL, "")
		for printed.MatchString(message) { // a busy machine may refuse it again
			cmd := exec.CommandContext(t.Context(), "sh", "-c", printed.FindString(message))
			cmd.Env = append(os.Environ(), "FILE="+file, "SLUICE_TOKEN="+strings.TrimSpace(string(token)))
			output, err := cmd.CombinedOutput()
			if message = string(output); (err != nil) != printed.MatchString(message) {
				t.Fatalf("%v: %v: %s", cmd, err, output)
			}
		}
	}
	_, message := unnamedDeletion.refused(t, c.URL, "")
	if err := exec.CommandContext(t.Context(), "sh", "-c", "SLUICE_TOKEN=wrong; "+printed.FindString(message)).Run(); err == nil {
		t.Error("the command succeeds though it is refused")
	}
	paste(unnamedReplacement(7))
	c.RequireHolds(0, e2e.Samples{{Name: "other", Time: newYear}: 1, {Name: "meter", Time: newYear}: 7})
	paste(unnamedEdit{path: deletePath + "?match[]=meter%7Bname!%3D%22O'Neil+%26+Co%22%7D&end=2026-01-02T00:00:00%2B01:00"})
	c.RequireHolds(0, other)
}
