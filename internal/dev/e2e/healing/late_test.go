package healing_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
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

// Nothing tells such a request from a late copy.
func TestAnOrderWithoutATicketIsRefused(t *testing.T) {
	knownbug.Expect(t, "the order is taken", func(t *testing.T) {
		t.Parallel()
		c := e2e.Up(t, oneShard("--spares", "1")...)
		header := http.Header{"Content-Type": {"application/json"}}
		if e2e.Post(t, c.URL+admin.DrainPath, header, []byte(`{"names":["spare-0"]}`)).Status != http.StatusPreconditionRequired {
			t.Error("the order is taken")
		}
	})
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

// A map has no last order at first, and again whenever a node of release cbf88cf3 has rewritten it.
func TestATicketThatNamesNoOrderIsRefused(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	request, err := http.NewRequest(http.MethodPost, c.URL+admin.DrainPath, strings.NewReader(`{"names":["spare-0"]}`))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(writeproto.AdminTicketHeader, fmt.Sprint("0.0.0.", time.Now().UnixMilli()))
	response, err := e2e.AsOperator.Do(request)
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusPreconditionRequired {
		t.Errorf("the order gets %v: %v", response, err)
	}
}
