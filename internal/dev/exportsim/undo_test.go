package exportsim

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

// spoilLastFile has mishap answer each completion of the last of four ranges, or of a single file.
func (w *world) spoilLastFile(mishap s3test.Mishap) {
	w.spoil(func(r *http.Request, operation string, _ int) s3test.Mishap {
		if operation != completion || !strings.Contains(r.URL.Path, "part-0003") && !strings.HasSuffix(r.URL.Path, ".native") {
			return nil
		}
		return mishap
	})
}

func TestAFileThatCannotBeMadeLeavesTheEarlierExport(t *testing.T) {
	for name, mishap := range map[string]s3test.Mishap{"lost": expire, "only claimed": claimCompletion} {
		t.Run(name, func(t *testing.T) {
			eachKind(t, func(w *world, job export.Job) {
				if !job.InCluster {
					job.Parallel = 4
				}
				w.spoilLastFile(mishap)
				w.start(job, 20, nil).mustFail("holds the earlier export, as before")
				w.calmDown()
				w.requireLastNight()
				w.requireNoUploads()
				w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
			})
		})
	}
}

func TestAFileOfAnotherSizeIsNotPublished(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.lastNight(inCluster)
		w.spoilAll("HeadObject", func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
			sound := httptest.NewRecorder()
			store.ServeHTTP(sound, r)
			if maps.Copy(answer.Header(), sound.Header()); strings.Contains(r.URL.Path, "part-0001") {
				answer.Header().Set("Content-Length", "4")
			}
			answer.WriteHeader(sound.Code)
		})
		w.start(inCluster, 20, nil).mustFail("holds the earlier export, as before")
		w.requireLastNight()
	})
}

func TestADriverStopsAtEveryStepOfAnUndo(t *testing.T) {
	long.Only(t)
	for kind, job := range map[string]export.Job{"a folder": inCluster, "a file": singleFile} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, step int) {
				w.lastNight(job)
				var once sync.Once
				w.start(job, 20, func(r *run) {
					w.spoilLastFile(func(answer http.ResponseWriter, request *http.Request, store http.Handler) {
						once.Do(func() { r.at(r.stepsMade()+step, func() { r.freeze(); r.kill() }) })
						expire(answer, request, store)
					})
				}).mustFail("")
				w.finishOnly(job)
				w.calmDown()
				w.requireLastNight()
			})
		})
	}
}

// A dead run's completion of one file arrives just when its successor has undone the commit for the loss of another.
func TestALateCompletionDoesNotSpoilAnUndo(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.lastNight(inCluster)
		arrive := make(chan struct{})
		w.start(inCluster, 20, func(older *run) {
			w.spoil(func(r *http.Request, operation string, _ int) s3test.Mishap {
				isFirst, isOlder := strings.Contains(r.URL.Path, "part-0000"), r.Context().Value(senderKey{}) == older.process
				switch {
				case operation == completion && isFirst && isOlder:
					return func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
						older.kill()
						<-arrive
						store.ServeHTTP(answer, r)
					}
				case operation == completion && isFirst:
					return s3test.Empty
				case operation == completion && strings.Contains(r.URL.Path, "part-0003") && !isOlder:
					return expire
				case operation == completion && isOlder && !strings.Contains(r.URL.Path, "incomplete-"):
					return s3test.Empty
				case operation == "DeleteObject" && strings.Contains(r.URL.Path, "incomplete-"):
					return func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
						store.ServeHTTP(answer, r)
						close(arrive)
						time.Sleep(time.Second)
					}
				}
				return nil
			})
		}).mustFail("")
		w.finishOnly(inCluster)
		w.requireLastNight()
	})
}

// A store may show an object only a moment after it has ceased to know its upload.
func TestACommitIsNotUndoneIfItsFilesAreThere(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		hidden := make(map[string]bool)
		w.spoil(func(r *http.Request, operation string, before int) s3test.Mishap {
			switch key := r.URL.Path; {
			case operation == completion && !strings.Contains(key, "incomplete-") && before == 0 && len(hidden) == 0:
				hidden[key] = true
				return func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
					time.Sleep(time.Second) // until the other files are made
					s3test.CarriedOut(s3test.Refuse(http.StatusNotFound, "NoSuchUpload"))(answer, r, store)
				}
			case operation == "HeadObject" && hidden[key]:
				hidden[key] = false
				return s3test.Refuse(http.StatusNotFound, "NoSuchKey")
			}
			return nil
		})
		w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
	})
}
