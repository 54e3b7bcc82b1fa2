package exportsim

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

// eachKind runs scenario for each kind of export, over an earlier one.
func eachKind(t *testing.T, scenario func(w *world, job export.Job)) {
	for kind, job := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			simulate(t, 1, small, func(w *world) {
				w.lastNight(job)
				scenario(w, job)
			})
		})
	}
}

func (w *world) requireLastNight() {
	w.t.Helper()
	w.requireHolds(w.through(apitest.Start + 10*60_000 - 1).Totals())
}

// dieAt has a run die as soon as its record is at the given stage.
func (w *world) dieAt(job export.Job, stage func(record s3test.Object) bool) {
	w.t.Helper()
	w.server("leaf-0").slowDown(100 * time.Millisecond) // so that some ranges are left
	w.start(job, 20, func(r *run) { w.stopWhen(r, stage) }).mustFail("")
	w.calmDown()
}

// finishOnly has a run deal with what an earlier one has left, and publish nothing of its own.
func (w *world) finishOnly(job export.Job) {
	w.t.Helper()
	job.Minimum.Series = new(int64(1000))
	w.start(job, 30, nil).mustFail("nothing is published")
}

func TestEveryKindOfStoreTakesAnExport(t *testing.T) {
	for name, quirks := range stores {
		t.Run(name, func(t *testing.T) {
			eachKind(t, func(w *world, job export.Job) {
				w.bucket.Quirks = quirks
				w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
				w.requireNoUploads()
			})
		})
	}
}

func TestAnOddAnswerToAnyOperationCostsOnlyTime(t *testing.T) {
	long.Only(t)
	operations := []string{
		"GetObject", "HeadObject", "PutObject", "DeleteObject", "ListObjectsV2", "ListMultipartUploads",
		"CreateMultipartUpload", "UploadPart", completion,
	}
	for _, operation := range operations {
		for name, oddity := range odditiesOf(operation) {
			t.Run(operation+"/"+name, func(t *testing.T) {
				t.Parallel()
				for _, job := range []export.Job{fromClient, singleFile} {
					simulate(t, 1, small, func(w *world) {
						w.lastNight(job)
						w.spoil(func(_ *http.Request, asked string, before int) s3test.Mishap {
							if asked != operation || before%3 != 0 {
								return nil
							}
							return oddity
						})
						w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
					})
				}
			})
		}
	}
}

func TestAnAnswerThatIsCutTwiceIsNotBelieved(t *testing.T) {
	for first := range 10 {
		simulate(t, 1, small, func(w *world) {
			w.lastNight(fromClient)
			w.spoil(func(_ *http.Request, operation string, before int) s3test.Mishap {
				if operation != "GetObject" || before < first || before > first+1 {
					return nil
				}
				return s3test.Cut
			})
			w.requireHolds(w.start(fromClient, 20, nil).mustSucceed().want)
		})
	}
}

func TestAnEarlierFileOfTheSameSizeIsNotTakenForTheNew(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.start(singleFile, 20, nil).mustSucceed()
		w.edit("manifest.json", func([]byte) []byte { return nil })
		w.edit(".native", func(content []byte) []byte { return make([]byte, len(content)) })
		w.spoil(func(_ *http.Request, operation string, before int) s3test.Mishap {
			if operation != completion || before > 0 {
				return nil
			}
			return claimCompletion
		})
		w.requireHolds(w.start(singleFile, 20, nil).mustSucceed().want)
	})
}

func TestACommitThatIsRefusedStaysForTheNextRun(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": 400, "InvalidRequest": 400, "AccessDenied": 403, "OperationAborted": 409} {
		t.Run(code, func(t *testing.T) {
			eachKind(t, func(w *world, job export.Job) {
				w.spoilAll(completion, s3test.Refuse(status, code))
				refused := w.start(job, 20, nil)
				refused.mustFail("the next run to " + job.Out + " finishes that first")
				w.calmDown()
				w.finishOnly(job)
				w.requireHolds(refused.want)
			})
		})
	}
}

