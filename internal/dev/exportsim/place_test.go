package exportsim

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

func TestAStrangersFileIsRefusedAndKept(t *testing.T) {
	before := map[string]func(*world){
		"a new prefix":          func(*world) {},
		"a finished export":     func(w *world) { w.lastNight(inCluster) },
		"a run that is guarded": func(w *world) { w.finishOnly(inCluster) },
	}
	for history, prepare := range before {
		for _, name := range []string{"part-00-00000.parquet", "part-2026-11-substation.parquet", "part-0000-00000-abcdefghij.parquet"} {
			t.Run(history+"/"+name, func(t *testing.T) {
				simulate(t, 1, small, func(w *world) {
					prepare(w)
					w.plant("night/" + name)
					w.requireUnchangedBy(inCluster, name+`", which is no part of an export`)
				})
			})
		}
	}
}

// requireUnchangedBy has job fail with phrase, before it has changed anything.
func (w *world) requireUnchangedBy(job export.Job, phrase string) {
	w.t.Helper()
	before := w.bucket.Objects()
	w.start(job, 20, nil).mustFail(phrase)
	if !maps.EqualFunc(before, w.bucket.Objects(), func(a, b s3test.Object) bool { return a.ETag == b.ETag }) {
		w.t.Errorf("a run that is refused has changed the bucket")
	}
}

func TestMarkersStayBesideANewExport(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.lastNight(inCluster)
		markers := []string{"night/_SUCCESS", "night/.keep", "night/_temporary/0/attempt"}
		for _, key := range markers {
			w.plant(key)
		}
		w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
		for _, key := range markers {
			if !isPlanted(key, w.bucket.Objects()[key]) {
				w.t.Errorf("%s is gone", key)
			}
		}
	})
}

func TestAnotherQueryReplacesAnExportOnlyIfToldTo(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		job.Query.Match = []string{"m", "n"}
		w.requireUnchangedBy(job, "--overwrite")
		job.Overwrite = true
		w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
	})
}

func TestARunThatCannotPublishDoesNotTakeOver(t *testing.T) {
	obstacles := map[string]func(w *world, job *export.Job) (said string){
		"its server is dead": func(w *world, job *export.Job) string {
			w.server("root-1").kill()
			job.Client, job.Resume = w.clientOf("http://root-1"), false
			return "refused"
		},
		"its query is malformed": func(_ *world, job *export.Job) string {
			job.Query.Match, job.Resume, job.Overwrite = []string{"m{"}, false, true
			return "m{"
		},
		"the export is another cluster's": func(w *world, job *export.Job) string {
			w.edit("manifest.json", func(text []byte) []byte { return bytes.Replace(text, []byte(`"test"`), []byte(`"other"`), 1) })
			job.Resume = false
			return "another cluster"
		},
		"the work is another cluster's": func(w *world, _ *export.Job) string {
			w.editRecord(func(record fields) {
				record["checkpoint"] = bytes.Replace(record["checkpoint"], []byte(`"test"`), []byte(`"other"`), 1)
			})
			return "another cluster"
		},
	}
	for name, obstacle := range obstacles {
		t.Run(name, func(t *testing.T) {
			eachKind(t, func(w *world, job export.Job) {
				w.dieAt(job, hasWork)
				said := obstacle(w, &job)
				w.requireUnchangedBy(job, said)
			})
		})
	}
}

func TestWorkIsResumedOnAStoreThatListsNoUploads(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.bucket.ListsUploadsByKey = true
		w.dieAt(job, hasWork)
		if w.requireHolds(w.start(job, 20, nil).mustSucceed().want); w.events["going on after"] == 0 {
			w.t.Errorf("the run started again")
		}
	})
}

func TestOnlyParquetIsResumedOnAStoreThatWantsAllParts(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.bucket.WantsAllParts = true
		w.dieAt(job, hasWork)
		w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
		if resumed := w.events["going on after"] > 0; resumed != (job.Format == "parquet") {
			w.t.Errorf("the events are %v", w.events)
		}
	})
}

// A gateway loses the answer of a store that refuses a request before it has read all of it.
func TestWritesThatAreMeantToBeRefusedAreShort(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.dieAt(job, hasWork)
		w.spoilAll("PutObject", func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
			sound := httptest.NewRecorder()
			if store.ServeHTTP(sound, r); sound.Code == http.StatusPreconditionFailed && r.ContentLength > 400 {
				sound.Code, sound.Body = http.StatusBadGateway, new(bytes.Buffer)
			}
			maps.Copy(answer.Header(), sound.Header())
			answer.WriteHeader(sound.Code)
			_, _ = sound.Body.WriteTo(answer) // it is in memory
		})
		w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
	})
}

