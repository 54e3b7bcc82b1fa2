package retention_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// greeting is long enough for idle replicas to hear of each other's clocks and settings.
const greeting = 11 * time.Second

// requireUnharmed requires that the cluster takes a live and an old sample, and has kept all others.
func requireUnharmed(c *e2e.Cluster, saved e2e.Samples, name string) e2e.Samples {
	more := e2e.Samples{{Name: name, Time: time.Now().UnixMilli()}: 1, {Name: name, Time: daysAgo(20)}: 2}
	c.Save(more)
	saved = saved.With(more)
	c.RequireEveryPairHolds(daysAgo(20), saved)
	return saved
}

// Each replica takes a turn, so that whichever has a special role is among them.
func TestOneWrongReplicaDeletesNothing(t *testing.T) {
	for fault, test := range map[string]struct {
		retention string
		spoil     func(t *testing.T, c *e2e.Cluster, name string)
	}{
		"clock": {"30d", func(t *testing.T, c *e2e.Cluster, name string) { restartWithClock(t, c, name, year) }},
		"setting": {"0", func(t *testing.T, c *e2e.Cluster, name string) {
			setRetention(t, c, "1d")
			restart(c, name)
			setRetention(t, c, "")
		}},
	} {
		t.Run(fault, func(t *testing.T) {
			c := up(t, "--retention", test.retention)
			saved := history(20)
			c.Save(saved)
			for i, name := range replicas {
				test.spoil(t, c, name)
				// Its peers catch up from it, one of them from nothing.
				restart(c, replicas[(i+1)%3])
				c.Kill(replicas[(i+2)%3])
				c.Wipe(replicas[(i+2)%3])
				c.Start(replicas[(i+2)%3])
				saved = requireUnharmed(c, saved, fmt.Sprint("during", i))
				if i == 0 {
					time.Sleep(greeting)
				}
				restart(c, name)
			}
			requireUnharmed(c, saved, "after")
		})
	}
}

func TestAQueryServerDecidesNothing(t *testing.T) {
	c := up(t, "--retention", "30d")
	saved := history(20)
	c.Save(saved)
	for fault, spoil := range map[string]func(){
		"clock": func() { restartWithClock(t, c, root, year) },
		"setting": func() {
			setRetention(t, c, "1d")
			restart(c, root)
			setRetention(t, c, "30d")
		},
	} {
		spoil()
		saved = requireUnharmed(c, saved, fault)
		if got, err := remoteRead(t, c, ".+"); err != nil || got != len(saved) {
			t.Errorf("with a wrong %s, remote read gives %d samples, want %d; %v", fault, got, len(saved), err)
		}
		listing := e2e.Post(t, fmt.Sprintf("%s/api/v1/series?match[]=meter0&end=%d", c.URL, daysAgo(10)/1000), nil, nil)
		if !strings.Contains(listing.Text, "meter0") {
			t.Errorf("with a wrong %s, the list of series is %s", fault, listing.Text)
		}
	}
}

// remoteRead counts the samples of all time, as a Prometheus asks for them.
func remoteRead(t *testing.T, c *e2e.Cluster, names string) (samples int, _ error) {
	t.Helper()
	all := &prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: names}
	query := &prompb.Query{EndTimestampMs: 1 << 60, Matchers: []*prompb.LabelMatcher{all}}
	request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{query}}).Marshal()
	must(t, err)
	reply := e2e.Post(t, c.URL+"/api/v1/read", nil, snappy.Encode(nil, request))
	if reply.Status != http.StatusOK {
		return 0, fmt.Errorf("remote read: %d %s", reply.Status, reply.Text)
	}
	message, err := snappy.Decode(nil, []byte(reply.Text))
	must(t, err)
	var response prompb.ReadResponse
	must(t, response.Unmarshal(message))
	for _, s := range response.Results[0].Timeseries {
		samples += len(s.Samples)
	}
	return samples, nil
}

