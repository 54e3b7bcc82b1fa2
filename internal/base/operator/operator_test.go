package operator

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, dir, cluster string) *Token {
	t.Helper()
	token, err := Load(dir, cluster)
	must(t, err)
	return token
}

func draw(t *testing.T, dir string) *Token {
	t.Helper()
	must(t, Draw(dir, "cluster"))
	return load(t, dir, "cluster")
}

const form = "match[]=meter&end=5"

// sentTo returns a request for path as it would go to a server.
func sentTo(t *testing.T, server http.Handler, path string) (*http.Request, error) {
	t.Helper()
	running := httptest.NewServer(server)
	defer running.Close()
	r := httptest.NewRequest(http.MethodPost, running.URL+path, strings.NewReader(form))
	return r, Prove(r, running.Client().Transport)
}

func saying(d description) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(d) }
}

// receive checks a request and reads its body, as a node does.
func receive(token *Token, r *http.Request) error {
	err := token.CheckSignature(r)
	if err == nil && r.ContentLength >= 0 {
		_, err = io.ReadFull(r.Body, make([]byte, r.ContentLength))
	} else if err == nil {
		_, err = io.ReadAll(r.Body)
	}
	return err
}

func TestAProgramThatRepeatsTheHashGetsNoToken(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	own := draw(t, t.TempDir())
	lastRelease := own.describe()
	lastRelease.Challenge = ""
	for _, said := range []description{own.describe(), lastRelease} {
		sent, err := sentTo(t, saying(said), adminPath+"x")
		if must(t, err); strings.Contains(fmt.Sprint(sent.Header), own.secret) {
			t.Errorf("a stranger who says %+v gets the token", said)
		}
	}
}

func TestASignatureIsGoodForOneRequest(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	own := draw(t, t.TempDir())
	withBody := func(text string, length int) func(*http.Request) {
		return func(r *http.Request) { r.Body, r.ContentLength = io.NopCloser(strings.NewReader(text)), int64(length) }
	}
	for what, change := range map[string]func(*http.Request){
		"another method":    func(r *http.Request) { r.Method = http.MethodPut },
		"another route":     func(r *http.Request) { r.URL.Path = adminPath + "y" },
		"a profile's route": func(r *http.Request) { r.URL.Path = "/debug/pprof" + r.URL.Path },
		"another query":     func(r *http.Request) { r.URL.RawQuery = "match[]=all" },
		"another type":      func(r *http.Request) { r.Header.Set("Content-Type", "text/plain") },
		"another ticket":    func(r *http.Request) { r.Header.Set("X-Sluice-Admin-Ticket", "7") },
		"no body":           withBody("", 0),
		"half the body":     withBody(form[:13], 13),
		"a longer body":     withBody(form+"0", -1),
	} {
		sent, err := sentTo(t, own, adminPath+"x")
		must(t, err)
		if change(sent); !fault.Is(receive(own, sent), fault.Unauthorized) {
			t.Errorf("it passes with %s", what)
		}
	}
}

func TestASignatureDoesNotKeep(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	own := draw(t, t.TempDir())
	said := own.describe()
	for _, said.Challenge = range []string{own.challenge(time.Now().Add(-challengeLife)), fmt.Sprint(time.Now().Unix(), ".made-up")} {
		sent, err := sentTo(t, saying(said), adminPath+"x")
		if must(t, err); !fault.Is(receive(own, sent), fault.Unavailable) {
			t.Errorf("the client is not told to send it again, after the challenge %s", said.Challenge)
		}
	}
}

func TestARequestIsSignedOnlyForItsCluster(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	must(t, CreateUserToken())
	own, other := draw(t, t.TempDir()), draw(t, t.TempDir())
	if sent, err := sentTo(t, own, adminPath+"x"); err != nil || other.CheckSignature(sent) == nil || receive(own, sent) != nil {
		t.Errorf("its cluster gets %q, %v", sent.Header, err)
	}
	if sent, err := sentTo(t, own, "/api/v1/export"); err != nil || len(sent.Header) > 0 {
		t.Errorf("an export carries %q, %v", sent.Header, err)
	}

	password := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(password, []byte("guess"), 0o600))
	for who, wanted := range map[string]description{
		"another program":         {},
		"one that knows the file": {File: own.File},
		"a copy of the cluster":   (&Token{File: own.File, secret: other.secret}).describe(),
		"one that guesses a file": (&Token{File: password, secret: "guess"}).describe(),
		"one that names a folder": (&Token{File: filepath.Dir(own.File)}).describe(),
	} {
		if sent, err := sentTo(t, saying(wanted), adminPath+"x"); err != nil || len(sent.Header) > 0 {
			t.Errorf("%s gets %q, %v", who, sent.Header, err)
		}
	}
	for _, server := range []string{"http://192.0.2.1", "http://metrics.example", "https://localhost"} {
		must(t, Prove(httptest.NewRequest(http.MethodPost, server+adminPath+"x", nil), nil)) // it has nothing to ask with
	}
}

func TestARequestWaitsForAProxysServerToNameItsToken(t *testing.T) {
	proxy := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	if _, err := sentTo(t, proxy, adminPath+"x"); err == nil {
		t.Error("it would leave without a token")
	}
}

func TestEachStartHasItsOwnToken(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dir := t.TempDir()
	before, now := draw(t, dir), draw(t, dir)
	if now.Admits(before.secret) || now.AdmitsLink("a", before.LinkKey("a")) || now.Admits("") {
		t.Error("the last start's token is taken, or none")
	}
	if info, err := os.Stat(now.File); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v, %v", info, err)
	}
	if byHand := load(t, t.TempDir(), "cluster"); !now.AdmitsLink("a", byHand.LinkKey("a")) {
		t.Error("a node with a topology elsewhere cannot join")
	}
}

func TestNodesThatAreStartedByHandShareAToken(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	first, second, other := load(t, t.TempDir(), "one"), load(t, t.TempDir(), "one"), load(t, t.TempDir(), "two")
	if !first.Admits(second.secret) || first.Admits(other.secret) || !first.AdmitsLink("a", second.LinkKey("a")) || first.AdmitsLink("a", "") {
		t.Errorf("the tokens are %+v, %+v and %+v", first, second, other)
	}
}

func TestANodeWithoutACacheCanBeAdministered(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("HOME", "")
	token := load(t, t.TempDir(), "cluster")
	if sent, err := sentTo(t, token, adminPath+"x"); err != nil || receive(token, sent) != nil {
		t.Errorf("it gets %q, %v", sent.Header, err)
	}
}

func TestTheUsersTokenAdministersAndOpensNoLink(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	must(t, CreateUserToken())
	token, users := draw(t, t.TempDir()), userToken()
	must(t, CreateUserToken())
	if !token.Admits(users) || token.AdmitsLink("a", users) {
		t.Errorf("it administers: %v", token.Admits(users))
	}
}
