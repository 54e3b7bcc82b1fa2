package teams_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/keyring"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// constant needs a read token, and no other node.
const constant = "/api/v1/status/buildinfo"

func TestServersThatWereDownOrFrozenRefuseARevokedToken(t *testing.T) {
	r := up(t)
	good, first, second := r.add("good", "read"), r.add("first", "admin"), r.add("second", "read")
	profile := r.Node("storage-0-a").URL + "/debug/pprof/"
	r.await(first, profile, http.StatusServiceUnavailable, http.StatusOK)
	r.expect(http.StatusOK, first, "root-1", "leaf-0")

	r.Kill("leaf-0")
	r.revoke("first").Succeeded()
	r.Start("leaf-0")
	r.expect(http.StatusUnauthorized, first, "leaf-0", "root-1")
	r.await(first, profile, http.StatusServiceUnavailable, http.StatusUnauthorized)

	r.Pause("root-1")
	r.revoke("second").Exited(3, "root-1", "30s")
	late := r.add("late", "read")
	r.Resume("root-1")
	r.expect(http.StatusUnauthorized, second, "root-1")
	r.expect(http.StatusOK, late, "root-1")
	r.expect(http.StatusOK, good, "root-0", "root-1", "leaf-0")
	r.revoke("second").Succeeded()
}

// cable restarts a query server with all its links on relays, and returns the URL that bypasses those.
// Once cut is called, they hang up on everybody. Their ports close when open ends.
func (r *rig) cable(open context.Context, name string) (direct string, cut func()) {
	whole, cut := context.WithCancel(r.t.Context())
	relay := func(from, to string) string {
		listener, err := net.Listen("tcp", from)
		r.must(err)
		context.AfterFunc(open, func() { listener.Close() })
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go splice(whole, near, to)
			}
		}()
		return listener.Addr().String()
	}
	r.Stop(name)
	original, err := os.ReadFile(r.TopologyFile())
	r.must(err)
	view, err := topology.Parse(original)
	r.must(err)
	hidden := e2e.FreeAddress(r.t)
	for _, n := range view.Nodes {
		if n.Name == name {
			relay(n.Address, hidden)
			n.Address = hidden
		} else {
			n.Address = relay("127.0.0.1:0", n.Address)
		}
	}
	r.must(view.Save(r.TopologyFile()))
	r.Start(name)
	r.must(os.WriteFile(r.TopologyFile(), original, 0o600))
	return "https://" + hidden, cut
}

func splice(ctx context.Context, near net.Conn, address string) {
	defer near.Close()
	far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { far.Close() })()
	go func() { _, _ = io.Copy(far, near); far.Close() }()
	_, _ = io.Copy(near, far)
}

func TestARootThatIsCutOffStopsWithinItsLease(t *testing.T) {
	r := up(t)
	good, leaked := r.add("good", "read"), r.add("leaked", "read")
	root, cut := r.cable(t.Context(), "root-1")
	r.await(leaked, root+constant, 0, http.StatusOK)
	cut()
	leaseEnded := time.After(keyring.Lease)
	r.revoke("leaked").Exited(3, "root-1")
	<-leaseEnded
	for secret, want := range map[string]int{
		leaked: http.StatusServiceUnavailable, good: http.StatusServiceUnavailable, r.add("late", "read"): http.StatusServiceUnavailable,
		r.admin: http.StatusOK, "wrong": http.StatusUnauthorized,
	} {
		if reply := r.send(secret, root+constant, nil); reply.Status != want {
			t.Errorf("got %v, want %d", reply, want)
		}
	}
}

func TestARevocationOutwaitsARootThatOnlyItsOwnFileLists(t *testing.T) {
	r := up(t)
	r.add("leaked", "read")
	own, err := topology.Load(r.TopologyFile())
	r.must(err)
	added := *own.Node("root-0")
	added.Name, added.Address = "root-9", e2e.FreeAddress(t)
	own.Nodes = append(own.Nodes, &added)
	r.must(own.Save(r.TopologyFile()))
	e2e.Run(t, "certs", "--topology", r.TopologyFile(), "--out", filepath.Join(r.Dir, "credentials")).Succeeded()
	r.Start(added.Name)
	r.AwaitReady(added.Name)
	began := time.Now()
	if r.revoke("leaked").Succeeded(); time.Since(began) < keyring.Lease {
		t.Error("revoke has not waited for the lease of a root that it cannot tell")
	}
}

func TestARevocationOutwaitsARootBehindAClosedPort(t *testing.T) {
	r := up(t)
	leaked := r.add("leaked", "read")
	open, closePorts := context.WithCancel(t.Context())
	root, cut := r.cable(open, "root-1")
	r.await(leaked, root+constant, 0, http.StatusOK)
	closePorts()
	cut()
	e2e.Eventually(t, func() error {
		if out := r.revoke("leaked"); out.Status != 0 { // a link may break before its port has closed
			return errors.New(out.Stderr)
		}
		return nil
	})
	if reply := r.send(leaked, root+constant, nil); reply.Status != http.StatusServiceUnavailable {
		t.Errorf("the revoked token gets %v", reply)
	}
}

