package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// newJob returns the job that exports all of server's series to a new path called name.
func newJob(t testing.TB, server *apitest.Server, name string) Job {
	client, err := fetch.New(fetch.Config{Servers: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	job := Job{Client: client, Query: fetch.Query{Match: []string{"m"}, End: series.MaxTime}, Out: filepath.Join(t.TempDir(), name)}
	job.Format, job.Compression = Guess(name)
	return job
}

func eachOutput(t *testing.T, test func(t *testing.T, name string)) {
	for _, name := range []string{"out.parquet", "out.arrow", "out.csv", "out.csv.zst", "out.ndjson", "out.ndjson.gz", "out.native"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, name)
		})
	}
}

func verify(t *testing.T, paths ...string) (result.Trailer, error) {
	parts, err := files.VerifyAll(t.Context(), paths)
	if err != nil {
		return result.Trailer{}, err
	}
	return files.Join(parts)
}

// requireRun runs job, and reads its output back.
func requireRun(t *testing.T, job Job, want apitest.Data) result.Trailer {
	t.Helper()
	trailer, err := Run(t.Context(), job)
	if err != nil || trailer.Totals != want.Totals() {
		t.Fatalf("got %+v, %v; want %+v", trailer, err, want.Totals())
	}
	if read, err := verify(t, job.Out); err != nil || !bytes.Equal(read.Line(), trailer.Line()) {
		t.Fatalf("the output gives %s, %v; want %s", read.Line(), err, trailer.Line())
	}
	if exists(job.Out + files.UnfinishedSuffix) {
		t.Error("the staging folder is left")
	}
	return trailer
}

func TestEveryFormatReadsBack(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(60, 1440)
	data[30].Samples = apitest.Generate(1, 70_000)[0].Samples
	copy(data[3].Values, []float64{math.NaN(), math.Inf(1), math.Float64frombits(series.StaleNaN), math.Copysign(0, -1)})
	for _, data := range []apitest.Data{data, data[:2], nil} {
		server := apitest.Serve(t, apitest.Options{Data: data, FrameBytes: 5000})
		eachOutput(t, func(t *testing.T, name string) {
			job := newJob(t, server, name)
			requireRun(t, job, data)
			job.Parallel = 5
			requireRun(t, job, data) // which also replaces the first
		})
	}
}

func TestPlainValuesAreNeverSplit(t *testing.T) {
	data := apitest.Generate(1, 20_000)
	for i := range data[0].Values {
		data[0].Values[i] = math.Sqrt(float64(i))
	}
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	for _, job.PlainValues = range []bool{false, true} {
		requireRun(t, job, data)
		parts, _ := filepath.Glob(filepath.Join(job.Out, "*.parquet"))
		content, err := os.ReadFile(parts[0])
		if err != nil {
			t.Fatal(err)
		}
		part, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
		if err != nil {
			t.Fatal(err)
		}
		values, _ := part.Schema().Lookup("value")
		encodings := part.Metadata().RowGroups[0].Columns[values.ColumnIndex].MetaData.Encoding
		if slices.Contains(encodings, parquet.ByteStreamSplit.Encoding()) == job.PlainValues {
			t.Errorf("PlainValues is %v, and the encodings are %v", job.PlainValues, encodings)
		}
	}
}

func TestParallelLanesFetchEachPieceOnce(t *testing.T) {
	data := apitest.Generate(1000, 100)
	server := apitest.Serve(t, apitest.Options{Data: data})
	var alone, together bytes.Buffer
	for parallel, out := range map[int]*bytes.Buffer{1: &alone, 7: &together} {
		job := newJob(t, server, "out.ndjson")
		job.Out, job.Stdout, job.Parallel = "-", out, parallel
		if _, err := Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
	}
	fetched, job := server.Pieces.Swap(0), newJob(t, server, "out.ndjson")
	if _, err := job.Client.SurveyBy(t.Context(), job.Query, 7, result.ByWork); err != nil {
		t.Fatal(err)
	}
	if weighed := server.Pieces.Load(); !bytes.Equal(alone.Bytes(), together.Bytes()) || fetched-weighed != 2000 {
		t.Errorf("%d and %d bytes came from %d pieces, of which the survey took %d",
			alone.Len(), together.Len(), fetched, weighed)
	}
}

// interrupt runs a job until it has a checkpoint with samples, and returns the job that resumes it.
func interrupt(t *testing.T, options apitest.Options, name string, parallel int) Job {
	t.Helper()
	return interruptThrough(t, options, name, parallel, series.MaxTime)
}

