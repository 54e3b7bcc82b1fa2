package lake

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

var schedules = flag.Int("schedules", long.Count(50, 5), "how many schedules TestSchedules runs")

// A store is files in memory, by their paths.
type store struct {
	mu    sync.Mutex
	files map[string][]byte
}

// A memoryFolder is a job's way to a part of a store. Each request first calls step, which may hold it up or fail it.
type memoryFolder struct {
	*store
	root string
	step func() error
}

func (f memoryFolder) String() string { return f.root }

func (f memoryFolder) do(request func() error) error {
	if err := f.step(); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return request()
}

func (f memoryFolder) Get(_ context.Context, name string) (content []byte, tag string, err error) {
	err = f.do(func() error {
		content = f.files[f.root+"/"+name]
		return nil
	})
	return content, string(content), err
}

func (f memoryFolder) Put(_ context.Context, name, tag string, content []byte) error {
	return f.do(func() error {
		if string(f.files[f.root+"/"+name]) != tag {
			return objects.ErrChanged
		}
		f.files[f.root+"/"+name] = content
		return nil
	})
}

func (f memoryFolder) Create(_ context.Context, name string, fill func(io.Writer) error) error {
	var content bytes.Buffer
	if err := fill(&content); err != nil {
		return err
	}
	return f.do(func() error {
		f.files[f.root+"/"+name] = content.Bytes()
		return nil
	})
}

func (f memoryFolder) Replace(context.Context, string, func(io.Writer) error) error {
	return errors.ErrUnsupported
}

func (f memoryFolder) Open(ctx context.Context, name string) (objects.Reader, error) {
	content, _, err := f.Get(ctx, name)
	return struct {
		io.ReaderAt
		io.Closer
	}{bytes.NewReader(content), io.NopCloser(nil)}, err
}

// Extend takes whatever has the file's name by then, unchecked, as a store does.
func (f memoryFolder) Extend(_ context.Context, name string, from folder, file string, _ int64, tail []byte) (bool, error) {
	return true, f.do(func() error {
		f.files[f.root+"/"+name] = slices.Concat(f.files[from.String()+"/"+file], tail)
		return nil
	})
}

// numberedFile returns a Parquet file whose number numberOf reads.
func numberedFile(number int) []byte {
	var file bytes.Buffer
	_ = parquet.NewSeriesWriter(&file, nil).FinishSeries(fmt.Sprintf("<%d>", number)) // a buffer takes all
	return file.Bytes()
}

func numberOf(file []byte) (number int) {
	_, _ = fmt.Sscanf(string(regexp.MustCompile(`<\d+>`).Find(file)), "<%d>", &number) // the caller compares it
	return number
}

func (f memoryFolder) Size(ctx context.Context, name string) (int64, error) {
	content, _, err := f.Get(ctx, name)
	if err == nil && content == nil {
		err = fs.ErrNotExist
	}
	return int64(len(content)), err
}

