package healing_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
)

func TestAWaitingDrainDoesNotRepeatItsOrder(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "0", "--mids", "0", "--spares", "1")
	c.Kill("storage-2-b") // a shard without a leader moves nothing, and these keep no map
	c.Kill("storage-2-c")
	drain := e2e.Command(t, "drain", "storage-2-a", "--server", c.URL)
	output, err := drain.StderrPipe()
	if err != nil || drain.Start() != nil {
		t.Fatal("the command does not start")
	}
	progress := bufio.NewReader(output)
	if line, _ := progress.ReadString('\n'); line == "" {
		t.Fatal("the drain does not wait")
	}
	c.Sluice("drain", "--undo", "storage-2-a").Succeeded()
	defer time.AfterFunc(e2e.Patience, func() { _ = drain.Process.Kill() }).Stop()
	if rest, _ := io.ReadAll(progress); drain.Wait() == nil || !strings.Contains(string(rest), "called it off") {
		t.Errorf("the drain that was called off says: %s", rest)
	}
}

func TestLateCopiesOfOrdersAreRefused(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	for _, command := range [][]string{{"drain", "spare-0"}, {"drain", "--undo", "spare-0"}, {"machine", "hold", "127.0.0.1", "--for", "1h"}} {
		gateway, deliver := c.Gateway()
		e2e.Run(t, append(command, "--server", gateway)...).Succeeded()
		if status := deliver(); status != http.StatusPreconditionRequired {
			t.Errorf("the late copy of %v gets %d", command, status)
		}
	}
	var commands sync.WaitGroup
	for range 12 { // which overtake each other
		commands.Go(func() {
			if output, err := e2e.Command(t, "machine", "hold", "127.0.0.1", "--for", "1h", "--server", c.URL).CombinedOutput(); err != nil {
				t.Errorf("a hold beside others: %v: %s", err, output)
			}
		})
	}
	commands.Wait()
}

// postOrder sends an order as curl would, with a ticket if one is given.
func postOrder(t *testing.T, c *e2e.Cluster, path, ticket, body string) e2e.Reply {
	t.Helper()
	return e2e.Post(t, c.URL+path, http.Header{"Content-Type": {"application/json"}, writeproto.AdminTicketHeader: {ticket}}, []byte(body))
}

// Nothing tells such a request from a late copy.
func TestAnOrderWithoutATicketIsRefused(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	for path, body := range map[string]string{
		admin.DrainPath: `{"names":["spare-0"]}`, admin.HoldPath: `{"hosts":["127.0.0.1"],"for_ms":60000}`,
		admin.AddMachinePath: `{"host":"127.0.0.2"}`, admin.RemoveMachinePath: `{"host":"127.0.0.1"}`, admin.JoinPath: `[]`,
		admin.GrowPath: `{"shards":2}`, admin.OverridePath: `{"all":true}`, admin.AcknowledgePath: `{"all":true}`,
		admin.AddTokenPath: `{}`, admin.LimitTokenPath: `{}`, admin.RevokeTokenPath: `{}`,
	} {
		if reply := postOrder(t, c, path, "", body); reply.Status != http.StatusPreconditionRequired || reply.Header.Get(writeproto.AdminTicketHeader) == "" {
			t.Errorf("%s gets %v", path, reply)
		}
	}
	// The manual's two requests suffice, also for the cluster's first order.
	recipe := e2e.Recipe(t, "docs/operating.md", writeproto.AdminTicketHeader)
	secret, err := os.ReadFile(filepath.Join(c.Dir, "operator.token"))
	if err != nil {
		t.Fatal(err)
	}
	e2e.Tool(t, "curl")
	environment := []string{"URL=" + c.URL, "SLUICE_TOKEN=" + strings.TrimSpace(string(secret)), "no_proxy=*"}
	e2e.Shell(t, t.TempDir(), strings.ReplaceAll(recipe, "db7", "127.0.0.1"), environment...).Succeeded()
}

