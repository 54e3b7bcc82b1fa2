package edits_test

import (
	"fmt"
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// withdraw withdraws an attempt as the manual says.
func withdraw(t *testing.T, c *e2e.Cluster, name string) {
	t.Helper()
	reply := e2e.Post(t, c.URL+"/api/v1/write/withdraw", http.Header{}, fmt.Appendf(nil, `{"attempt":%q,"cut":true}`, name))
	if reply.Status != http.StatusNoContent {
		t.Fatalf("withdrawing %s: %d %s", name, reply.Status, reply.Text)
	}
}

// requireRefused sends a deletion, a replacement and a write as an attempt, and requires that each gets a status.
func requireRefused(t *testing.T, c *e2e.Cluster, name string, status int) {
	t.Helper()
	header, body := e2e.Samples{{Name: "meter", Time: newYear}: 7, {Name: "other", Time: newYear}: 7}.RemoteWrite()
	header.Set("X-Sluice-Attempt", name)
	for path, reply := range map[string]e2e.Reply{
		deletePath:      e2e.Post(t, c.URL+deletePath+"?match[]=meter", http.Header{"X-Sluice-Attempt": {name}}, nil),
		replacePath:     e2e.Post(t, c.URL+replacePath, header, body),
		"/api/v1/write": e2e.Post(t, c.URL+"/api/v1/write", header, body),
	} {
		if reply.Status != status {
			t.Errorf("%s as %s got %d %s, want %d", path, name, reply.Status, reply.Text, status)
		}
	}
}

func TestAWithdrawalOutlastsEveryProcessAndDisk(t *testing.T) {
	c := oneShard(t)
	withdraw(t, c, "held")
	right := e2e.Samples{{Name: "meter", Time: newYear}: 8}
	c.Save(right)

	c.Restart("root-0")
	requireRefused(t, c, "held", 499)
	for _, name := range replicas {
		c.Stop(name)
		c.Wipe(name)
		c.Start(name)
		c.AwaitReady(name)
	}
	requireRefused(t, c, "held", 499)
	c.RequireHolds(0, right)
}

func TestAWithdrawalOutlastsAnyNumberOfOthers(t *testing.T) {
	c := oneShard(t)
	withdraw(t, c, "held")
	withdraw(t, c, "epoch:1:held")
	t.Run("others", func(t *testing.T) {
		for group := range 20 {
			t.Run(fmt.Sprint(group), func(t *testing.T) {
				t.Parallel()
				for n := range 210 {
					withdraw(t, c, fmt.Sprintf("epoch:1:%d-%d", group, n))
				}
			})
		}
	})
	right := e2e.Samples{{Name: "meter", Time: newYear}: 8}
	c.Save(right)
	requireRefused(t, c, "held", 499)
	requireRefused(t, c, "epoch:1:held", http.StatusServiceUnavailable)
	c.RequireHolds(0, right)

	// Neither the client nor the root knows yet that the first epoch has ended.
	for name, command := range correctedCommands(t) {
		c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
		c.Restart("root-0")
		out := c.Sluice(command.args[0], append(command.args[1:], "--retry-for", "1ms")...).Succeeded()
		if refused := c.Metric("root-0", "sluice_refused_writes_total"); refused > 0 {
			t.Errorf("%s: a change of epoch counts as %v refused writes: %s", name, refused, out.Stderr)
		}
	}
}
