package export

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
)

// overBy is the end of a range of time that has ended, and holds 5,000 samples of each series.
const overBy = apitest.Start - 365*24*3600_000 + 5000*60_000 - 1

// pastData is a year older than apitest's, so that its range has ended whatever the clock says.
func pastData(count int) apitest.Data {
	data := apitest.Generate(count, 5000)
	for _, s := range data {
		for i := range s.Times {
			s.Times[i] -= 365 * 24 * 3600_000
		}
	}
	return data
}

// corrected returns data with another value for one sample.
func corrected(data apitest.Data, index, sample int) apitest.Data {
	data = slices.Clone(data)
	data[index].Values = slices.Clone(data[index].Values)
	data[index].Values[sample]++
	return data
}

func savedBy(t *testing.T, job Job) (c checkpoint) {
	t.Helper()
	if err := c.load(filepath.Join(job.Out+files.UnfinishedSuffix, checkpointName)); err != nil {
		t.Fatal(err)
	}
	return c
}

// requireResumed goes on with job on a cluster that has the options' data, and returns its notices.
func requireResumed(t *testing.T, job Job, options apitest.Options, want apitest.Data) (notices string) {
	t.Helper()
	job.Client = newJob(t, apitest.Serve(t, options), "").Client
	job.Notify = func(message string) { notices += message + "\n" }
	requireRun(t, job, want)
	return notices
}

func TestResumeRedoesWhatHasChanged(t *testing.T) {
	long.Only(t)
	for name, count := range map[string]int{"out.parquet": 1200, "out.native": 120} {
		data := pastData(count)
		for change, test := range map[string]struct {
			now    apitest.Data
			redoes bool
		}{
			"nothing":                {data, false},
			"what is not yet saved":  {corrected(data, count-1, 4999), false},
			"a correction":           {corrected(data, 0, 0), true},
			"a deleted series":       {data[1:], true},
			"a series that was late": {slices.Concat(apitest.Data{{Key: apitest.Key("__name__", "m"), Samples: data[0].Samples}}, data), true},
		} {
			if name == "out.parquet" && change != "a correction" {
				continue
			}
			t.Run(name+", "+change, func(t *testing.T) {
				t.Parallel()
				job := interruptThrough(t, apitest.Options{Data: data}, name, 2, overBy)
				resumed := time.Now()
				notices := requireResumed(t, job, apitest.Options{Data: test.now}, test.now)
				if strings.Contains(notices, "2 of 2 ranges") || strings.Contains(notices, "again") && !test.redoes {
					t.Errorf("the notices are %q", notices)
				}
				if m, err := files.LoadManifest(files.ManifestPath(job.Out)); err != nil || m.BeganMillis < resumed.UnixMilli() {
					t.Errorf("the manifest says that it is as of %v: %v", m.Began, err)
				}
			})
		}
	}
}

// A shard is away while the saved work is compared, and back before the export goes on.
func TestResumeRedoesWhatItCannotCompare(t *testing.T) {
	data := pastData(120)
	job := interruptThrough(t, apitest.Options{Data: data}, "out.native", 1, overBy)
	job.Query.AllowPartial = true
	now := corrected(data, 0, 0)
	requireResumed(t, job, apitest.Options{Data: now, Wrap: func(up http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/trailer") {
				respond.Error(w, fault.New(fault.ShardUnavailable, "shard 1 has no quorum"))
			} else {
				up.ServeHTTP(w, r)
			}
		})
	}}, now)
}

func TestResumeComparesASeriesUpToItsLastSavedSample(t *testing.T) {
	data := pastData(120)
	for offset, redoes := range []bool{true, false} {
		job := interruptThrough(t, apitest.Options{Data: data}, "out.native", 1, overBy)
		at := savedBy(t, job).Lanes[0].State.Position
		index := slices.IndexFunc(data, func(s apitest.Series) bool { return slices.Equal(s.Key, at.Key) })
		now := slices.Clone(data)
		now[index].Samples = now[index].Between(series.MinTime, at.Time-1)
		now[index].Times, now[index].Values = slices.Clone(now[index].Times), slices.Clone(now[index].Values)
		if offset == 1 { // a late sample follows the saved one, in the same piece
			now[index].Append(at.Time, data[index].Values[now[index].Len()])
		}
		now[index].Append(at.Time+1, 7)
		if notices := requireResumed(t, job, apitest.Options{Data: now}, now); strings.Contains(notices, "again") != redoes {
			t.Errorf("%d: the notices are %q", offset, notices)
		}
	}
}

