// Package operator tells the operator of a node without credentials from the clients of a proxy on its machine.
// Both come from loopback, and a proxy need not say what it is.
//
// There are two proofs. One is a token in a file that only the node's user can read, which Sluice's own clients send.
// The other is for curl and scripts: that nothing shows the program at the other end to be a relay.
package operator

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Header carries the token.
const Header = "Sluice-Operator-Token"

func tokenFile() (string, error) {
	dir, err := os.UserCacheDir()
	return filepath.Join(dir, "sluice", "operator.token"), err
}

// CreateToken gives this user a token, unless there is one. All the user's nodes share it.
func CreateToken() error {
	file, err := tokenFile()
	if err != nil || len(readToken()) > 0 {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	// Nodes start side by side, so it appears whole, and the first one stays.
	draft := file + "." + rand.Text()
	defer os.Remove(draft)
	if err := os.WriteFile(draft, []byte(rand.Text()+"\n"), 0o600); err != nil {
		return err
	}
	if err := os.Link(draft, file); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// readToken returns nothing if there is none.
func readToken() []byte {
	file, err := tokenFile()
	if err != nil {
		return nil
	}
	token, _ := os.ReadFile(file)
	return bytes.TrimSpace(token)
}

// Prove adds this user's token to an admin request that goes to loopback.
func Prove(r *http.Request) {
	address, _ := netip.ParseAddr(r.URL.Hostname())
	isLocal := address.IsLoopback() || address.IsUnspecified() || strings.EqualFold(r.URL.Hostname(), "localhost")
	if !isLocal || !strings.Contains(r.URL.Path, "/api/v1/admin/") {
		return
	}
	if token := readToken(); len(token) > 0 {
		r.Header.Set(Header, string(token))
	}
}

// Check says why a request from loopback is not known to be the operator's.
func Check(r *http.Request) error {
	if sent := r.Header.Get(Header); sent != "" && subtle.ConstantTimeCompare([]byte(sent), readToken()) == 1 {
		return nil
	}
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !isTCP {
		return fmt.Errorf("%.100q is no TCP client", r.RemoteAddr)
	}
	if _, port, _ := net.SplitHostPort(r.Host); port != "" && port != strconv.Itoa(server.Port) {
		return fmt.Errorf("it was sent to port %.10s, so a proxy or a tunnel has passed it on", port)
	}
	return checkProgram(client, server.AddrPort())
}