func TestARunThatIsCancelledInItsCommitSaysSo(t *testing.T) {
	eachKind(t, func(w *world, job export.Job) {
		w.start(job, 20, func(r *run) {
			w.spoilAll(completion, func(http.ResponseWriter, *http.Request, http.Handler) { r.kill() })
		}).mustFail("may be half published")
	})
}

// dieWithAManifestOnItsWay has a run die when it sends its n-th change of the manifest, from 0.
func (w *world) dieWithAManifestOnItsWay(job export.Job, n int) (arrive func()) {
	arrived := make(chan struct{})
	w.start(job, 20, func(older *run) {
		w.spoil(func(r *http.Request, operation string, before int) s3test.Mishap {
			isOlder := r.Context().Value(senderKey{}) == older.process
			if !isOlder || before != n || operation == "GetObject" || !strings.HasSuffix(r.URL.Path, "manifest.json") {
				return nil
			}
			return func(answer http.ResponseWriter, r *http.Request, store http.Handler) {
				older.kill()
				<-arrived
				store.ServeHTTP(answer, r)
			}
		})
	}).mustFail("")
	return sync.OnceFunc(func() { close(arrived) })
}

func TestAManifestThatArrivesWhileItsCommitIsFinishedStays(t *testing.T) {
	long.Only(t)
	atEveryStep(t, func(w *world, step int) {
		w.lastNight(singleFile)
		arrive := w.dieWithAManifestOnItsWay(singleFile, 1) // which follows the placeholder
		defer arrive()
		w.requireHolds(w.start(singleFile, 30, func(r *run) { r.at(step, arrive) }).mustSucceed().want)
	})
}

// The manifest arrives once the next run has died too.
func TestALateManifestNeverLands(t *testing.T) {
	long.Only(t)
	for kind, job := range map[string]export.Job{"a folder": fromClient, "a file": singleFile} {
		for night, replaces := range map[string]bool{"the first export": false, "a later export": true} {
			t.Run(kind+"/"+night, func(t *testing.T) {
				t.Parallel()
				atEveryStep(t, func(w *world, step int) {
					if w.bucket.IgnoresDeleteCondition = true; replaces {
						w.lastNight(job)
					}
					arrive := w.dieWithAManifestOnItsWay(job, 0)
					newer := w.start(job, 30, func(r *run) { r.at(step, r.kill) })
					err := newer.wait()
					arrive()
					if w.calmDown(); err == nil { // and checkChange has seen the rest
						w.requireHolds(newer.want)
					}
				})
			})
		}
	}
}

// The release before wrote the record in version 1, and took the manifest away for its commit.
func TestARecordOfVersion1IsTakenUp(t *testing.T) {
	stages := map[string]func(s3test.Object) bool{"going on after": hasWork, "finishing an earlier run": isCommitting}
	for said, stage := range stages {
		t.Run(said, func(t *testing.T) {
			eachKind(t, func(w *world, job export.Job) {
				w.dieAt(job, stage)
				w.rewriteAsVersion1()
				w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
				if w.requireNoUploads(); w.events[said] == 0 {
					w.t.Errorf("the run did not say %q", said)
				}
			})
		})
	}
}

func TestALostCommitOfVersion1DoesNotBlockItsPrefix(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.lastNight(inCluster)
		w.dieAt(inCluster, isCommitting)
		w.rewriteAsVersion1()
		w.bucket.Restore(w.bucket.Objects())
		w.finishOnly(inCluster) // which leaves last night's files without a manifest
		w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
	})
}

func (w *world) rewriteAsVersion1() {
	w.editRecord(func(record fields) {
		var commit fields
		if json.Unmarshal(record["commit"], &commit) == nil {
			delete(commit, "guard")
			delete(commit, "earlier")
			record["commit"], _ = json.Marshal(commit) // it was JSON
			w.edit("manifest.json", func([]byte) []byte { return nil })
		}
	})
}