func interruptThrough(t *testing.T, options apitest.Options, name string, parallel int, end int64, edits ...func(*Job)) Job {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	out := filepath.Join(t.TempDir(), name)
	options.FrameBytes = 33 * len(options.Data) // about 200 frames in all
	options.OnFrame = func(request context.Context, n int) error {
		if n == 0 && ctx.Err() == nil {
			time.Sleep(checkpointInterval) // so that one is due after the first batch
		}
		for n == 70 && ctx.Err() == nil && request.Err() == nil {
			var c checkpoint
			if c.load(filepath.Join(out+files.UnfinishedSuffix, checkpointName)) == nil && c.trailer().Samples > 0 {
				cancel()
			}
			time.Sleep(time.Millisecond)
		}
		return nil
	}
	job := newJob(t, apitest.Serve(t, options), name)
	job.Out, job.Parallel, job.Query.AllowPartial, job.partInterval = out, parallel, options.Gaps != nil, checkpointInterval
	job.Query.End = end
	for _, edit := range edits {
		edit(&job)
	}
	if _, err := Run(ctx, job); !fault.Is(err, fault.Cancelled) || exists(job.Out) {
		t.Fatalf("the first run ended with %v; its output exists: %v", err, exists(job.Out))
	}
	job.Resume = true
	return job
}

func TestResume(t *testing.T) {
	long.Only(t)
	for name, count := range map[string]int{"out.parquet": 1200, "out.arrow": 120, "out.csv.zst": 120, "out.ndjson": 120, "out.native": 120} {
		if long.Short() && name != "out.native" {
			continue
		}
		data := apitest.Generate(count, 5000)
		for _, parallel := range []int{1, 2} {
			t.Run(fmt.Sprint(name, parallel), func(t *testing.T) {
				t.Parallel()
				job := interrupt(t, apitest.Options{Data: data}, name, parallel)
				server := apitest.Serve(t, apitest.Options{Data: data})
				job.Client = newJob(t, server, "").Client
				if requireRun(t, job, data); server.Pieces.Load() >= int64(4*count) {
					t.Errorf("all %d pieces were fetched again", server.Pieces.Load())
				}
				job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data[:3]}), "").Client
				job.Overwrite = true         // these servers have no logs that would rule out a loss
				requireRun(t, job, data[:3]) // a finished export is made again
			})
		}
	}
}

func TestResumeKeepsAGap(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{7: {}}}, "out.native", 1)
	job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "").Client // the shard is back

	strict := job
	strict.Query.AllowPartial = false
	if _, err := Run(t.Context(), strict); err == nil || !strings.Contains(err.Error(), "lacks shard 7") {
		t.Errorf("got %v", err)
	}
	if trailer := requireRun(t, job, data.Without(7, series.Cursor{})); !trailer.Partial() {
		t.Error("the result is complete")
	}
}

func TestResumeRefusesWhatIsNotItsOwn(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.ndjson", 1)
	refused := func(job Job, want string) {
		t.Helper()
		if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	changes := []func(*Job){
		func(j *Job) { j.Query.Match = []string{"other"} },
		func(j *Job) { j.Query.Step = 60_000 },
		func(j *Job) { j.Query.After = series.Cursor{Key: data[0].Key, Time: 5} },
		func(j *Job) { j.Format = "csv" },
		func(j *Job) { j.Compression = "gzip" },
	}
	for _, change := range changes {
		other := job
		change(&other)
		refused(other, "another query")
	}
	other := job
	other.Client = newJob(t, apitest.Serve(t, apitest.Options{Cluster: "other"}), "").Client
	refused(other, "began on cluster")

	requireRun(t, job, data)
}

// In each case the data has changed too, which only a job that starts again can see.
func TestResumeRefusesOtherEncodings(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.parquet", 1)
	plain := job
	plain.PlainValues = true
	if _, err := Run(t.Context(), plain); !fault.Is(err, fault.BadRequest) {
		t.Errorf("resuming with other encodings gave %v", err)
	}
	requireRun(t, job, data)
}

func TestResumeStartsAgain(t *testing.T) {
	long.Only(t)
	damage := func(t *testing.T, path string) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		write(t, path, bytes.Replace(text, []byte("region"), []byte("regiom"), 1))
	}
	data := apitest.Generate(120, 5000)
	for notice, change := range map[string]func(t *testing.T, job *Job, dir string){
		"has changed":           func(t *testing.T, _ *Job, dir string) { damage(t, filepath.Join(dir, dataName)) },
		"damaged":               func(t *testing.T, _ *Job, dir string) { damage(t, filepath.Join(dir, checkpointName)) },
		"another range of time": func(_ *testing.T, job *Job, _ string) { job.Query.End-- },
		"was left at": func(t *testing.T, _ *Job, dir string) {
			lastNight := time.Now().Add(-23 * time.Hour)
			if err := os.Chtimes(filepath.Join(dir, checkpointName), lastNight, lastNight); err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(notice, func(t *testing.T) {
			t.Parallel()
			job := interrupt(t, apitest.Options{Data: data}, "out.ndjson", 1)
			var notices string
			job.Notify = func(message string) { notices += message }
			job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data[1:]}), "").Client
			change(t, &job, job.Out+files.UnfinishedSuffix)
			requireRun(t, job, data[1:])
			if !strings.Contains(notices, notice) {
				t.Errorf("the notices are %q", notices)
			}
		})
	}
}

