package export

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func lineageAt(index, term uint64) result.Lineage {
	return result.Lineage{Now: 1, Logs: []result.Log{{WholeFrom: 1, Entries: []result.Entry{{Term: term, Index: index}}}}}
}

// from returns job for a cluster with the given data, which tells one lineage after another, and then stays with the last.
func from(t *testing.T, job Job, data apitest.Data, retryFor time.Duration, lineages ...result.Lineage) Job {
	var asked atomic.Int64
	server := apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle("/", next)
		mux.HandleFunc(result.LineagePath, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(lineages[min(int(asked.Add(1)), len(lineages))-1])
		})
		return mux
	}})
	client, err := fetch.New(fetch.Config{Servers: []string{server.URL}, RetryFor: retryFor})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	job.Client, job.Query.Start, job.Query.End = client, 1, overBy
	return job
}

func TestAnExportIsReplacedOnlyByAClusterThatHoldsItsLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	data, behind := pastData(10), lineageAt(5, 7)
	starting := result.Lineage{Now: 1, Partial: true, Logs: make([]result.Log, 1)}
	for name, c := range map[string]struct {
		lineages []result.Lineage
		retryFor time.Duration
		refusal  string
	}{
		"a deletion":                 {[]result.Lineage{lineageAt(10, 7)}, time.Minute, ""},
		"a deletion, and a restart":  {[]result.Lineage{starting, starting, starting, behind, lineageAt(10, 7)}, time.Minute, ""},
		"old disks":                  {[]result.Lineage{lineageAt(6, 5000)}, time.Minute, "from an older state"},
		"old disks, before a leader": {[]result.Lineage{behind}, time.Second, "as on older disks"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, ifChanged := range []bool{false, true} {
				job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), data, time.Minute, lineageAt(9, 7))
				requireRun(t, job, data)
				job = from(t, job, data[1:], c.retryFor, c.lineages...)
				if job.IfChanged = ifChanged; c.refusal == "" {
					requireRun(t, job, data[1:])
					continue
				}
				_, err := Run(t.Context(), job)
				if kept, _ := verify(t, job.Out); err == nil || !strings.Contains(err.Error(), c.refusal) || kept.Totals != data.Totals() {
					t.Errorf("with IfChanged %t: %v, and the export has %+v", ifChanged, err, kept.Totals)
				}
			}
		})
	}
}

func TestAnExportThatSpansARollbackIsNotContinued(t *testing.T) {
	for _, after := range []result.Lineage{lineageAt(5, 7), lineageAt(6, 5000)} {
		m := files.Manifest{History: (&checkpoint{Before: lineageAt(9, 7)}).history(after)}
		if m.CheckContinuity("", lineageAt(7, 5000)) == nil {
			t.Errorf("an export that ended at %v may be replaced", after.Logs)
		}
	}
}

func TestAnExportWithoutAHistoryIsNotRepeatedSmaller(t *testing.T) {
	t.Parallel()
	data := pastData(10)
	job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), data, time.Minute, result.Lineage{})
	requireRun(t, job, data)
	job = from(t, job, data[1:], time.Minute, lineageAt(9, 7))
	_, err := Run(t.Context(), job)
	if kept, _ := verify(t, job.Out); err == nil || !strings.Contains(err.Error(), "records no history") || kept.Totals != data.Totals() {
		t.Errorf("got %v, and the export has %+v", err, kept.Totals)
	}
	job.Overwrite = true
	requireRun(t, job, data[1:])
}

func TestAnExportIsNotReplacedThroughAProxyThatHidesTheLineage(t *testing.T) {
	t.Parallel()
	data := pastData(10)
	hide := func(next http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle("/", next)
		mux.Handle(result.LineagePath, http.NotFoundHandler())
		return mux
	}
	first := newJob(t, apitest.Serve(t, apitest.Options{Data: data, Wrap: hide}), "out.parquet")
	first.Query.Start, first.Query.End = 1, overBy
	requireRun(t, first, data)
	requireRun(t, first, data) // the same data loses nothing

	second := newJob(t, apitest.Serve(t, apitest.Options{Data: data[1:], Wrap: hide}), "out.parquet")
	second.Query, second.Out = first.Query, first.Out
	_, err := Run(t.Context(), second)
	if kept, _ := verify(t, first.Out); err == nil || !strings.Contains(err.Error(), "--overwrite") || kept.Totals != data.Totals() {
		t.Errorf("got %v, and the export has %+v", err, kept.Totals)
	}
	second.Overwrite = true
	requireRun(t, second, data[1:])
}

func TestARepeatedExportNeedsOnlyTheShardsThatItReads(t *testing.T) {
	long.Only(t)
	t.Parallel()
	data, own := pastData(10), series.Placement{Shards: 2}.ShardOfValue([]byte("m"))
	logAt := func(index, term uint64) result.Log { return lineageAt(index, term).Logs[0] }
	cluster := func(read, other result.Log) result.Lineage {
		l := result.Lineage{Now: 1, ShardBy: "__name__", Partial: !other.IsKnown(), Logs: []result.Log{other, other}}
		l.Logs[own] = read
		return l
	}
	for name, c := range map[string]struct {
		log     result.Log
		refusal string
	}{
		"sound":                         {logAt(10, 7), ""},
		"on old disks":                  {logAt(6, 5000), "from an older state"},
		"on old disks, before a leader": {logAt(5, 7), "as on older disks"},
		"silent too":                    {result.Log{}, "is stale, but"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, ifChanged := range []bool{false, true} {
				job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), data, time.Minute, cluster(logAt(9, 7), logAt(9, 7)))
				job.Query.Match = []string{"m"}
				requireRun(t, job, data)
				job.IfChanged = ifChanged
				for _, less := range []apitest.Data{data[1:], data[2:]} {
					job = from(t, job, less, time.Second, cluster(c.log, result.Log{}))
					if c.refusal == "" {
						requireRun(t, job, less)
					} else if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), c.refusal) {
						t.Errorf("with IfChanged %t: %v", ifChanged, err)
					}
				}
			}
		})
	}
}