func (f memoryFolder) List(_ context.Context, dir string) (names []string, err error) {
	err = f.do(func() error {
		for name := range f.files {
			if rest, ok := strings.CutPrefix(name, path.Join(f.root, dir)+"/"); ok {
				names = append(names, strings.Split(rest, "/")[0])
			}
		}
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

func (f memoryFolder) Sizes(_ context.Context, dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, f.do(func() error {
		for name, content := range f.files {
			if rest, ok := strings.CutPrefix(name, path.Join(f.root, dir)+"/"); ok {
				sizes[rest] = int64(len(content))
			}
		}
		return nil
	})
}

func (f memoryFolder) Remove(_ context.Context, name string) error {
	return f.do(func() error {
		delete(f.files, f.root+"/"+name)
		return nil
	})
}

// A world has some nights' exports and their table. An export has three files, each with the number of the refresh that wrote it.
type world struct {
	store
	t *testing.T
	// exports lists all that each night has been, and shown is the newest of those that the table has had.
	exports map[string][][]int
	shown   map[string]int
	edit    func(*files.Manifest)
}

func newWorld(t *testing.T) *world {
	return &world{store: store{files: map[string][]byte{}}, t: t, exports: map[string][][]int{}, shown: map[string]int{}, edit: func(*files.Manifest) {}}
}

// refresh writes the night's files from the given one on.
func (w *world) refresh(date string, from int) {
	number, content := len(w.exports[date]), make([]int, 3)
	if number > 0 {
		copy(content, w.exports[date][number-1])
	}
	m := files.Manifest{BeganMillis: 1, Layout: columns.Layout{Micros: true}}
	m.Trailer.Samples, m.Trailer.Checksum = 3, uint64(number)
	for i := range content {
		if i >= from {
			content[i] = number
		}
		name, text := fmt.Sprint("part-", i), numberedFile(content[i])
		w.files["/"+date+"/"+name] = text
		m.Files = append(m.Files, columns.File{Name: name, Rows: 1, Bytes: int64(len(text)), CRC32C: crc32.ChecksumIEEE(text)})
	}
	w.edit(&m)
	w.files["/"+date+"/"+files.FolderManifest], _ = m.Text()
	w.exports[date] = append(w.exports[date], content)
}

func (w *world) run(night Night, keep *time.Duration, step func() error) error {
	t := &table{rows: sampleRows{}, catalog: newCatalog(memoryFolder{&w.store, "/table", step}, keep)}
	night.Asked, night.Notify = cmp.Or(night.Asked, &files.Manifest{}), func(string) {}
	if night.IfChanged = true; night.IsFresh == nil {
		night.IsFresh = func(context.Context, *files.Manifest) (bool, error) { return false, nil }
	}
	return t.update(w.t.Context(), night, memoryFolder{&w.store, "/" + night.Date, step})
}

func (w *world) mustRun(date string, keep *time.Duration) {
	w.t.Helper()
	if err := w.run(Night{Date: date}, keep, func() error { return nil }); err != nil {
		w.t.Fatal(err)
	}
}

// check reads every snapshot as a reader would, and returns the files that it has met.
func (w *world) check() map[string]bool {
	w.t.Helper()
	met := map[string]bool{}
	read := func(path string) []byte {
		if met[path] = true; w.files[path] == nil {
			w.t.Fatalf("%s is missing", path)
		}
		return w.files[path]
	}
	if w.files["/table/metadata/"+hintName] == nil {
		return met
	}
	var m iceberg.Metadata
	err := json.Unmarshal(read("/table/metadata/v"+string(read("/table/metadata/"+hintName))+".metadata.json"), &m)
	current := map[string]int{}
	for _, snapshot := range m.Snapshots {
		list, listErr := iceberg.DecodeList(read(snapshot.ManifestList))
		clear(current)
		for _, listed := range list.Manifests {
			manifest, manifestErr := iceberg.DecodeManifest(read(listed.Path))
			if len(manifest.Removed) > 0 && len(manifest.Files) == 0 {
				continue
			}
			var content []int
			for _, file := range manifest.Files {
				content = append(content, numberOf(read(file.Path)))
			}
			date := originOf(path.Base(listed.Path)).date
			current[date] = slices.IndexFunc(w.exports[date], func(export []int) bool { return slices.Equal(export, content) })
			if err = errors.Join(err, manifestErr); current[date] < 0 {
				w.t.Fatalf("%s has the files %v, which no export had", date, content)
			}
		}
		err = errors.Join(err, listErr)
	}
	for date, was := range w.shown {
		if now, ok := current[date]; !ok || now < was {
			w.t.Fatalf("%s has gone back from export %d to %d (%t)", date, was, now, ok)
		}
	}
	if w.shown = current; err != nil {
		w.t.Fatal(err)
	}
	return met
}

func (w *world) garbage() (paths []string) {
	needed := w.check()
	for path := range w.files {
		if strings.HasPrefix(path, "/table/") && !needed[path] && !versionName.MatchString(strings.TrimPrefix(path, "/table/metadata/")) {
			paths = append(paths, path)
		}
	}
	return paths
}

// A simulatedJob waits for its turn before each request.
type simulatedJob struct {
	turn, ended chan struct{}
	err         error
	date        string
	least       int // the export that it must leave in the table, or a later one
}

var errKilled = errors.New("killed")

// Jobs take steps in a random order, sleep for long and are killed, while the nights are refreshed under them.
func TestSchedules(t *testing.T) {
	dates := []string{"2027-01-02", "2027-01-03"}
	for seed := range *schedules {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Logf("seed %d", seed)
				}
			}()
			w, random := newWorld(t), rand.New(rand.NewPCG(uint64(seed), 0))
			keep := time.Duration(seed%3) * time.Minute
			for _, date := range dates {
				w.refresh(date, 0)
			}
			jobs := make([]*simulatedJob, 3)
			kill := func(i int) {
				if jobs[i] != nil {
					close(jobs[i].turn)
					<-jobs[i].ended
					jobs[i] = nil
				}
			}
			defer func() {
				for i := range jobs {
					kill(i)
				}
			}()
			for range 40 {
				i, date := random.IntN(len(jobs)), dates[random.IntN(len(dates))]
				switch random.IntN(8) {
				case 0:
					kill(i)
				case 1, 2:
					w.refresh(date, random.IntN(3))
					time.Sleep(30 * time.Second)
				default:
					if jobs[i] == nil {
						jobs[i] = w.start(date, keep)
					}
					if w.advance(jobs[i], 1<<random.IntN(7)) {
						jobs[i] = nil
					}
				}
			}
			for i := range jobs {
				kill(i)
			}
			for _, date := range dates {
				w.mustRun(date, &keep)
				if w.check(); w.shown[date] != len(w.exports[date])-1 {
					t.Fatalf("another run has left %s at export %d of %v", date, w.shown[date], w.exports[date])
				}
			}
			for _, date := range dates {
				w.refresh(date, 2)
				w.mustRun(date, new(time.Duration))
			}
			if garbage := w.garbage(); garbage != nil {
				t.Fatalf("%v are left", garbage)
			}
		})
	}
}