func TestOnlyAnOrderAboutTheSameMachineVoidsATicket(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	const drain = `{"names":["spare-0"]}`
	add := func(host int) string { return fmt.Sprintf(`{"host":"127.0.1.%d","nodes":1}`, host) }
	ticket := postOrder(t, c, admin.DrainPath, "", drain).Header.Get(writeproto.AdminTicketHeader)
	for _, step := range []struct {
		path, body string
		want       int
	}{
		{admin.AddMachinePath, add(1), http.StatusOK},
		{admin.AddMachinePath, add(2), http.StatusOK},
		{admin.DrainPath, `{"names":["127.0.0.1"],"undo":true}`, http.StatusOK},
		{admin.AddMachinePath, add(3), http.StatusOK},
		{admin.DrainPath, drain, http.StatusPreconditionRequired}, // that node is on that host
		{admin.RemoveMachinePath, `{"host":"127.0.1.1"}`, http.StatusPreconditionRequired},
	} {
		if reply := postOrder(t, c, step.path, ticket, step.body); reply.Status != step.want {
			t.Errorf("%s with %s gets %v, want %d", step.path, step.body, reply, step.want)
		}
	}
}

func TestALateOverrideOrAcknowledgementSparesALaterLoss(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard()...)
	c.Save(early)
	gateway, acknowledgement := c.Gateway()
	e2e.Run(t, "override", "--all", "--acknowledge", "--server", gateway).Succeeded()
	for _, name := range founders {
		c.Pause(name)
	}
	for _, name := range founders {
		c.Kill(name)
	}
	c.Start(founders[0])
	c.Start(founders[1])
	gateway, override := c.Gateway()
	e2e.Eventually(t, func() error {
		return e2e.Command(t, "override", "--all", "--accept-data-loss", "--server", gateway).Run()
	})
	c.AwaitReady(founders[0])
	c.AwaitReady(founders[1])
	if first, second := acknowledgement(), override(); first != http.StatusPreconditionRequired || second != first {
		t.Errorf("the late acknowledgement gets %d, and the late override %d", first, second)
	}
}

// Replicas that start then can tell the map nothing, so the ticket's revisions still hold.
func TestALateOverrideSparesAMapThatHasLostItsQuorumSince(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard()...)
	c.Save(early)
	gateway, deliver := c.Gateway()
	e2e.Run(t, "override", "--all", "--accept-data-loss", "--server", gateway).Exited(1)
	c.Pause(founders[0])
	c.Pause(founders[1])
	c.Kill(founders[0])
	c.Kill(founders[1])
	if status := deliver(); status != http.StatusPreconditionRequired {
		t.Errorf("the late override gets %d", status)
	}
}

func TestTheTicketOfAnOverrideEndsOnlyWithTroubleInItsShards(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "0", "--mids", "0", "--spares", "0")
	troubles := func(shard int) string {
		response, err := e2e.AsOperator.Get(c.URL + admin.TicketURL(admin.OverridePath, admin.OverrideRequest{Shards: []int{shard}}))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		ticket, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("no ticket: %s: %v", ticket, err)
		}
		return strings.Split(string(ticket), ".")[2]
	}
	c.Kill("storage-2-b") // these keep no map
	c.Kill("storage-2-c")
	e2e.Eventually(t, func() error {
		if sound, broken := troubles(0), troubles(2); sound != "0" || broken == "0" {
			return fmt.Errorf("the troubles are %s for the sound shard, and %s for the other", sound, broken)
		}
		return nil
	})
}

// A server that cannot read the map issues such a ticket.
func TestATicketThatNamesNoOrderIsRefused(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	reply := postOrder(t, c, admin.DrainPath, fmt.Sprint("0.0.0.", time.Now().UnixMilli()), `{"names":["spare-0"]}`)
	if reply.Status != http.StatusPreconditionRequired {
		t.Errorf("the order gets %v", reply)
	}
}
