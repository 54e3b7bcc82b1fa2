package replica

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/archive"
)

// A bucket in memory has backups, which the replicas' own archivers follow.
type bucket struct {
	objects, removed sync.Map
	head             catalog.Head
	// isHung has each request fail after eight seconds.
	isHung atomic.Bool
	// barred, if set, is the name of a node whose requests are refused.
	barred atomic.Value
	// onRead, if set, is called before each.
	onRead atomic.Pointer[func(key string)]
	// onReadAt is the same for those of a range.
	onReadAt atomic.Pointer[func(key string, bytes int)]
}

// A nodesBucket is the bucket as one node sees it.
type nodesBucket struct {
	*bucket
	node string
}

func (b nodesBucket) Get(ctx context.Context, key string) (content []byte, tag string, _ error) {
	if b.barred.Load() == b.node {
		return nil, "", fault.New(fault.Unauthorized, "access is denied")
	}
	if onRead := b.onRead.Load(); onRead != nil {
		(*onRead)(key)
	}
	if b.isHung.Load() {
		timing.Sleep(ctx, 8*time.Second)
		return nil, "", fault.New(fault.Unavailable, "the bucket is silent")
	}
	if object, found := b.objects.Load(key); found {
		return object.([]byte), "tag", nil
	}
	return nil, "", nil
}

func (b nodesBucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	if onReadAt := b.onReadAt.Load(); onReadAt != nil {
		(*onReadAt)(key, len(p))
	}
	content, tag, err := b.Get(ctx, key)
	if tag == "" {
		return cmp.Or(err, fs.ErrNotExist)
	}
	copy(p, content[offset:])
	return nil
}

// openArchiving is Open, with an archiver that ends with the replica.
func (s *shard) openArchiving(cfg Config) (*Replica, error) {
	if s.bucket == nil {
		return Open(cfg)
	}
	access := archive.In(catalog.Reader{Objects: nodesBucket{s.bucket, cfg.Self.Name}}, cfg.Ledger, 8)
	cfg.Archive = access.Chunks
	r, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	access.ServeOverridden(cfg.Network, r.dir.OverriddenSources, r.dir.Probe)
	settings := *s.topology
	settings.Archive = topology.Archive{URL: "s3://bucket", KeepLocal: "2d"}
	a := archive.New(archive.Config{Bucket: access, Topology: &settings, Replica: r, Network: cfg.Network, Ledger: cfg.Ledger, Log: cfg.Log})
	ctx, cancel := context.WithCancel(context.Background())
	s.dying.Go(func() { a.Run(ctx) })
	s.dying.Go(func() { archive.NewAuditor(a.Config).Run(ctx) })
	stop := r.stop
	r.stop = func() { cancel(); stop() }
	return r, nil
}

// publish adds a backup of some values, which has been read back and is kept for the cluster, unless amend changes that.
func (s *shard) publish(values map[point]float64, amend ...func(*catalog.Head, *catalog.File)) catalog.Manifest {
	head := &s.bucket.head
	head.Run++
	head.Hold(s.topology.Cluster, head.Run)
	days := make(map[int64][]point)
	for p := range values {
		days[chunk.WindowStart(p.time)] = append(days[chunk.WindowStart(p.time)], p)
	}
	manifest := catalog.Manifest{}
	for _, start := range slices.Sorted(maps.Keys(days)) {
		part := s.writeDay(start, days[start], values)
		for _, change := range amend {
			change(head, &part.Files[0])
		}
		list := catalog.List{Start: start, Parts: []catalog.Part{part}}
		manifest.Days = append(manifest.Days, list.Day(put(s, catalog.NewListName(start, head.Run), list)))
	}
	head.Backups = append(head.Backups, catalog.Backup{Run: head.Run, Manifest: put(s, catalog.NewManifestName(head.Run), manifest)})
	put(s, catalog.HeadName, *head)
	return manifest
}

func put[T catalog.Head | catalog.Manifest | catalog.List](s *shard, name string, object T) string {
	encoded, err := catalog.Encode(object)
	s.must(err)
	s.bucket.objects.Store(name, encoded)
	return name
}

func (s *shard) writeDay(start int64, points []point, values map[point]float64) catalog.Part {
	slices.SortFunc(points, func(a, b point) int { return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.time, b.time)) })
	var (
		content bytes.Buffer
		samples chunk.Samples
		encoder chunk.Encoder
	)
	w, part := dayfile.NewWriter(&content, start), catalog.Part{Residue: series.Residue{Modulus: 1}}
	for i, p := range points {
		if samples.Append(p.time, values[p]); i == len(points)-1 || points[i+1].series != p.series {
			s.must(w.Add(p.with(0).Key, samples.Summarize(), encoder.Append(nil, samples)))
			part.Add(p.with(0).Key, samples.Summarize())
			samples.Reset()
		}
	}
	info, err := w.Finish()
	s.must(err)
	part.Files = []catalog.File{{Name: catalog.NewFileName(start, s.bucket.head.Run), Info: info, ReadBack: true}}
	s.bucket.objects.Store(part.Files[0].Name, content.Bytes())
	return part
}

// attachDay attaches a day of the first backup.
func (s *shard) attachDay(day catalog.Day) (catalog.Attached, error) {
	return archive.Attach(s.t.Context(), s.topology, s.process(s.topology.Tier(1)[0]), s.writers[0].Floors(), nthAttempt(0), catalog.Attachment{Run: 1, Day: day})
}

// archivedDays counts those of all replicas that run.
func (s *shard) archivedDays() (days int) {
	for _, i := range s.all() {
		if r := s.live(i); r != nil {
			days += len(r.Archived().Sources)
		}
	}
	return days
}
