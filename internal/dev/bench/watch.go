package bench

import (
	"encoding/json"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// The stages of an export. All but the roots are named as the commands that do them.
const (
	storageStage = "storage"
	workerStage  = "query"
	rootStage    = "root"
	sinkStage    = "sink"
)

// A Reading is all that one machine has used since some moment.
type Reading struct {
	At time.Time `json:"at"`
	// Busy and Idle are core-seconds, and Stages splits Sluice's share of Busy by subcommand.
	Busy   float64            `json:"busy"`
	Idle   float64            `json:"idle"`
	Stages map[string]float64 `json:"stages"`
	// Stolen is the part of Busy that a virtual machine's host has kept, and DiskWait the part of Idle with a read or write pending.
	Stolen   float64 `json:"stolen"`
	DiskWait float64 `json:"disk_wait"`
	// These are bytes. Uploaded is what a sink on this machine has read.
	Uploaded float64 `json:"uploaded"`
	Received float64 `json:"received"`
	Sent     float64 `json:"sent"`
	DiskRead float64 `json:"disk_read"`
	// StorageSent is the bytes of the storage nodes' write calls, which include their files. DiskReads counts requests.
	StorageSent float64 `json:"storage_sent"`
	DiskReads   float64 `json:"disk_reads"`
}

// since returns what was used between two readings.
func (r Reading) since(earlier Reading) Reading { return r.plus(earlier, -1) }

func (r Reading) plus(o Reading, times float64) Reading {
	stages := make(map[string]float64)
	maps.Copy(stages, r.Stages)
	for stage, seconds := range o.Stages {
		stages[stage] += times * seconds
	}
	return Reading{
		At: r.At, Busy: r.Busy + times*o.Busy, Idle: r.Idle + times*o.Idle, Stages: stages,
		Stolen: r.Stolen + times*o.Stolen, DiskWait: r.DiskWait + times*o.DiskWait, Uploaded: r.Uploaded + times*o.Uploaded,
		Received: r.Received + times*o.Received, Sent: r.Sent + times*o.Sent, DiskRead: r.DiskRead + times*o.DiskRead,
		StorageSent: r.StorageSent + times*o.StorageSent, DiskReads: r.DiskReads + times*o.DiskReads,
	}
}

// A Watch answers each request with its machine's Reading. It needs Linux.
type Watch struct {
	// Interface is the network interface that leads to the other machines.
	Interface string
	// Dir, if set, leaves out the nodes of other clusters than the one in this folder.
	Dir string

	mu        sync.Mutex
	processes map[process]*watched
}

// A process is named by its id and its start, since ids are used again.
type process struct {
	id      int
	started uint64
}

// A watched is kept after its process has ended, so that no total falls.
type watched struct {
	stage                     string
	cpu, diskRead, sent, read float64
}

func (w *Watch) ServeHTTP(out http.ResponseWriter, _ *http.Request) {
	reading, err := w.read()
	if err != nil {
		http.Error(out, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(out).Encode(reading) // the client notices
}

func (w *Watch) read() (Reading, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Reading{}, err
	}
	devices, err := fs.NetDev()
	if err != nil {
		return Reading{}, err
	}
	r := machineSeconds()
	r.At, r.Stages = time.Now(), make(map[string]float64)
	r.Received, r.Sent = float64(devices[w.Interface].RxBytes), float64(devices[w.Interface].TxBytes)

	r.DiskReads = diskReads()

	procs, err := fs.AllProcs()
	own := w.ownNodes()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, proc := range procs {
		w.update(proc, own)
	}
	for _, p := range w.processes {
		r.Stages[p.stage] += p.cpu
		switch p.stage {
		case storageStage:
			r.DiskRead, r.StorageSent = r.DiskRead+p.diskRead, r.StorageSent+p.sent
		case sinkStage:
			r.Uploaded += p.read
		}
	}
	return r, err
}

// ownNodes returns the ids of the processes in w.Dir's cluster, which has none before its start.
func (w *Watch) ownNodes() map[int]bool {
	ids := make(map[int]bool)
	if state, err := cluster.ReadState(w.Dir); err == nil {
		for _, n := range state.Nodes {
			ids[n.PID] = true
		}
	}
	return ids
}

func stageOf(args []string) string {
	if i := slices.Index(args[:len(args)-1], "--name"); i > 0 && strings.HasPrefix(args[i+1], rootStage) {
		return rootStage
	}
	return args[1]
}

// diskReads returns how many the machine's disks have done, or zero where there is no /proc.
func diskReads() (reads float64) {
	fs, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	disks, _ := fs.SysBlockDevices() // without the partitions
	all, _ := fs.ProcDiskstats()
	for _, stats := range all {
		if slices.Contains(disks, stats.DeviceName) {
			reads += float64(stats.ReadIOs)
		}
	}
	return reads
}

func (w *Watch) update(proc procfs.Proc, own map[int]bool) {
	stat, err := proc.Stat()
	if err != nil || !strings.HasPrefix(stat.Comm, "sluice") {
		return
	}
	id := process{proc.PID, stat.Starttime}
	if w.processes[id] == nil {
		args, _ := proc.CmdLine()
		if len(args) < 2 || !strings.HasPrefix(filepath.Base(args[0]), "sluice") || w.Dir != "" && !own[proc.PID] && args[1] != sinkStage {
			return
		}
		if w.processes == nil {
			w.processes = make(map[process]*watched)
		}
		w.processes[id] = &watched{stage: stageOf(args)}
	}
	p := w.processes[id]
	p.cpu = stat.CPUTime()
	if io, err := proc.IO(); err == nil {
		p.diskRead, p.sent, p.read = float64(io.ReadBytes), float64(io.WChar), float64(io.RChar)
	}
}

// machineSeconds returns the time of all cores since the machine's start, or zeros where there is no /proc.
func machineSeconds() Reading {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Reading{}
	}
	stat, _ := fs.Stat()
	c := stat.CPUTotal
	return Reading{Busy: c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal, Idle: c.Idle + c.Iowait, Stolen: c.Steal, DiskWait: c.Iowait}
}

func busySeconds() float64 { return machineSeconds().Busy }

// inSluice returns the core-seconds of all stages.
func (r Reading) inSluice() (seconds float64) {
	for _, stage := range r.Stages {
		seconds += stage
	}
	return seconds
}
