package bucket_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var (
	histories    = flag.Int("histories", 2, "how many histories TestARestoreEqualsTheModel goes through")
	historySteps = flag.Int("history-steps", 40, "how many steps each has")
)

// A history does random things to a cluster and to a map of its samples.
type history struct {
	*rig
	random *rand.Rand
	today  int64
	// days is how many retention has left.
	days, shards int
	model        e2e.Samples
	// kept has the backups that must still restore.
	kept []keptBackup
}

type keptBackup struct {
	asOf  string
	model e2e.Samples
}

// Every second cluster keeps its old days only in the backups.
func TestARestoreEqualsTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			healing := []string{"--spares", "8", "--heal-after", "3s"}
			h := &history{rig: newRig(t, healing...), random: rand.New(rand.NewPCG(seed, 0)), today: today(), days: 12, shards: 2}
			if seed%2 == 1 {
				h.Down()
				h.archiving(e2e.New(t), append(healing, "--shards", "2", "--leaves", "2")...)
			}
			h.model = meterDays(h.today-11*oneDay, 12, 30, 24)
			h.save(h.model)
			h.backUpWhole()
			if seed%2 == 1 {
				h.review(float64((today()-h.today)/oneDay + 9))
			}
			usual := []func(){h.write, h.write, h.write, h.replace, h.delete, h.backUpWhole, h.backUpWhole, h.backUpAndKill, h.backUpAndPrune}
			steps := []func(){h.heal, h.expire, h.growDuringABackup, h.growDuringABackup, h.loseAWorker, h.check}
			for len(steps) < *historySteps {
				steps = append(steps, usual[h.random.IntN(len(usual))])
			}
			for _, i := range h.random.Perm(len(steps)) {
				steps[i]()
			}
			h.check()
			h.backUpAndPrune()
			h.check()
		})
	}
}

func (h *history) meter() string { return fmt.Sprint("m", h.random.IntN(35)) }

func (h *history) time() int64 { return h.today - h.random.Int64N(int64(h.days-1)*oneDay) }

func (h *history) write() {
	more := e2e.Samples{}
	for range 1 << h.random.IntN(8) {
		p := e2e.Point{Name: h.meter(), Time: h.time()}
		if h.random.IntN(50) == 0 { // a clock that is wrong
			p.Time += h.random.Int64N(100_000 * oneDay)
		}
		more[p] = h.model[p]
	}
	h.Save(more)
	h.model = h.model.With(more)
}

func (h *history) replace() {
	const hour = oneDay / 24
	corrected := e2e.Samples{{Name: h.meter(), Time: h.time() / hour * hour}: float64(-h.random.IntN(1000) - 1)}
	h.save(corrected, "--replace")
	h.model = h.model.With(corrected)
}

func (h *history) delete() {
	name, start := h.meter(), h.time()
	end := start + h.random.Int64N(4*oneDay)
	if h.random.IntN(5) == 0 {
		name = "*"
	}
	h.run("delete", "--match", name, "--start", moment(start), "--end", moment(end), "--yes").Succeeded()
	h.model = h.model.Only(func(p e2e.Point) bool { return name != "*" && p.Name != name || p.Time < start || p.Time > end })
}

func (h *history) note() { h.kept = append(h.kept, keptBackup{now(), maps.Clone(h.model)}) }

// fileSize cuts a shard's day into up to about six files.
func (h *history) fileSize() string { return fmt.Sprint(256 << h.random.IntN(4)) }

func (h *history) backUpWhole() {
	h.backUp("--keep", "1h", "--file-size", h.fileSize()).Succeeded()
	h.note()
}

func (h *history) backUpAndPrune() {
	h.backUp("--keep", "0s", "--file-size", h.fileSize()).Succeeded()
	h.kept = nil
	h.note()
}

// backUpAndKill ends a run at any request to the store, which still arrives. The run may have published, and removed objects.
func (h *history) backUpAndKill() {
	trap := h.trap(h.random.IntN(60), func(*http.Request) bool { return true })
	killed := h.start("backup", "--to", h.url("backup"), "--keep", "0s")
	if trap.catches(killed) {
		_ = killed.Process.Kill() // it may have ended
	}
	killed.finish()
	trap.release()
	h.stopIntercepting()
	select {
	case <-trap.sprung:
		<-trap.released
	default:
	}
	lines := strings.Split(strings.TrimSpace(h.backUp("--list").Succeeded().Stdout), "\n")
	finished, err := time.Parse(time.RFC3339Nano, strings.Fields(lines[len(lines)-1])[2])
	must(h.t, err)
	last := h.kept[len(h.kept)-1]
	if before, _ := time.Parse(time.RFC3339Nano, last.asOf); finished.After(before) {
		h.kept = nil
		h.note()
	}
}

// duringABackup does something while a backup's first file is on its way.
func (h *history) duringABackup(event func()) {
	h.write()
	h.delete()
	h.write()
	trap := h.trap(0, isPart)
	running := h.start("backup", "--to", h.url("backup"), "--parallel", "1", "--retry-for", "5m")
	trap.catches(running)
	event()
	trap.release()
	if status, said := running.finish(); status != 0 {
		h.t.Fatal(said)
	}
	h.note()
}

func (h *history) growDuringABackup() {
	h.shards++
	h.duringABackup(func() { h.run("grow", "--shards", fmt.Sprint(h.shards)).Succeeded() })
}

func (h *history) loseAWorker() { h.duringABackup(func() { h.Restart("worker-0") }) }

// heal goes on working while a spare takes a replica's place.
func (h *history) heal() {
	const lost = "storage-1-b"
	h.Kill(lost)
	h.delete()
	h.write()
	h.backUpWhole()
	e2e.Eventually(h.t, func() error {
		var layout struct{ Shards []struct{ Voters []string } }
		response, err := h.HTTP.Get(h.URL + "/api/v1/map")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(&layout); err != nil || len(layout.Shards) < 2 ||
			len(layout.Shards[1].Voters) < 3 || slices.Contains(layout.Shards[1].Voters, lost) {
			return fmt.Errorf("the map is %v: %w", layout, err)
		}
		return nil
	})
	h.Start(lost)
}

func (h *history) expire() {
	h.days = 8
	h.Down()
	e2e.Shell(h.t, h.Dir, `sed -i '1a "retention": "8d",' topology.json`).Succeeded()
	h.Up()
	cutoff := today() - 8*oneDay
	for shard := range h.shards {
		e2e.Eventually(h.t, func() error {
			out := h.Sluice("export", "--match", "*", "--shards", fmt.Sprint(shard), "--shard-count", fmt.Sprint(h.shards),
				"--start", fmt.Sprint(cutoff/1000-1), "--end", "now", "--format", "none")
			if !strings.Contains(out.Stderr, "earliest_start") {
				return fmt.Errorf("shard %d has no cutoff: %s", shard, out.Stderr)
			}
			return nil
		})
	}
	h.model = h.model.Only(func(p e2e.Point) bool { return p.Time >= cutoff })
}

// check also reads the cluster itself, whose archived days --keep must have left alone.
func (h *history) check() {
	h.RequireHolds(0, h.model)
	h.run("verify", h.url("backup")).Succeeded()
	b := h.kept[h.random.IntN(len(h.kept))]
	h.requireRestores(b.model, 1+h.random.IntN(3), "--as-of", b.asOf)
}