func TestPrometheusLosesNothingWhileTheMapIsDown(t *testing.T) {
	r := up(t)
	secret, leaked := r.add("prometheus", "write"), r.add("leaked", "read")
	sender := r.startPrometheus(secret)
	r.revoke("leaked").Succeeded()
	storage := []string{"storage-0-a", "storage-0-b", "storage-0-c"}
	for _, name := range storage {
		r.Kill(name)
	}
	r.must(os.RemoveAll(r.path(auth.RevokedDir)))
	r.Restart("root-0") // which forgets all tokens
	e2e.Eventually(t, func() error {
		if r.Metric("root-0", "sluice_refused_writes_total") < 5 {
			return errors.New("the sender has not been turned away")
		}
		return nil
	})
	r.requireIn(r.Log("root-0"), "cannot check named tokens now")
	r.expect(http.StatusServiceUnavailable, leaked, "root-0")
	for _, name := range storage {
		r.Start(name)
	}
	r.await(leaked, r.URL+constant, http.StatusServiceUnavailable, http.StatusUnauthorized)
	sender.awaitDelivery()
}

// forgetfulPlacers stops the cluster after one token has been added and one revoked, and puts the placers' maps
// and tokens back to before both. It returns those placers.
func forgetfulPlacers(t *testing.T) (r *rig, placers []string, added, revoked string) {
	r = up(t, "--shards", "3", "--leaves", "0", "--roots", "1")
	revoked = r.add("revoked", "read")
	e2e.Eventually(t, func() error {
		var cluster status.Cluster
		r.must(json.Unmarshal([]byte(r.as(r.admin, "status", "--json").Succeeded().Stdout), &cluster))
		if placers = cluster.Map.Placers; len(placers) < 6 {
			return fmt.Errorf("the map is only on %v", placers)
		}
		return nil
	})
	old := t.TempDir()
	copyEach := func(script string) {
		for _, name := range placers {
			e2e.Shell(t, r.Node(name).DataDir, script, "OLD="+filepath.Join(old, name), "FILES=tokens "+placer.Dir).Succeeded()
		}
	}
	copyEach(`mkdir "$OLD" && cp -r $FILES "$OLD"`)
	added = r.add("added", "read")
	r.revoke("revoked").Succeeded()
	for _, n := range r.State().Nodes {
		r.Pause(n.Name) // so that nobody reacts
	}
	for _, n := range r.State().Nodes {
		r.Kill(n.Name)
	}
	copyEach(`rm -r $FILES && cp -r "$OLD"/* .`)
	r.must(os.RemoveAll(r.path(auth.RevokedDir)))
	return r, placers, added, revoked
}

func TestStorageNodesRemindAMapThatWasPutBack(t *testing.T) {
	r, _, added, revoked := forgetfulPlacers(t)
	r.Up()
	r.expect(http.StatusUnauthorized, revoked, "root-0")
	r.expect(http.StatusOK, added, "root-0")
}

func TestARebuiltMapKeepsTokensAndRevocations(t *testing.T) {
	r, placers, added, revoked := forgetfulPlacers(t)
	for _, n := range r.State().Nodes {
		if !slices.Contains(placers[1:], n.Name) {
			r.Start(n.Name)
		}
	}
	r.await(revoked, r.URL+constant, 0, http.StatusServiceUnavailable) // although the only placer has it
	r.as(r.admin, "override", "--all", "--accept-data-loss")
	r.await(revoked, r.URL+constant, http.StatusServiceUnavailable, http.StatusUnauthorized)
	r.await(added, r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
}

func TestTokensHoldThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: e2e.UpRelease(t, e2e.LastRelease, "--secure", "--shards", "1", "--leaves", "1", "--mids", "0", "--roots", "2"), t: t}
	r.admin = r.read(auth.TokenFile(auth.Admin))
	for _, name := range []string{"root-0", "storage-0-a", "storage-0-b", "leaf-0", "storage-0-c", "root-1"} {
		added := r.add("before-"+name, "read")
		r.Stop(name)
		r.Start(name)
		r.AwaitReady(name)
		r.expect(http.StatusOK, r.read(auth.TokenFile(auth.Reader)), "root-0", "root-1")
		r.expect(http.StatusOK, added, "root-0", "root-1")
		r.expect(http.StatusUnauthorized, "wrong", "root-0", "root-1")
	}
	r.expect(http.StatusOK, r.add("planning", "read"), "root-0", "root-1", "leaf-0")
}