func TestTwoReplicasMoveTheCutoffAndAllLogIt(t *testing.T) {
	c := up(t, "--retention", "10d")
	saved := history(9)
	c.Save(saved)
	setRetention(t, c, "5d")
	restart(c, replicas[0])
	setRetention(t, c, "8d")
	restart(c, replicas[1])

	awaitCutoff(t, c, daysAgo(8)) // as far as two of 5, 8 and 10 days go
	c.RequireEveryPairHolds(daysAgo(8), saved.Only(from(daysAgo(8))))
	for _, name := range replicas {
		e2e.Eventually(t, func() error {
			for line := range strings.Lines(c.Log(name)) {
				if strings.Contains(line, "cutoff") && strings.Contains(line, date(daysAgo(8))) {
					return nil
				}
			}
			return fmt.Errorf("%s has not logged the new cutoff", name)
		})
	}
}

// The cutoff may stay where it is or go back, but the answer must tell.
func TestASampleBeforeAFormerCutoffIsSavedOrRefused(t *testing.T) {
	c := up(t, "--retention", "5d")
	c.Save(history(4))
	awaitCutoff(t, c, daysAgo(5))
	for i, retention := range []string{"30d", ""} {
		setRetention(t, c, retention)
		restart(c, append([]string{root}, replicas...)...)
		name := fmt.Sprint("late", i)
		old := e2e.Samples{{Name: name, Time: daysAgo(7)}: 1}
		reply := e2e.Send(t, c.URL+"/api/v1/write", old)
		if reply.Status == http.StatusNoContent {
			shown := c.ExportFrom(daysAgo(7)).Succeeded().Stdout
			if !strings.Contains(shown, name) {
				t.Fatalf("with retention %q, a write got 204 and is stored nowhere", retention)
			}
		} else if reply.Status != http.StatusBadRequest || !strings.Contains(reply.Text, "retention") {
			t.Fatalf("with retention %q, a write got %d %s", retention, reply.Status, reply.Text)
		}
	}
}

func TestALargeStepOfAllThreeCanBeTakenBack(t *testing.T) {
	for fault, spoil := range map[string]func(*testing.T, *e2e.Cluster){
		"setting": func(t *testing.T, c *e2e.Cluster) {
			setRetention(t, c, "1d")
			restart(c, replicas...)
			setRetention(t, c, "30d")
		},
		"clock": func(t *testing.T, c *e2e.Cluster) {
			for _, name := range replicas {
				restartWithClock(t, c, name, 29*day)
			}
		},
	} {
		t.Run(fault, func(t *testing.T) {
			c := up(t, "--retention", "30d")
			saved := history(20)
			c.Save(saved)
			spoil(t, c)
			awaitCutoff(t, c, daysAgo(1))
			// What is deleted while it is hidden must not come back with the rest.
			c.Sluice("delete", "--match", "meter0", "--all-time", "--yes").Succeeded()

			restart(c, replicas...)
			awaitCutoff(t, c, daysAgo(30))
			requireUnharmed(c, saved.Only(func(p e2e.Point) bool { return p.Name != "meter0" }), "after")
		})
	}
}

func TestLessThanADayIsRefused(t *testing.T) {
	c := up(t)
	saved := history(3)
	c.Save(saved)
	c.Stop(replicas[0])
	setRetention(t, c, "6m")
	outcome := e2e.Run(t, "start", "--dir", c.Dir, replicas[0])
	setRetention(t, c, "")
	outcome.Exited(1, `"retention" is 6m`, "at least 1d")
	c.Start(replicas[0])
	c.RequireEveryPairHolds(0, saved)

	fresh := e2e.New(t)
	if outcome := e2e.Run(t, "up", "--dir", fresh.Dir, "--shards", "1", "--retention", "23h"); outcome.Status == 0 {
		t.Error("sluice up took a retention of 23h")
	}
}

