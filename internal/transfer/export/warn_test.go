package export

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
)

func TestAResumedExportThatIsNotComparedWarns(t *testing.T) {
	data := pastData(120)
	job := interrupt(t, apitest.Options{Data: data}, "out.native", 1)
	var warnings string
	job.Warn = func(message string) { warnings += message }
	requireResumed(t, job, apitest.Options{Data: data}, data)
	if !strings.Contains(warnings, "are not compared with the cluster") || strings.Contains(warnings, "going on") {
		t.Errorf("the warnings are %q", warnings)
	}
}