func TestResumeSaysWhatItCannotCompare(t *testing.T) {
	data := pastData(120)
	job := interruptThrough(t, apitest.Options{Data: data}, "out.native", 1, series.MaxTime)
	began := savedBy(t, job).Began
	notices := requireResumed(t, job, apitest.Options{Data: corrected(data, 0, 0)}, data)
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil || m.BeganMillis != began.UnixMilli() ||
		!strings.Contains(notices, "had not ended") || !strings.Contains(notices, began.Format(time.RFC3339)) {
		t.Errorf("the manifest is as of %v, and the notices are %q: %v", m.Began, notices, err)
	}
}

func TestResumeRedoesANaNThatBecameAStalenessMarker(t *testing.T) {
	data := pastData(120)
	data[0].Values[0] = math.NaN()
	for bits, redoes := range map[uint64]bool{math.Float64bits(math.NaN()): false, series.StaleNaN: true} {
		job := interruptThrough(t, apitest.Options{Data: data}, "out.native", 1, overBy)
		now := corrected(data, 0, 0)
		now[0].Values[0] = math.Float64frombits(bits)
		if notices := requireResumed(t, job, apitest.Options{Data: now}, now); strings.Contains(notices, "again") != redoes {
			t.Errorf("%x: the notices are %q", bits, notices)
		}
	}
}

// The first run fails at its last step, when a file's lanes are joined and a folder has its manifest.
func TestResumeRedoesAnExportThatWasSealed(t *testing.T) {
	data := pastData(20)
	for name, inTheWay := range map[string]string{"out.csv": "file", "out.parquet": ""} {
		job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), name)
		job.Parallel, job.Resume, job.Query.End = 3, true, overBy
		job.Progress = func(Progress) { write(t, filepath.Join(job.Out, inTheWay), nil) }
		if _, err := Run(t.Context(), job); err == nil || !savedBy(t, job).Sealed {
			t.Fatalf("%s: the first run ended with %v", name, err)
		}
		if err := os.RemoveAll(job.Out); err != nil {
			t.Fatal(err)
		}
		job.Progress = nil
		now := corrected(data, 10, 0)
		requireResumed(t, job, apitest.Options{Data: now}, now)
	}
}

func TestAFileIsMadeAgainBesideAMisfiledSample(t *testing.T) {
	t.Parallel()
	whole := pastData(1200)
	early := slices.Clone(whole)
	for i := range early {
		early[i].Samples = early[i].Slice(0, 4999)
	}
	job := interruptThrough(t, apitest.Options{Data: early}, "out.parquet", 1, overBy, func(j *Job) { j.Query.Start = 1 })
	lane := savedBy(t, job).Lanes[0]
	last, cutAfter := lane.State.Position.Key, len(lane.Stored.Parts)
	border := slices.IndexFunc(early, func(s apitest.Series) bool { return bytes.Equal(s.Key, last) })
	now := slices.Concat(early[:border], whole[border:])
	requireResumed(t, job, apitest.Options{Data: now}, now)
	job = refreshing(t, job, now)
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil {
		t.Fatal(err)
	}
	tallied, err := job.Client.Tally(t.Context(), job.Query, 0)
	m.Input = tallied.Input // as on a cluster that can tell its lineage
	if err := errors.Join(err, m.Save(files.ManifestPath(job.Out)), os.Remove(filepath.Join(job.Out, m.Files[cutAfter-1].Name))); err != nil {
		t.Fatal(err)
	}
	requireRun(t, job, now)
}