func TestClientsLearnWhatHasExpired(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "0", "--retention", "5d")
	cutoff := daysAgo(5)
	e2e.Eventually(t, func() error { // every shard must have its cutoff
		expired := e2e.Samples{}
		for i := range 50 {
			expired[e2e.Point{Name: fmt.Sprint("probe", i), Time: cutoff - 1}] = 0
		}
		reply := e2e.Send(t, c.URL+"/api/v1/write", expired)
		if reply.Header.Get("X-Prometheus-Remote-Write-Samples-Written") != "0" {
			return fmt.Errorf("expired samples got %d %s", reply.Status, reply.Text)
		}
		return nil
	})

	sent := history(9)
	kept := sent.Only(from(cutoff))
	reply := e2e.Send(t, c.URL+"/api/v1/write", sent)
	for header, want := range map[string]int64{
		"X-Prometheus-Remote-Write-Samples-Written": int64(len(kept)),
		"X-Sluice-Samples-Expired":                  int64(len(sent) - len(kept)),
		"X-Sluice-Earliest-Start":                   cutoff,
	} {
		if got := reply.Header.Get(header); got != fmt.Sprint(want) || reply.Status != http.StatusBadRequest {
			t.Errorf("the write got %d with %s: %q, want 400 with %d", reply.Status, header, got, want)
		}
	}
	c.RequireHolds(cutoff, kept)
	if got, err := remoteRead(t, c, ".+"); err != nil || got != len(kept) {
		t.Errorf("remote read gives %d samples, want %d", got, len(kept))
	}

	field := fmt.Sprintf(`"earliest_start":%d`, cutoff)
	refusal := e2e.Post(t, fmt.Sprintf("%s/api/v1/export?match[]=meter0&start=0&end=%d", c.URL, cutoff/1000), nil, nil)
	if refusal.Status != http.StatusBadRequest || !strings.Contains(refusal.Text, field) {
		t.Errorf("an export from 1970 got %d %s, want 400 with %s", refusal.Status, refusal.Text, field)
	}
	response, err := c.HTTP.Get(c.URL + "/api/v1/retention")
	must(t, err)
	defer response.Body.Close()
	var answer json.RawMessage
	must(t, json.NewDecoder(response.Body).Decode(&answer))
	if !strings.Contains(string(answer), field) {
		t.Errorf("/api/v1/retention says %s, want %s", answer, field)
	}
}

func TestAWriterLearnsNoSavedValue(t *testing.T) {
	c := up(t)
	place := e2e.Point{Name: "secret", Time: 1000}
	c.Save(e2e.Samples{place: 4711.25})
	reply := e2e.Send(t, c.URL+"/api/v1/write", e2e.Samples{place: 1})
	if reply.Status != http.StatusBadRequest || strings.Contains(fmt.Sprint(reply), "4711.25") {
		t.Errorf("a rival value got %d %s", reply.Status, reply.Text)
	}
}

func TestExpiredDaysLeaveTheDiskBesideASampleFarAhead(t *testing.T) {
	c := up(t, "--retention", "11d", "--storage-memory", "64MiB")
	before := diskBytes(t, c, replicas[0])
	random := rand.New(rand.NewPCG(1, 1))
	kept := e2e.Samples{}
	// Every request has samples of four days and one a century ahead, so that every file does.
	for request := range 150 {
		samples := e2e.Samples{}
		name := fmt.Sprint("meter", request)
		for n := 7; n <= 10; n++ {
			for i := range int64(10_000) {
				samples[e2e.Point{Name: name, Time: daysAgo(n) + i*8000}] = random.Float64()
			}
		}
		ahead := e2e.Samples{{Name: name, Time: time.Now().Add(100 * year).UnixMilli()}: 1}
		c.Save(samples.With(ahead))
		kept = kept.With(ahead)
	}
	const written = 150 * 4 * 10_000 * 7 // random values take over 7 bytes each

	setRetention(t, c, "6d")
	restart(c, replicas...)
	awaitCutoff(t, c, daysAgo(6))
	skipHold(t, c, daysAgo(6))
	for _, name := range replicas {
		e2e.Eventually(t, func() error {
			if left := diskBytes(t, c, name) - before; left > written/2 {
				return fmt.Errorf("%s still holds %d bytes, of about %d that have expired", name, left, written)
			}
			return nil
		})
	}
	c.RequireHolds(daysAgo(6), kept)
}