func TestAnInterruptedExchangeOfPartsIsFinished(t *testing.T) {
	data := apitest.Generate(5, 10)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	for _, name := range []string{".DS_Store", incompleteName, "part-03-00007.parquet"} {
		write(t, filepath.Join(job.Out, name), nil)
	}
	requireRun(t, job, data)
	if entries, _ := os.ReadDir(job.Out); len(entries) != 3 || entries[0].Name() != ".DS_Store" {
		t.Errorf("the folder holds %v", entries)
	}
}

// A response that lost a frame unnoticed is caught only by its trailer, long after the first checkpoint.
func TestAWrongTrailerLeavesNothingToResume(t *testing.T) {
	data := apitest.Generate(1, 10)
	var records []byte
	for _, s := range data {
		records = stream.AppendPiece(records, s.Key, s.Summarize(), new(chunk.Encoder).Append(nil, s.Samples))
	}
	lie := result.Trailer{Totals: series.Totals{Series: 2, Samples: 20}}
	body := native.AppendFrame(native.Preamble(1), native.Records, 0, records)
	body = native.AppendFrame(body, native.End, 1, lie.Line())
	server := apitest.Serve(t, apitest.Options{Wrap: func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
	}})
	job := newJob(t, server, "out.native")
	_, err := Run(t.Context(), job)
	if !errors.Is(err, fetch.ErrWrongTrailer) || exists(job.Out+files.UnfinishedSuffix) {
		t.Errorf("got %v, or a checkpoint", err)
	}
}

func write(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestAFailedExportLeavesTheEarlierOne(t *testing.T) {
	data := apitest.Generate(50, 1440)
	good := apitest.Serve(t, apitest.Options{Data: data[:5]})
	damaged := apitest.Serve(t, apitest.Options{Data: data, Tamper: func(frame []byte) { frame[len(frame)-50] ^= 1 }})
	eachOutput(t, func(t *testing.T, name string) {
		job := newJob(t, good, name)
		want := requireRun(t, job, data[:5])
		job.Client = newJob(t, damaged, "").Client
		if _, err := Run(t.Context(), job); err == nil {
			t.Fatal("damaged samples passed")
		}
		if got, err := verify(t, job.Out); err != nil || got.Totals != want.Totals {
			t.Errorf("the earlier export gives %+v, %v", got, err)
		}
	})
	job := newJob(t, damaged, "out.none")
	if job.Out = ""; func() error { _, err := Run(t.Context(), job); return err }() == nil {
		t.Error("damaged samples passed as none")
	}
}

func TestOtherPeoplesFilesAreSafe(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{})
	for _, suffix := range []string{"/notes.txt", files.UnfinishedSuffix + "/notes.txt", ""} {
		job := newJob(t, server, "out.parquet")
		write(t, job.Out+suffix, []byte("mine"))
		if _, err := Run(t.Context(), job); !fault.Is(err, fault.BadRequest) || !exists(job.Out+suffix) {
			t.Errorf("with %s: got %v", suffix, err)
		}
	}
}

func TestOneExportAtATime(t *testing.T) {
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: apitest.Generate(1, 1)}), "out.csv")
	second := job
	var err error
	job.Progress = func(Progress) { _, err = Run(t.Context(), second) }
	if requireRun(t, job, apitest.Generate(1, 1)); err == nil || !strings.Contains(err.Error(), "another export") {
		t.Errorf("got %v", err)
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) {
	return 0, &os.PathError{Op: "write", Path: "out", Err: syscall.ENOSPC}
}

func TestAFullDiskSaysSo(t *testing.T) {
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: apitest.Generate(100, 1440)}), "out.ndjson")
	job.Out, job.Stdout = "-", fullDisk{}
	if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Errorf("got %v", err)
	}
}

