package promql_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// Nothing can cancel a compilation, and its memory is reserved by the query's length.
// The test is not parallel, since it counts allocations.
func TestAChainOfOperatorsCompilesInTimeThatGrowsNoFasterThanItsSquare(t *testing.T) {
	links := []string{
		"%s or m", "m or (%s)", "%s or on (a) m", "%s or ignoring (k) m", "%s and m", "%s unless m", "(%s) + m",
		"(%s) * on (a) group_left (k) m", "sum without (z) (%s or m)", "abs(%s or m)", "sort(%s) or m",
		`label_replace(%s or m, "k", "v", "", "")`, "last_over_time((%s or abs(m))[2m:1m])",
	}
	tops := []string{
		"%s", "sum(abs(%s))", `sum(label_replace(%s, "k", "v", "", ""))`, `sum(label_join(%s, "k", "", "a"))`,
		"sum((%s) * on (a) group_left (k, l) m)", "last_over_time((%s)[2m:1m])",
	}
	for _, link := range links {
		for _, top := range tops {
			allocations := func(length int) float64 {
				chain := "m"
				for range length {
					chain = fmt.Sprintf(link, chain)
				}
				return testing.AllocsPerRun(1, func() {
					if _, err := promql.Compile(stream.Query{PromQL: fmt.Sprintf(top, chain)}, selector.Unlimited()); err != nil {
						t.Fatal(err)
					}
				})
			}
			if short, long := allocations(8), allocations(16); long > 4*short {
				t.Errorf("%s: 8 links take %.0f allocations, and 16 take %.0f", strings.Replace(top, "%s", link, 1), short, long)
			}
		}
	}
}

// It took over 14 s. Processor time, unlike the clock's, does not depend on what else the machine runs.
func TestManyLabelsAboveAChainCompileQuickly(t *testing.T) {
	labels := make([]string, 1800)
	for i := range labels {
		labels[i] = fmt.Sprint("l", i)
	}
	query := fmt.Sprintf("sum((%s m) * on (a) group_left (%s) m)", strings.Repeat("m or ", 130), strings.Join(labels, ","))
	var before, after syscall.Rusage
	began := syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	_, err := promql.Compile(stream.Query{PromQL: query}, selector.Unlimited())
	if err := errors.Join(began, err, syscall.Getrusage(syscall.RUSAGE_SELF, &after)); err != nil {
		t.Fatal(err)
	}
	if took := time.Duration(after.Utime.Nano() - before.Utime.Nano()); took > 3*time.Second {
		t.Errorf("it takes %v", took)
	}
}