func (w *world) start(date string, keep time.Duration) *simulatedJob {
	job := &simulatedJob{turn: make(chan struct{}), ended: make(chan struct{}), date: date, least: len(w.exports[date]) - 1}
	go func() {
		defer close(job.ended)
		job.err = w.run(Night{Date: date}, &keep, func() error {
			if _, lives := <-job.turn; !lives {
				return errKilled
			}
			return nil
		})
	}()
	return job
}

// advance lets a job make some requests, and checks the table after each that may have changed it.
func (w *world) advance(job *simulatedJob, requests int) (ended bool) {
	for range requests {
		before := maps.Clone(w.files)
		select {
		case job.turn <- struct{}{}:
			if synctest.Wait(); !maps.EqualFunc(before, w.files, bytes.Equal) {
				w.check()
			}
		case <-job.ended:
			if shown, ok := w.shown[job.date]; job.err != nil || !ok || shown < job.least {
				w.t.Fatalf("a job ends with %v, and %s at export %d (%t); want %d", job.err, job.date, shown, ok, job.least)
			}
			return true
		}
	}
	return false
}

func TestALateTidyLeavesTheNextAttemptsFiles(t *testing.T) {
	long.Only(t)
	const date = "2027-01-03"
	for steps, ended := 0, false; !ended; steps++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.refresh(date, 0)
			first := w.start(date, 0)
			for len(w.shown) == 0 {
				w.advance(first, 1)
			}
			w.advance(first, 3) // it now knows that it has committed
			w.refresh(date, 0)
			second := w.start(date, 0)
			ended = w.advance(second, steps)
			w.advance(first, math.MaxInt)
			w.advance(second, math.MaxInt)
		})
	}
}

func TestASnapshotsAgeCountsFromTheCommitThatReplacedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const date = "2027-01-03"
		w := newWorld(t)
		dataFiles := func() (n int) {
			for path := range w.check() {
				n += strings.Count(path, "/data/")
			}
			if garbage := w.garbage(); garbage != nil {
				t.Fatalf("%v are left", garbage)
			}
			return n
		}
		w.refresh(date, 0)
		w.mustRun(date, new(2*DefaultKeep))
		time.Sleep(10 * DefaultKeep)
		w.refresh(date, 2)
		// The first two files serve both snapshots. The table remembers how long to keep them.
		for _, want := range []int{4, 4, 3} {
			if w.mustRun(date, nil); dataFiles() != want {
				t.Fatalf("the table has %d files, want %d", dataFiles(), want)
			}
			time.Sleep(DefaultKeep)
		}
	})
}

