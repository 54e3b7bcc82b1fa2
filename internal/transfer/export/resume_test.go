package export

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestResumeDropsWorkFromBeforeTheEndOfItsRange(t *testing.T) {
	data := pastData(120)
	job := interruptThrough(t, apitest.Options{Data: data}, "out.native", 1, overBy)
	saved := savedBy(t, job)
	saved.Began = time.UnixMilli(overBy).Add(-time.Hour)
	if err := saved.store(filepath.Join(job.Out+files.UnfinishedSuffix, checkpointName)); err != nil {
		t.Fatal(err)
	}
	now := corrected(data, 0, 4999)
	requireResumed(t, job, apitest.Options{Data: now}, now)
}

func TestResumeDropsThePartOfAnEarlierPlan(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.native", 1)
	job.Planned = time.Now()
	now := corrected(data, 0, 0)
	if notices := requireResumed(t, job, apitest.Options{Data: now}, now); !strings.Contains(notices, "another plan") {
		t.Errorf("the notices are %q", notices)
	}
}

func TestResumeDropsWorkThatFollowedOtherRulesOfTheZone(t *testing.T) {
	data := apitest.Generate(120, 5000)
	job := interrupt(t, apitest.Options{Data: data}, "out.native", 1)
	saved := savedBy(t, job)
	saved.Spec.Query.ZoneRules = "AAAA"
	if err := saved.store(filepath.Join(job.Out+files.UnfinishedSuffix, checkpointName)); err != nil {
		t.Fatal(err)
	}
	now := corrected(data, 0, 0)
	if notices := requireResumed(t, job, apitest.Options{Data: now}, now); !strings.Contains(notices, "tzdata") {
		t.Errorf("the notices are %q", notices)
	}
}
