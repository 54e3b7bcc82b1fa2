package node

import (
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// disk describes what the replica holds, and the room that it has left.
func (s *storageNode) disk(dataDir string) *status.Disk {
	replica := s.replica.Status()
	disk := &status.Disk{Series: replica.Series, UsedBytes: replica.DiskBytes, Version: replica.Version, IsSplitting: replica.Splitting}
	disk.ExcerptBytes, disk.ExcerptsDue = s.replica.Excerpts()
	if replica.UnsuppliedSeries != "" {
		disk.AffectedSeries = append(disk.AffectedSeries, "no peer can supply "+replica.UnsuppliedSeries)
	}
	for _, difference := range replica.Differences {
		disk.AffectedSeries = append(disk.AffectedSeries, "it differs "+difference)
	}
	if replica.Checked != nil {
		disk.Checked = new(replica.Checked.UTC())
	}
	if replica.Series > 0 {
		disk.OldestSample = new(time.UnixMilli(replica.OldestSample).UTC())
	}
	if replica.Cutoff != 0 {
		disk.RetentionCutoff = new(time.UnixMilli(replica.Cutoff).UTC())
	}
	if usage, err := vfs.Default.GetDiskUsage(dataDir); err == nil { // a disk that is gone has no room
		disk.FreeBytes, disk.SizeBytes = int64(usage.AvailBytes), int64(usage.TotalBytes)
	}
	return disk
}

// setAside returns the folders in which a replica keeps anything that it no longer uses.
func setAside(dataDir string) (folders []string) {
	for _, name := range []string{datadir.DamagedDir, datadir.OverriddenDir, datadir.UndeletableDir} {
		folder := filepath.Join(dataDir, name)
		if entries, _ := os.ReadDir(folder); len(entries) > 0 { // usually there is no such folder
			folders = append(folders, folder)
		}
	}
	return folders
}

// log describes the shard's history, for backups.
func (s *storageNode) log(shards int) result.Log {
	// A root holds the leaps of all shards at once, and so does a manifest.
	const leapsOfCluster = 1 << 16
	leaps, commit, ok := s.replica.Committed()
	if !ok {
		return result.Log{}
	}
	leaps = leaps.AtMost(max(leapsOfCluster/shards, len(raft.FewLeaps{})))
	log := result.Log{Era: logid.Era(commit.Term), WholeFrom: leaps.Forgot() + 1}
	log.SetEdits(s.replica.LastEdit(), s.replica.DeletedThrough())
	for _, e := range leaps.Outline(commit) {
		log.Entries = append(log.Entries, result.Entry(e))
	}
	return log
}

func (s *storageNode) registerDiskMetrics(n *node) {
	gauge := func(name, help string, value func(*status.Disk) int64) {
		n.gauge(name, help, func() int64 { return value(s.disk(n.Self.DataDir)) })
	}
	gauge("stored_series", "Written series that this replica holds.",
		func(d *status.Disk) int64 { return d.Series })
	gauge("oldest_sample_timestamp_seconds", "No sample on this replica is older. 0 if it has none.",
		func(d *status.Disk) int64 { return unixOrZero(d.OldestSample) })
	gauge("retention_cutoff_timestamp_seconds", "Retention has deleted the samples before this time. 0 if it has not.",
		func(d *status.Disk) int64 { return unixOrZero(d.RetentionCutoff) })
	n.gauge("retention_seconds", "The retention that this replica runs with, which may be longer than its topology file's. 0 means for ever.",
		func() int64 { return int64(n.topology.Snapshot().Retention.Seconds()) })
	gauge("excerpt_bytes", "Size of the excerpts that this replica keeps for daily jobs.",
		func(d *status.Disk) int64 { return d.ExcerptBytes })
	gauge("excerpts_due", "Excerpts that this replica has yet to write, or has no room for.",
		func(d *status.Disk) int64 { return int64(d.ExcerptsDue) })
	gauge("disk_free_bytes", "Room left on the file system that holds the data.",
		func(d *status.Disk) int64 { return d.FreeBytes })
	gauge("disk_size_bytes", "Size of the file system that holds the data.",
		func(d *status.Disk) int64 { return d.SizeBytes })
}

func unixOrZero(t *time.Time) int64 {
	if t == nil {
		return 0
	}
	return t.Unix()
}