func TestPartsAreBalancedAndJoinWhileWritesGoOn(t *testing.T) {
	if long.Short() {
		t.Skip("a thinned survey needs many series")
	}
	data := apitest.Generate(300_000, 1)
	var before apitest.Data
	for i, s := range data {
		if i%10 != 0 {
			before = append(before, s)
		}
	}
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: before}), "plan.json")
	plan, err := NewPlan(t.Context(), job.Client, job.Query, 4)
	if err != nil || math.Abs(float64(plan.Series)/float64(len(before))-1) > 0.05 {
		t.Fatalf("the plan expects %d series; %v", plan.Series, err)
	}
	if err := plan.Save(job.Out); err != nil {
		t.Fatal(err)
	}
	if plan, err = LoadPlan(job.Out); err != nil {
		t.Fatal(err)
	}

	server := apitest.Serve(t, apitest.Options{Data: data})
	var paths []string
	for i := range plan.Parts() {
		job := newJob(t, server, "part.native")
		job.Query, _ = plan.Part(i)
		job.Parallel = 1 + i%2
		trailer, err := Run(t.Context(), job)
		if err != nil || math.Abs(float64(trailer.Series)/75_000-1) > 0.1 {
			t.Errorf("part %d has %d series; %v", i, trailer.Series, err)
		}
		paths = append(paths, job.Out)
	}
	if whole, err := verify(t, paths...); err != nil || whole.Totals != data.Totals() {
		t.Errorf("the parts give %+v, %v", whole, err)
	}
	if _, err := verify(t, slices.Delete(paths, 1, 2)...); err == nil {
		t.Error("a missing part passed")
	}
}

func TestPartsAreBalancedByBytes(t *testing.T) {
	data := apitest.Generate(40_000, 100)
	light := len(data) * 3 / 4
	for i := range data[:light] {
		data[i].Samples = data[i].Between(apitest.Start, apitest.Start)
	}
	server := apitest.Serve(t, apitest.Options{Data: data})
	job := newJob(t, server, "plan.json")
	plan, err := NewPlan(t.Context(), job.Client, job.Query, 3)
	if err != nil {
		t.Fatal(err)
	}
	var sizes []int64
	for i := range plan.Parts() {
		job := newJob(t, server, "part.native")
		job.Query, _ = plan.Part(i)
		sizes = append(sizes, 0)
		job.Progress = func(p Progress) { sizes[i] = p.WireBytes }
		mustRun(t, job)
	}
	if slices.Max(sizes) >= slices.Min(sizes)*5/4 {
		t.Errorf("the parts have %d bytes on the wire", sizes)
	}
}

func TestEstimates(t *testing.T) {
	if long.Short() {
		t.Skip("it needs several Parquet row groups")
	}
	data := apitest.Generate(1500, 1440)
	server := apitest.Serve(t, apitest.Options{Data: data})
	for _, name := range []string{"out.parquet", "out.csv"} {
		job := newJob(t, server, name)
		estimate, err := EstimateSize(t.Context(), job)
		if err != nil || estimate.Series != 1500 || estimate.Samples != 1500*1440 {
			t.Fatalf("got %+v, %v", estimate, err)
		}
		if _, err := Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		manifest, err := files.LoadManifest(files.ManifestPath(job.Out))
		if err != nil || math.Abs(float64(estimate.Bytes)/float64(manifest.Files[0].Bytes)-1) > 0.25 {
			t.Errorf("%s: got %+v for %+v, %v", name, estimate, manifest.Files, err)
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	path := filepath.Join(f.TempDir(), "seed")
	saved := checkpoint{Lanes: []laneState{{Through: apitest.Key("a", "<\x00>"), Stored: stored{Bytes: 5}}}}
	if err := saved.store(path); err != nil {
		f.Fatal(err)
	}
	seed, _ := os.ReadFile(path)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var c checkpoint
		err := envelope.Unmarshal(text, checkpointVersion, &c)
		if err == nil && !bytes.Equal(c.Lanes[0].Through, saved.Lanes[0].Through) || err != nil && bytes.Equal(text, seed) {
			t.Errorf("got %+v, %v", c, err)
		}
	})
}

func TestInClusterNamesTheFormatThatItCannotWrite(t *testing.T) {
	err := Job{InCluster: true, Out: "s3://lake/x.native", Format: "native"}.Check()
	if err == nil || !strings.Contains(err.Error(), "asks for native") {
		t.Errorf("got %v", err)
	}
}
