package operator

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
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

// sentTo returns the token that a request for path would carry to a server.
func sentTo(t *testing.T, server http.Handler, path string) (string, error) {
	t.Helper()
	running := httptest.NewServer(server)
	defer running.Close()
	r := httptest.NewRequest(http.MethodPost, running.URL+path, nil)
	err := Prove(r, running.Client().Transport)
	return r.Header.Get(Header), err
}

func TestATokenGoesOnlyToItsCluster(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	must(t, CreateUserToken())
	own, other := draw(t, t.TempDir()), draw(t, t.TempDir())
	if sent, err := sentTo(t, own, adminPath+"x"); err != nil || !own.Admits(sent) || other.Admits(sent) {
		t.Errorf("its cluster gets %q, %v", sent, err)
	}
	if sent, err := sentTo(t, own, "/api/v1/export"); err != nil || sent != "" {
		t.Errorf("an export carries %q, %v", sent, err)
	}

	password := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(password, []byte("guess"), 0o600))
	for who, wanted := range map[string]description{
		"another program":         {},
		"one that knows the file": {File: own.File},
		"a copy of the cluster":   describe(own.File, other.secret),
		"one that guesses a file": describe(password, "guess"),
		"one that names a folder": describe(filepath.Dir(own.File), ""),
	} {
		stranger := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(wanted) })
		if sent, err := sentTo(t, stranger, adminPath+"x"); err != nil || sent != "" {
			t.Errorf("%s gets %q, %v", who, sent, err)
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

func TestNodesThatAreStartedByHandShareATokenAndTakeAnyLink(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	first, second, other := load(t, t.TempDir(), "one"), load(t, t.TempDir(), "one"), load(t, t.TempDir(), "two")
	if !first.Admits(second.secret) || first.Admits(other.secret) || !first.AdmitsLink("a", "") {
		t.Errorf("the tokens are %+v, %+v and %+v", first, second, other)
	}
}

func TestANodeWithoutACacheCanBeAdministered(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("HOME", "")
	token := load(t, t.TempDir(), "cluster")
	if sent, err := sentTo(t, token, adminPath+"x"); err != nil || !token.Admits(sent) {
		t.Errorf("it gets %q, %v", sent, err)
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
