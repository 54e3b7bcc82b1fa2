package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	testDir = "node/data"
	day     = chunk.Window
	minute  = 60_000
	// epoch is a midnight a year before the clock of a synctest bubble.
	epoch = 10592 * day
)

var (
	testID     = version.Identity{Cluster: "test", Shards: 1}
	testHasher = series.NewHasher(testID.Cluster)
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newStore formats opts.FS, or else a disk in memory, and opens it until the end of the test.
func newStore(t testing.TB, opts Options) *Store {
	t.Helper()
	if opts.FS == nil {
		opts.FS = vfs.NewCrashableMem()
	}
	check(t, Format(opts.FS, testDir, testID))
	return openStore(t, opts)
}

func openStore(t testing.TB, opts Options) *Store {
	t.Helper()
	s, err := Open(testDir, testID, opts)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func numbered(i int) series.Key {
	return must(series.KeyFromMap(map[string]string{
		"__name__": fmt.Sprint("metric", i%3), "id": fmt.Sprintf("meter-%07d", i), "zone": fmt.Sprint(i % 5),
	}))
}

func evenly(start, step int64, count int, value float64) (s chunk.Samples) {
	for i := range int64(count) {
		s.Append(start+i*step, value+float64(i%7)/4)
	}
	return s
}

// A write is one item of a batch.
type write struct {
	key     series.Key
	samples chunk.Samples
}

// itemsOf cuts samples at the chunk borders.
func itemsOf(key series.Key, samples chunk.Samples) (items []write) {
	for samples.Len() > 0 {
		var first chunk.Samples
		first, samples = samples.Cut()
		items = append(items, write{key, first})
	}
	return items
}

// withKeys sends keys only when it is asked for them, as a coordinator does.
func withKeys[T any](items []write, prepare func(data []byte) (_ T, unknown []int, _ error)) (T, error) {
	var encoder batch.Encoder
	keyed := make([]bool, len(items))
	for {
		var data []byte
		for i, item := range items {
			var key series.Key
			if keyed[i] {
				key = item.key
			}
			data = encoder.Append(data, testHasher.ID(item.key), key, item.samples)
		}
		prepared, unknown, err := prepare(data)
		if len(unknown) == 0 {
			return prepared, err
		}
		for _, i := range unknown {
			keyed[i] = true
		}
	}
}

// prepare returns a command that has no verdict.
func prepare(s *Store, items []write, replace bool) ([]byte, error) {
	return withKeys(items, func(data []byte) ([]byte, []int, error) { return s.Prepare(data, replace) })
}

func judge(s *Store, pending *verdict.Pending, items []write, replace bool, reading *Reading) (*verdict.Verdict, error) {
	return withKeys(items, func(data []byte) (*verdict.Verdict, []int, error) {
		return s.Judge(pending, data, replace, nil, reading)
	})
}

func toTheEnd() *Reading { return &Reading{GoesOn: func() bool { return true }} }

func apply(s *Store, cmd []byte) (Result, error) {
	return s.Apply(context.Background(), s.Applied()+1, cmd)
}

// put writes as a leader does.
func put(s *Store, items ...write) (Result, error) {
	pending, reading := new(verdict.Pending), toTheEnd()
	v, err := judge(s, pending, items, false, reading)
	if err = cmp.Or(err, reading.Failure); err == nil {
		err = pending.Admit(s.Applied()+1, v)
	}
	if err != nil {
		return Result{}, err
	}
	result, err := apply(s, v.Command(true))
	result.Refusals = v.Refusals
	return result, err
}

// save writes samples that must not be refused.
func save(t testing.TB, s *Store, key series.Key, samples chunk.Samples) {
	t.Helper()
	result, err := put(s, itemsOf(key, samples)...)
	check(t, err)
	if result.Stale || len(result.Refusals) > 0 {
		t.Fatalf("the write ended with %+v", result)
	}
}

func deletion(s *Store, text string, start, end int64) []byte {
	return must(s.PrepareDeletion(must(selector.Unlimited().Parse(text)), start, end))
}

func runSweep(s *Store) error {
	return s.Sweeper.Run(context.Background(), func(_ context.Context, cmd []byte) error {
		_, err := apply(s, cmd)
		return err
	})
}

func filterFor(text string) selector.Filter {
	return must(selector.Compile(must(selector.Unlimited().Parse(text))))
}

// drain returns a source's records, apart from Progress, and closes it.
func drain(source stream.Source, err error) (records []stream.Record, _ error) {
	if err != nil {
		return nil, err
	}
	defer source.Close()
	for source = (&filling{Source: source}); ; {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if err != nil {
			return nil, err
		}
		if record.Kind() != stream.Progress {
			records = append(records, slices.Clone(record))
		}
	}
}

// everything selects every series.
var everything = selector.Filter{nil}

// A filling reads a source as a pump does: it lets the source fill a frame after each piece or digest. The frames have many sizes.
type filling struct {
	stream.Source
	frames int
	unread []byte
}

func (f *filling) Next() (record stream.Record, err error) {
	if len(f.unread) > 0 {
		record, f.unread, err = stream.Cut(f.unread)
		return record, err
	}
	if record, err = f.Source.Next(); err != nil || record.Kind() != stream.Piece && record.Kind() != stream.Digest {
		return record, err
	}
	f.frames++
	record = slices.Clone(record)
	f.unread = stream.Fill(f.Source, make([]byte, 0, 64<<10>>(f.frames*3%11))).Bytes
	return record, nil
}

// A model is what a store should hold: for each key, the bits of the value at each time.
type model map[string]map[int64]uint64

func (m model) set(key series.Key, t int64, v float64) {
	if m[string(key)] == nil {
		m[string(key)] = make(map[int64]uint64)
	}
	m[string(key)][t] = math.Float64bits(v)
}

func (m model) add(key series.Key, samples chunk.Samples) {
	for i, t := range samples.Times {
		m.set(key, t, samples.Values[i])
	}
}

func (m model) remove(filter selector.Filter, start, end int64) {
	for key, samples := range m {
		if filter.Matches(series.Key(key)) {
			maps.DeleteFunc(samples, func(t int64, _ uint64) bool { return start <= t && t <= end })
		}
	}
}

func (m model) between(key string, start, end int64) (s chunk.Samples) {
	samples := m[key]
	for t := range samples {
		if start <= t && t <= end {
			s.Times = append(s.Times, t)
		}
	}
	slices.Sort(s.Times)
	for _, t := range s.Times {
		s.Values = append(s.Values, math.Float64frombits(samples[t]))
	}
	return s
}

// records returns what a scan should, but with Digest records in the place of pieces.
func (m model) records(req stream.Request, filter selector.Filter) (records []stream.Record) {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		key := series.Key(name)
		if !filter.Matches(key) || req.Content <= stream.Keys && !req.Keeps(key) {
			continue
		}
		all := m.between(name, req.Start, req.End)
		if all.Len() == 0 {
			continue
		}
		switch req.Content {
		case stream.Keys:
			records = append(records, stream.AppendName(nil, key))
		case stream.LabelNames, stream.LabelValues:
			for label, value := range key.All() {
				if req.Content == stream.LabelNames {
					fields = append(fields, string(series.AppendField(nil, label)))
				} else if string(label) == req.Label {
					fields = append(fields, string(series.AppendField(nil, value)))
				}
			}
		default:
			if name == string(req.After.Key) {
				all = all.Between(min(req.After.Time, series.MaxTime)+1, req.End)
			}
			for _, item := range itemsOf(key, all) {
				records = append(records, stream.AppendDigest(nil, key, item.samples.Summarize()))
			}
		}
	}
	slices.Sort(fields)
	for _, field := range slices.Compact(fields) {
		records = append(records, stream.AppendName(nil, series.Key(field)))
	}
	return slices.DeleteFunc(records, func(r stream.Record) bool {
		return req.After.Covers(r.Position()) || len(req.Through) > 0 && string(r.Key()) > string(req.Through)
	})
}

// compare checks a scan's records against those of the model.
func compare(got, want []stream.Record) error {
	var decoder chunk.Decoder
	for i, record := range got {
		if i == len(want) {
			return fmt.Errorf("record %d is one too many: %v %+v", i, record.Key(), record.Summary())
		}
		if !record.Agrees(want[i]) {
			return fmt.Errorf("record %d is %v %+v, not %v %+v",
				i, record.Key(), record.Summary(), want[i].Key(), want[i].Summary())
		}
		if record.Kind() == stream.Piece {
			if err := record.Verify(&decoder); err != nil {
				return err
			}
		}
	}
	if len(got) < len(want) {
		return fmt.Errorf("record %d is missing: %v %+v", len(got), want[len(got)].Key(), want[len(got)].Summary())
	}
	return nil
}

// holds checks all that s shows.
func holds(t testing.TB, s *Store, m model) {
	t.Helper()
	req := stream.Request{Start: s.Cutoff(), End: series.MaxTime}
	got, err := drain(s.Scan(stream.Scan{Request: req}, everything))
	check(t, err)
	check(t, compare(got, m.records(req, everything)))
}

// mend mends all the damage that s knows of.
func mend(s *Store, peers ...repair.Peer) error {
	return s.Repair.Mend(context.Background(), repair.MendOptions{Peers: peers, PageBytes: 2 << 10})
}

// scrubAll makes a whole pass.
func scrubAll(t testing.TB, s *Store) {
	t.Helper()
	for finished := false; !finished; {
		finished = must(s.Repair.Scrub(context.Background(), 10<<10))
	}
}

// flipBit damages a file at the given share of its length.
func flipBit(t testing.TB, fs vfs.FS, path string, share float64) {
	t.Helper()
	f := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer f.Close()
	at, b := int64(share*float64(must(f.Stat()).Size())), []byte{0}
	must(f.ReadAt(b, at))
	b[0] ^= 0x10
	must(f.WriteAt(b, at))
	check(t, f.Sync())
}

// saveMinute writes one sample each of the series from first up to end, as live senders do.
func saveMinute(t testing.TB, s *Store, m model, first, end int, at int64) {
	t.Helper()
	var items []write
	for i := first; i < end; i++ {
		items = append(items, write{numbered(i), evenly(at, 1, 1, float64(i))})
		m.add(numbered(i), items[len(items)-1].samples)
	}
	for part := range slices.Chunk(items, 2000) {
		if result := must(put(s, part...)); len(result.Refusals) > 0 {
			t.Fatalf("the write ended with %+v", result)
		}
	}
}

// flush also waits for the merges that follow.
func flush(t testing.TB, s *Store) {
	t.Helper()
	check(t, s.Flush(context.Background()))
	s.jobs.Settle()
}

// A meteredDisk counts the pages that are read from the files with a suffix.
type meteredDisk struct {
	vfs.FS
	suffix string
	pages  atomic.Int64
}

func (d *meteredDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, d.suffix) {
		return f, err
	}
	return meteredFile{f, d}, nil
}

type meteredFile struct {
	vfs.File
	owner *meteredDisk
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.owner.pages.Add(int64(max(1, len(p)/(4<<10))))
	return f.File.ReadAt(p, offset)
}

// never is an Options.Version3 that keeps segments of many days whole, as the last release did.
func never() bool { return false }
