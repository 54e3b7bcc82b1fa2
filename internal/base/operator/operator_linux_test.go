package operator

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

const (
	urlVariable = "SLUICE_TEST_URL"
	path        = "/api/v1/admin/x"
)

// TestMain lets the test's binary stand in for a client that is a program of its own.
func TestMain(m *testing.M) {
	if url := os.Getenv(urlVariable); url != "" {
		fmt.Print(post(url, func(*http.Request) {}))
		return
	}
	m.Run()
}

func post(url string, change func(*http.Request)) string {
	request, err := http.NewRequest(http.MethodPost, url+path, nil)
	if err != nil {
		return err.Error()
	}
	change(request)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

// postFromAProgram gives the program a file too, if that is not nil.
func postFromAProgram(t *testing.T, url string, file *os.File) string {
	t.Helper()
	return postFrom(t, os.Args[0], url, file)
}

func postFrom(t *testing.T, binary, url string, file *os.File) string {
	t.Helper()
	program := exec.CommandContext(t.Context(), binary)
	program.Env, program.ExtraFiles = append(os.Environ(), urlVariable+"="+url), []*os.File{file}
	output, err := program.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(output)
}

const allowed = "<nil>"

func newNode(t *testing.T) *httptest.Server {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, Check(r)) }))
	t.Cleanup(node.Close)
	return node
}

// socketFile returns a copy of a socket, for another program.
func socketFile(t *testing.T, socket any) *os.File {
	t.Helper()
	file, err := socket.(interface{ File() (*os.File, error) }).File()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

// connection returns both ends of one, and the listener that has accepted it.
func connection(t *testing.T, network, address string) (listener net.Listener, dialed, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen(network, address)
	if err == nil {
		dialed, err = net.Dial(network, listener.Addr().String())
	}
	if err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _, _ = listener.Close(), dialed.Close(), accepted.Close() })
	return listener, dialed, accepted
}

func TestOnlyAProgramThatServesNoOtherMachineNeedsNoToken(t *testing.T) {
	node := newNode(t)
	if got := postFromAProgram(t, node.URL, nil); got != allowed {
		t.Errorf("a plain client gets %s", got)
	}
	local, _, fromLocal := connection(t, "tcp", "127.0.0.1:0")
	for _, socket := range []any{local, fromLocal} {
		if got := postFromAProgram(t, node.URL, socketFile(t, socket)); got != allowed {
			t.Errorf("a script with a port on loopback gets %s", got)
		}
	}
	listener, _, accepted := connection(t, "tcp", ":0")
	for who, socket := range map[string]any{"a proxy": listener, "the child of a proxy that forks": accepted} {
		if got := postFromAProgram(t, node.URL, socketFile(t, socket)); !strings.Contains(got, "as a proxy does") {
			t.Errorf("%s gets %s", who, got)
		}
	}
}

func TestAProxyOnAUnixSocketIsNoOperator(t *testing.T) {
	node := newNode(t)
	listener, dialed, accepted := connection(t, "unix", "@sluice test "+rand.Text())
	for who, socket := range map[string]any{"a proxy": listener, "the child of a proxy that forks": accepted} {
		if got := postFromAProgram(t, node.URL, socketFile(t, socket)); !strings.Contains(got, "as a proxy does") {
			t.Errorf("%s gets %s", who, got)
		}
	}
	if got := postFromAProgram(t, node.URL, socketFile(t, dialed)); got != allowed {
		t.Errorf("a script that logs to a socket, as under systemd, gets %s", got)
	}
}

func TestAKnownRelayIsNoOperatorWhereverItListens(t *testing.T) {
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"nginx", "ssh"} {
		relay := filepath.Join(t.TempDir(), name)
		if err := os.Symlink(binary, relay); err != nil {
			t.Fatal(err)
		}
		if got := postFrom(t, relay, newNode(t).URL, nil); got != name+" has passed it on" {
			t.Errorf("%s gets %s", name, got)
		}
	}
}

func TestARequestThatWasSentToAnotherPortIsNotTheOperators(t *testing.T) {
	if got := post(newNode(t).URL, func(r *http.Request) { r.Host = "localhost:1" }); !strings.Contains(got, "a tunnel") {
		t.Errorf("it gets %s", got)
	}
}

func TestTheTokenProvesTheOperator(t *testing.T) {
	node := newNode(t)
	connection(t, "tcp", ":0") // so the test's own process passes for a proxy
	if got := post(node.URL, Prove); got == allowed {
		t.Error("a request passes before there is a token")
	}
	if err := CreateToken(); err != nil {
		t.Fatal(err)
	}
	token := string(readToken())
	if err := CreateToken(); err != nil || string(readToken()) != token {
		t.Errorf("a second node changes the token: %v", err)
	}
	if got := post(node.URL, Prove); got != allowed {
		t.Errorf("the token gets %s", got)
	}
	if got := post(node.URL, func(r *http.Request) { r.Header.Set(Header, token+"x") }); got == allowed {
		t.Error("a wrong token passes")
	}
	for _, url := range []string{"http://192.0.2.1" + path, "http://metrics.example" + path, node.URL + "/api/v1/export"} {
		r := httptest.NewRequest(http.MethodPost, url, nil)
		if Prove(r); r.Header.Get(Header) != "" {
			t.Errorf("the token would go to %s", url)
		}
	}
}

// The program has no known name, and its clients come over a connection that it has made itself. They name the node's port.
func TestAReverseTunnelIsNoOperator(t *testing.T) {
	knownbug.Expect(t, "a tunnel passes for the operator", func(t *testing.T) {
		_, dialed, _ := connection(t, "tcp", "127.0.0.1:0")
		if postFromAProgram(t, newNode(t).URL, socketFile(t, dialed)) == allowed {
			t.Error("a tunnel passes for the operator")
		}
	})
}