func TestATableKeepsItsNightFromADoubtfulExport(t *testing.T) {
	const date = "2027-01-03"
	historyAt := func(last result.Entry) *files.History {
		return &files.History{Shards: []files.ShardHistory{{Log: result.Log{Entries: []result.Entry{last}}}}}
	}
	for symptom, c := range map[string]struct {
		edit         func(*files.Manifest)
		canOverwrite bool
	}{
		"another cluster":      {func(m *files.Manifest) { m.Cluster = "new" }, true},
		"had an override":      {func(m *files.Manifest) { m.Lineage = 2 }, true},
		"from an older state":  {func(m *files.Manifest) { m.History = historyAt(result.Entry{Index: 8, Term: 5000}) }, true},
		"as on older disks":    {func(m *files.Manifest) { m.History = historyAt(result.Entry{Index: 8, Term: 2}) }, true},
		"too few storage":      {func(m *files.Manifest) { m.LineageUnknown = true }, true},
		"lacks time":           {func(m *files.Manifest) { m.Cutoff = new(int64(5)) }, true},
		"is empty":             {func(m *files.Manifest) { m.Trailer.Samples = 0 }, true},
		"has expired":          {func(m *files.Manifest) { m.WholeFrom = new(int64(5)) }, true},
		"by another export":    {func(m *files.Manifest) { m.DateZone = "Europe/Oslo" }, true},
		"same --label-columns": {func(m *files.Manifest) { m.LabelColumns = []string{"feeder"} }, false},
		"without --table":      {func(m *files.Manifest) { m.Layout.Micros = false }, false},
	} {
		w, asked := newWorld(t), &files.Manifest{Query: files.Query{Start: 1}}
		w.edit = func(m *files.Manifest) {
			m.Query, m.Cluster, m.WholeFrom, m.History = asked.Query, "old", new(int64), historyAt(result.Entry{Index: 9, Term: 2})
		}
		w.refresh(date, 0)
		if err := w.run(Night{Date: date, Asked: asked}, nil, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		w.edit = func(m *files.Manifest) {
			m.Query, m.Cluster, m.History = asked.Query, "old", historyAt(result.Entry{Index: 10, Term: 2})
			c.edit(m)
		}
		w.refresh(date, 0)
		c.edit(asked)
		for _, overwrite := range []bool{false, true} {
			err := w.run(Night{Date: date, Asked: asked, Overwrite: overwrite}, nil, func() error { return nil })
			w.check()
			if passes := overwrite && c.canOverwrite; passes != (w.shown[date] == 1) || passes != (err == nil) ||
				!passes && !strings.Contains(err.Error(), symptom) {
				t.Errorf("%s, with overwrite %t: %v, and the table has export %d", symptom, overwrite, err, w.shown[date])
			}
		}
	}
}

func TestOnlySluicesOwnTableIsWritten(t *testing.T) {
	const date, first, second = "2027-01-03", "/table/metadata/v1.metadata.json", "/table/metadata/v2.metadata.json"
	for symptom, spoil := range map[string]func(files map[string][]byte){
		"has committed": func(files map[string][]byte) { files[second] = files[first] },
		"was made at": func(files map[string][]byte) {
			files[first] = bytes.ReplaceAll(files[first], []byte("/table"), []byte("/elsewhere"))
		},
		"lacks metadata/v1": func(files map[string][]byte) { delete(files, first) },
		"another program": func(files map[string][]byte) {
			delete(files, "/table/metadata/"+hintName)
			files["/table/metadata/00001-a.metadata.json"] = files[first]
		},
		"no part of an Iceberg table": func(files map[string][]byte) {
			maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, "/table/") })
			files["/table/notes.txt"] = []byte("mine")
		},
	} {
		w := newWorld(t)
		w.refresh(date, 0)
		w.mustRun(date, nil)
		w.refresh(date, 0)
		spoil(w.files)
		before := maps.Clone(w.files)
		err := w.run(Night{Date: date, Overwrite: true}, nil, func() error { return nil })
		if err == nil || !strings.Contains(err.Error(), symptom) || !maps.EqualFunc(before, w.files, bytes.Equal) {
			t.Errorf("want %q and no change, got %v", symptom, err)
		}
	}
}

func TestANewExportMendsAFileThatTheTableHasLost(t *testing.T) {
	const date = "2027-01-03"
	w, keep := newWorld(t), new(time.Duration(0))
	w.refresh(date, 0)
	w.mustRun(date, keep)
	maps.DeleteFunc(w.files, func(path string, _ []byte) bool { return strings.HasSuffix(path, "-00001.parquet") })
	w.refresh(date, 2)
	w.mustRun(date, keep)
	w.check()
}
