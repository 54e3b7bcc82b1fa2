package auth

import (
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newTopology() *topology.Topology {
	t := topology.New(topology.Shape{Shards: 1, Tiers: []int{1, 1}})
	for _, n := range t.Nodes {
		n.Address = n.Name + ".example:7700"
	}
	return t
}

func issue(t *testing.T, dir string, cluster *topology.Topology) *Credentials {
	t.Helper()
	if err := Issue(dir, cluster, false, "metrics.example"); err != nil {
		t.Fatal(err)
	}
	c, err := Load(dir, cluster, cluster.Node("root-0"))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func read(t *testing.T, dir, file string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, file))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(text))
}

func guardOf(c *Credentials) *Guard {
	g := &Guard{Credentials: new(Folder), Tokens: token.NewRegistry()}
	g.Credentials.current.Store(c)
	return g
}

// checkAccess is for requests without a named token, of which an administrator's may correct, and a writer's withdraw.
func checkAccess(t *testing.T, who string, g *Guard, r *http.Request, allowed ...Access) {
	t.Helper()
	for access, implied := range map[Access]Access{Administer: Correct, Write: Withdraw} {
		if slices.Contains(allowed, access) {
			allowed = append(allowed, implied)
		}
	}
	for access := Administer; access <= Peer; access++ {
		_, err := g.Check(r, access)
		if want := access == Public || slices.Contains(allowed, access); want != (err == nil) || err != nil && !fault.Is(err, fault.Unauthorized) {
			t.Errorf("%s, access %d: got %v, want allowed = %v", who, access, err, want)
		}
	}
}

func TestTokens(t *testing.T) {
	dir := t.TempDir()
	g := guardOf(issue(t, dir, newTopology()))
	g.TrustedNetwork = true
	for header, allowed := range map[string][]Access{
		"":             nil,
		"Bearer":       nil,
		"Bearer wrong": nil,
		"Token wrong":  nil,
		basic(read(t, dir, TokenFile(Admin)), ""):        nil,
		basic("anyone", read(t, dir, TokenFile(Reader))): {Read},
		"Token " + read(t, dir, TokenFile(Writer)):       {Write},
		"Basic " + read(t, dir, TokenFile(Admin)):        nil,
		"Bearer " + read(t, dir, TokenFile(Reader)):      {Read},
		"bearer " + read(t, dir, TokenFile(Writer)):      {Write},
		"Bearer " + read(t, dir, TokenFile(Admin)):       {Read, Write, Inspect, Administer},
	} {
		r := httptest.NewRequest(http.MethodPost, "https://127.0.0.1/", nil)
		r.Header.Set("Authorization", header)
		checkAccess(t, header, g, r, allowed...)
	}
}

func TestWithoutTokens(t *testing.T) {
	const local, remote = "127.0.0.1:5000", "192.0.2.1:5000"
	token, proof := newOperator(t)
	for _, c := range []struct {
		who, from, host, site string
		trusted               bool
		allowed               []Access
	}{
		{"a local command", local, "127.0.0.1:7700", "", false, []Access{Read, Write, Inspect, Administer}},
		{"the status page", "[::1]:5000", "localhost:7700", "same-origin", false, []Access{Read, Write, Inspect, Administer}},
		{"another site's form", local, "127.0.0.1:7700", "cross-site", false, nil},
		{"a page on another port", local, "localhost:7700", "same-site", false, nil},
		{"a name pointed at loopback", local, "other.example:7700", "same-origin", false, nil},
		{"the same, trusted", local, "other.example:7700", "same-origin", true, []Access{Read, Write, Inspect, Peer}},
		{"another machine", remote, "192.0.2.2:7700", "", true, []Access{Read, Write, Inspect, Peer}},
	} {
		r := httptest.NewRequest(http.MethodPost, "http://"+c.host+"/", nil)
		r.RemoteAddr, r.Header = c.from, proof.Clone()
		r.Header.Set("Sec-Fetch-Site", c.site)
		checkAccess(t, c.who, &Guard{Operator: token, TrustedNetwork: c.trusted}, r, c.allowed...)
	}
}

// newOperator returns the token of nodes that were started by hand, and the header that carries it.
func newOperator(t *testing.T) (*operator.Token, http.Header) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	token, err := operator.Load(t.TempDir(), "cluster")
	if err != nil {
		t.Fatal(err)
	}
	return token, http.Header{operator.Header: {read(t, filepath.Dir(token.File), filepath.Base(token.File))}}
}

func TestTheEmptyTokenIsNeverGranted(t *testing.T) {
	g := guardOf(&Credentials{grants: grants{token.HashOf(""): Admin}})
	for _, header := range []string{"Bearer", "Bearer  "} {
		r := httptest.NewRequest(http.MethodPost, "https://127.0.0.1/", nil)
		r.Header.Set("Authorization", header)
		checkAccess(t, header, g, r)
	}
}

