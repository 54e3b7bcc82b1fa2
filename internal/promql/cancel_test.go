package promql_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

var errCancelled = errors.New("cancelled")

// runOnRoot runs req, with working as the root's Env.Working. No tier below notices what that returns,
// as when their frames have all come. It also returns how many records the root has read.
func runOnRoot(t *testing.T, below *tree, req stream.Query, working func(read int) error) (read int, err error) {
	req.Shards = []int{0}
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatalf("%s: %v", req.PromQL, err)
	}
	env := below.env()
	env.Working = func() error { return working(read) }
	source := plan.Open(env, req.Request, func(req stream.Request) stream.Source { return counting{below.below(req), &read} })
	defer source.Close()
	for err == nil {
		_, err = source.Next()
	}
	return read, err
}

type counting struct {
	stream.Source
	records *int
}

func (c counting) Next() (stream.Record, error) {
	*c.records++
	return c.Source.Next()
}

// everyOperation returns a query for each function and operator, with x as its input.
func everyOperation(x string) (queries []string) {
	for _, name := range slices.Sorted(maps.Keys(parser.Functions)) {
		f := parser.Functions[name]
		args := make([]string, len(f.ArgTypes))
		for i, kind := range f.ArgTypes {
			args[i] = map[parser.ValueType]string{
				parser.ValueTypeVector: x, parser.ValueTypeMatrix: x + "[3m:1m]",
				parser.ValueTypeScalar: "0.5", parser.ValueTypeString: `"a"`,
			}[kind]
		}
		call := name + "(" + strings.Join(args, ", ") + ")"
		if f.ReturnType == parser.ValueTypeScalar {
			call = "vector(" + call + ")"
		}
		if _, err := promql.Parser.ParseExpr(call); err == nil && strings.Contains(call, x) {
			queries = append(queries, call)
		}
	}
	for op := range strings.FieldsSeq("+ - * / % ^ atan2 == != < <= > >= and or unless") {
		queries = append(queries, x+" "+op+" "+x)
	}
	for op := range strings.FieldsSeq(`sum( avg( min( max( count( group( stddev( stdvar( quantile(0.5, topk(9, bottomk(9, count_values("v", -(`) {
		queries = append(queries, op+x+")")
	}
	return append(queries, x+" * on () group_left vector(2)", "histogram_quantile(0.5, "+x+")")
}

func TestTheRootNoticesACancellationInEveryOperation(t *testing.T) {
	t.Parallel()
	const series, mostUnchecked = 600, 100
	all := meters(series, 4, func(meter int) float64 { return float64(meter) })
	for _, operation := range everyOperation("(max by (id) (m))") {
		for _, query := range []string{operation, "(" + operation + ") > Inf"} {
			req := stream.Query{PromQL: query, Step: minute, Request: stream.Request{Start: 2 * minute, End: 3 * minute}}
			checked, longest := 0, 0
			read, err := runOnRoot(t, newTree(all, 1), req, func(read int) error {
				checked, longest = read, max(longest, read-checked)
				if read > series/2 {
					return errCancelled
				}
				return nil
			})
			if longest = max(longest, read-checked); !errors.Is(err, errCancelled) || longest > mostUnchecked {
				t.Errorf("%s reads %d records without a check, and ends with: %v", query, longest, err)
			}
		}
	}
}

// Each query has read all its input when it begins the work, of which its reports are a measure.
func TestWorkOnWhatIsHeldIsReported(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(5, 6))
	all := meters(300, 1000, func(int) float64 { return r.Float64() })
	const bucketed = `label_replace(m, "le", "$1", "id", "(.*)")`
	for query, least := range map[string]int{
		"quantile(0.5, m)":          100,
		"topk(300, m)":              100,
		`count_values("v", max(m))`: 50,
		"histogram_quantile(0.5, max by (le) (" + bucketed + "))": 15,
		"last_over_time(absent(none)[10d:1s] @ 0)":                100,
		"quantile_over_time(0.5, sin(vector(time()))[1d:1s] @ 0)": 70,
		"mad_over_time(sin(vector(time()))[1d:1s] @ 0)":           200,
	} {
		req := stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: 999 * minute}}
		reports := map[int]int{} // by the records read
		read, _ := runOnRoot(t, newTree(all, 1), req, func(read int) error { reports[read]++; return nil })
		if reports[read] < least {
			t.Errorf("%s makes %d reports after its last input, want %d", query, reports[read], least)
		}
	}
}

func TestASortStopsAtOnceWhenItIsCancelled(t *testing.T) {
	t.Parallel()
	for _, function := range []string{"quantile_over_time(0.5, ", "mad_over_time("} {
		calls := func(function string, cancelAt int) (n int, err error) {
			req := stream.Query{PromQL: function + "sin(vector(time()))[2d:1s])"}
			_, err = runOnRoot(t, newTree(nil, 1), req, func(int) error {
				if n++; n == cancelAt {
					return errCancelled
				}
				return nil
			})
			return n, err
		}
		unsorted, _ := calls("stddev_over_time(", -1)
		if n, err := calls(function, unsorted+50); !errors.Is(err, errCancelled) || n != unsorted+50 {
			t.Errorf("%s ends at report %d, and not %d, with: %v", function, n, unsorted+50, err)
		}
	}
}

// What a step allocates may still be there at the next, so it must be reserved or be used again.
// The test is not parallel, since it measures the heap.
func TestNoRangeFunctionAllocatesAtEachStep(t *testing.T) {
	const samples, steps = 50_000, 20
	tree := newTree(nil, 1)
	allocated := func(query string, steps int64) int64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if _, _, err := tree.query(stream.Query{PromQL: query, Step: 1000, Request: stream.Request{End: (steps - 1) * 1000}}); err != nil {
			t.Fatalf("%s: %v", query, err)
		}
		runtime.ReadMemStats(&after)
		return int64(after.TotalAlloc - before.TotalAlloc)
	}
	for _, query := range everyOperation("vector(time())") {
		if !strings.Contains(query, "[3m:1m]") {
			continue
		}
		query = strings.Replace(query, "[3m:1m]", fmt.Sprintf("[%ds:1s]", samples), 1)
		if more := allocated(query, steps) - allocated(query, 2); more > tree.peak {
			t.Errorf("%s allocates %d bytes for its later steps, and reserves %d", query, more, tree.peak)
		}
	}
}

// One such comparison can take milliseconds, with long values or many labels.
func TestASortByLabelsBelowAFunctionReportsEachComparison(t *testing.T) {
	t.Parallel()
	const series = 300
	all := meters(series, 1, func(int) float64 { return 1 })
	reports := 0
	_, _ = runOnRoot(t, newTree(all, 1), stream.Query{PromQL: `abs(sort_by_label(m, "id"))`}, func(int) error { reports++; return nil })
	if reports < series {
		t.Errorf("the sort of %d series makes %d reports", series, reports)
	}
}