func TestWorkOutlastsAStoreThatIgnoresConditionsForAWhile(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.dieAt(job, hasWork)
		w.bucket.IgnoresConditions = true
		w.start(job, 20, nil).mustFail("ignores If-Match")
		w.bucket.IgnoresConditions = false
		if w.requireHolds(w.start(job, 20, nil).mustSucceed().want); w.events["going on after"] == 0 {
			w.t.Errorf("the run started again")
		}
	})
}

func TestWorkThatIsDroppedIsAbortedOnAStoreThatListsNoUploads(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.bucket.ListsUploadsByKey = true
		w.dieAt(fromClient, hasWork)
		w.start(fromClient, 30, nil).mustSucceed()
		w.requireNoUploads()
	})
}

func TestTheProbeOfAKilledRunIsAbortedOnAStoreThatListsNoUploads(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.bucket.ListsUploadsByKey = true
		w.dieAt(singleFile, hasWork)
		w.start(singleFile, 20, func(r *run) {
			w.spoilAll("CompleteMultipartUpload", func(http.ResponseWriter, *http.Request, http.Handler) { r.kill() })
		}).mustFail("")
		w.calmDown()
		if open := w.bucket.UploadIDs(); len(open) != 2 {
			w.t.Fatalf("the open uploads are %v, and not the file's and the probe's", open)
		}
		w.requireHolds(w.start(singleFile, 20, nil).mustSucceed().want)
		w.requireNoUploads()
	})
}

func TestWorkGrowsNoYoungerByRunsThatFail(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.dieAt(inCluster, hasWork)
		time.Sleep(7 * time.Hour)
		w.spoilAll("UploadPart", s3test.Refuse(http.StatusForbidden, "AccessDenied"))
		w.start(inCluster, 20, nil).mustFail("AccessDenied")
		w.calmDown()
		time.Sleep(7 * time.Hour)
		w.start(inCluster, 20, nil).mustSucceed()
		if w.events["going on after"] != 1 || w.events["starting again"] != 1 {
			w.t.Errorf("work of 14 hours is resumed: %v", w.events)
		}
	})
}

func TestRightsBelowThePrefixAreEnough(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.spoil(func(r *http.Request, _ string, _ int) s3test.Mishap {
			if r.URL.Path != "/lake/night" {
				return nil
			}
			return s3test.Refuse(http.StatusForbidden, "AccessDenied")
		})
		w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
	})
}

func TestTheFirstRefusalNamesItsCause(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.spoil(func(*http.Request, string, int) s3test.Mishap {
			return s3test.Refuse(http.StatusForbidden, "SignatureDoesNotMatch")
		})
		w.start(job, 20, nil).mustFail("SignatureDoesNotMatch")
	})
}

func TestWorkIsSavedAtMostOnceASecond(t *testing.T) {
	options := apitest.Options{Data: apitest.Generate(320, 30), FrameBytes: 200}
	simulate(t, 1, options, func(w *world) {
		var saves atomic.Int64
		w.bucket.OnChange = func(r *http.Request, objects map[string]s3test.Object) {
			if strings.HasSuffix(r.URL.Path, "job.json") && hasWork(find(objects, "job.json")) {
				saves.Add(1)
			}
		}
		for _, s := range w.servers[roots:] {
			s.slowDown(100 * time.Millisecond)
		}
		job, began := inCluster, time.Now()
		job.Parallel = leaves
		w.start(job, 20, nil).mustSucceed()
		if seconds := int64(time.Since(began).Seconds()); saves.Load() > seconds+1 || saves.Load() < 2 {
			w.t.Errorf("the record is saved %d times in %d s", saves.Load(), seconds)
		}
	})
}

// The file has about 85 MiB.
func TestALargeFileHasEqualParts(t *testing.T) {
	simulate(t, 1, apitest.Options{Data: apitest.Generate(500, 1440), FrameBytes: 64 << 10}, func(w *world) {
		w.bucket.EqualParts, w.bucket.OnChange = true, nil
		w.start(export.Job{Out: "s3://lake/night.csv", Format: "csv"}, 1440, nil).mustSucceed()
		if rows := bytes.Count(w.bucket.Objects()["night.csv"].Content, []byte("\n")) - 1; rows != 500*1440 {
			w.t.Errorf("the file has %d rows", rows)
		}
	})
}