// Such a request is byte for byte that of a script on the node's machine.
func TestAReverseTunnelIsNoOperator(t *testing.T) {
	token, proof := newOperator(t)
	g, r := &Guard{Operator: token}, httptest.NewRequest(http.MethodPost, "http://127.0.0.1:7700/", nil)
	r.RemoteAddr = "127.0.0.1:5000"
	checkAccess(t, "a tunnel", g, r, Read, Write, Inspect)
	r.Header.Set("Authorization", "Bearer "+proof.Get(operator.Header))
	checkAccess(t, "the operator's browser", g, r, Read, Write, Inspect, Administer)
	r.Header.Set("X-Forwarded-For", "192.0.2.1")
	checkAccess(t, "a proxy", g, r, Read, Write, Inspect)
}

func TestALinkNeedsTheKeyForItsNode(t *testing.T) {
	token, _ := newOperator(t)
	shared := *token
	shared.IsShared = true
	for key, allowed := range map[string][]Access{
		"":                      {Read, Write, Inspect},
		token.LinkKey("leaf-1"): {Read, Write, Inspect},
		token.LinkKey("leaf-0"): {Read, Write, Inspect, Peer},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:7700/", nil)
		r.RemoteAddr = "127.0.0.1:5000"
		r.Header.Set(operator.Header, key)
		checkAccess(t, "with no token beside the topology, "+key, &Guard{Operator: token, Node: "leaf-0"}, r, allowed...)
		checkAccess(t, key, &Guard{Operator: &shared, Node: "leaf-0", TrustedNetwork: true}, r, allowed...)
	}
}

func TestAForgedSignatureAndALinkFromAnotherProgramAreRefused(t *testing.T) {
	token, _ := newOperator(t)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		r.Header.Set(operator.SignatureHeader, "made up signature")
		checkAccess(t, "this test", &Guard{Operator: token, Node: "leaf-0"}, r, Read, Write, Inspect)
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/api/v1/admin/override")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}

func TestOnlyTheClustersNodesArePeers(t *testing.T) {
	dir, sibling, cluster := t.TempDir(), t.TempDir(), newTopology()
	own := issue(t, dir, cluster)
	g := guardOf(own)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := g.Check(r, Peer); err != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	server.TLS = own.ServerTLS()
	server.StartTLS()
	defer server.Close()

	for _, file := range []string{CAFile, caKeyFile} {
		if err := os.WriteFile(filepath.Join(sibling, file), []byte(read(t, dir, file)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for who, certificates := range map[string][]tls.Certificate{
		"own":                                 {own.certificate},
		"none":                                nil,
		"another authority's":                 {issue(t, t.TempDir(), cluster).certificate},
		"this authority's, for other cluster": {issue(t, sibling, newTopology()).certificate},
	} {
		config := own.PeerTLS()
		config.Certificates = certificates
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(server.URL)
		if err == nil {
			response.Body.Close()
		}
		if admitted := err == nil && response.StatusCode == http.StatusOK; admitted != (who == "own") {
			t.Errorf("certificate: %s; admitted = %v, %v", who, admitted, err)
		}
	}
	if _, err := Load(sibling, cluster, cluster.Node("root-0")); err == nil || !strings.Contains(err.Error(), "no valid certificate of this cluster") {
		t.Errorf("loading another cluster's certificate: %v", err)
	}
}

func TestIssueKeepsWhatExists(t *testing.T) {
	dir, cluster := t.TempDir(), newTopology()
	for _, host := range []string{"root-0.example", "metrics.example", "localhost", "127.0.0.1"} {
		if err := issue(t, dir, cluster).Certificate().VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
	lasting := func() string { return read(t, dir, CAFile) + read(t, dir, GrantsFile) + read(t, dir, TokenFile(Admin)) }
	before, certificate := lasting(), read(t, dir, NodeFile("leaf-0"))
	for _, renew := range []bool{false, true} {
		if err := Issue(dir, cluster, renew); err != nil {
			t.Fatal(err)
		}
		if changed := read(t, dir, NodeFile("leaf-0")) != certificate; changed != renew || lasting() != before {
			t.Errorf("renew = %v: certificate changed = %v, authority or tokens changed = %v", renew, changed, lasting() != before)
		}
	}
	for _, secret := range []string{caKeyFile, NodeFile("leaf-0"), TokenFile(Reader)} {
		if info, err := os.Stat(filepath.Join(dir, secret)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not private: %v", secret, err)
		}
	}
}

func TestIssueAddsNewAliasesAndKeepsOldOnes(t *testing.T) {
	dir, cluster := t.TempDir(), newTopology()
	for _, err := range []error{Issue(dir, cluster, false), Issue(dir, cluster, false, "late.example"), Issue(dir, cluster, true)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	credentials, err := Load(dir, cluster, cluster.Node("root-0"))
	if err == nil {
		err = credentials.Certificate().VerifyHostname("late.example")
	}
	if err != nil {
		t.Error(err)
	}
}

func FuzzParseGrants(f *testing.F) {
	hash := strings.Repeat("ab", 32)
	for _, seed := range []string{"", "# note\nread " + hash + " # planners\r\n", "root " + hash, "admin ab", hash} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		g, _ := parseGrants(text)
		for _, role := range g {
			if !slices.Contains(roles(), role) {
				t.Errorf("granted the role %q", role)
			}
		}
	})
}

func basic(user, password string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
}
