package influx

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"kestrelgrid.example/sluice/internal/format/gateway"
)

// decodeAll returns a line of text for each sample and each refusal.
func decodeAll(t testing.TB, message string, options Options) (results []string) {
	for d := NewDecoder([]byte(message), options); ; {
		key, samples, err := d.Next()
		if errors.Is(err, io.EOF) {
			return results
		}
		if refusal, ok := errors.AsType[*gateway.Refusal](err); ok {
			results = append(results, fmt.Sprintf("%s: %v", refusal.Reason, refusal))
			continue
		}
		if err := key.Validate(); err != nil {
			t.Fatalf("the key %q is not valid: %v", key, err)
		}
		results = append(results, fmt.Sprintf("%v %s @%d", key, strconv.FormatFloat(samples.Values[0], 'f', -1, 64), samples.Times[0]))
	}
}

func TestScript(t *testing.T) {
	datadriven.RunTest(t, "testdata/lines", func(t *testing.T, d *datadriven.TestData) string {
		var precision, database, policy string
		d.MaybeScanArgs(t, "precision", &precision)
		d.MaybeScanArgs(t, "db", &database)
		d.MaybeScanArgs(t, "rp", &policy)
		unit, err := ParsePrecision(precision)
		if err != nil {
			return err.Error()
		}
		message := strings.NewReplacer("<CR>", "\r", "<BOM>", "\uFEFF", "<F8>", "\xF8").Replace(d.Input)
		return strings.Join(decodeAll(t, message, Options{Precision: unit, Now: 777, Database: []byte(database), Policy: []byte(policy)}), "\n")
	})
}

func TestALineOverALimitIsRefusedByItself(t *testing.T) {
	var tags strings.Builder
	for i := range 256 {
		fmt.Fprintf(&tags, ",t%d=1", i)
	}
	for want, line := range map[string]string{
		"limit of 262144 bytes": `m a="` + strings.Repeat("\n", MaxLineBytes) + `"`,
		"limit of 10000 fields": "m " + strings.Repeat("a=1,", MaxFields) + "a=1",
		"limit of 256 labels":   "m" + tags.String() + " a=1",
		"limit of 30720 bytes":  "m,t=" + strings.Repeat("x", 20<<10) + " " + strings.Repeat("a", 20<<10) + "=1",
	} {
		got := decodeAll(t, line+"\nm b=2", Options{Precision: 1})
		if len(got) != 2 || !strings.Contains(got[0], want) || got[1] != `{__name__="m_b"} 2 @0` {
			t.Errorf("want a refusal for the %s, and then the next line; got %.200q", want, got)
		}
	}
}

var seeds = []string{
	"m,a=b,c=d x=1,y=-2.5e3,z=3i,u=4u,b=t 1767225600000000000\nm value=1\r\n",
	"# a=\"\n m\\ \\,,a\\==\\  s=\"x\n\\\"y\",v=1 -1\nm,t=\"x f=1\nm s=\"\" 5",
	"m x=9007199254740993i,y=0x1p-2,z=1_0 +1\nm x=1 \nm,é=ü x=.5",
}

// FuzzDecoder checks the short way against the parser, and the splitter against the parser's own idea of lines.
func FuzzDecoder(f *testing.F) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	options := Options{Precision: Precision(time.Microsecond), Now: 777}
	f.Fuzz(func(t *testing.T, message string) {
		for lines := (splitter{rest: []byte(message)}); len(lines.rest) > 0; {
			line, _ := lines.next()
			short, full := NewDecoder(nil, options), NewDecoder(nil, options)
			if !short.readUsual(line) {
				continue
			}
			if err := full.parse(line); err != nil || stateOf(short) != stateOf(full) {
				t.Fatalf("%q is %s, but for the parser %s, with the error %v", line, stateOf(short), stateOf(full), err)
			}
		}
		results := decodeAll(t, message, options)
		isTimeOrLimit := func(result string) bool {
			return strings.Contains(result, ": the time ") || strings.Contains(result, "the limit of")
		}
		if want, isValid := countFields(message); isValid && !strings.Contains(message, "\uFEFF") && !slices.ContainsFunc(results, isTimeOrLimit) {
			if len(results) != want || slices.ContainsFunc(results, func(r string) bool { return strings.HasPrefix(r, "malformed") }) {
				t.Fatalf("the parser finds %d fields, and the decoder %q", want, results)
			}
		}
	})
}

func stateOf(d *Decoder) string {
	err := d.labels.Seal()
	key, _ := d.labels.Key(d.measurement, "", nil)
	return fmt.Sprint(err, key, d.fields, d.time)
}

// countFields gives the parser a whole message.
func countFields(message string) (count int, isValid bool) {
	for parser := lineprotocol.NewDecoderWithBytes([]byte(message)); parser.Next(); {
		name, _, err := parser.NextField()
		for ; name != nil; name, _, err = parser.NextField() {
			count++
		}
		if _, badTime := parser.TimeBytes(); err != nil || badTime != nil {
			return 0, false
		}
	}
	return count, true
}

func BenchmarkDecoder(b *testing.B) {
	var message []byte
	const lines, fields = 1000, 3
	for n := range lines {
		message = fmt.Appendf(message, "grid,device=meter-%d,feeder=f%d,phase=L%d,plan=p%02d,region=r%d,substation=s%d amperes=%v,volts=%v,watts=%di 1767225600000000000\n",
			n*7919, n/20, n%3, n%50, n%7, n/200, float64(n%300)/10, 220+float64(n%200)/8, n*13)
	}
	for b.Loop() {
		d := NewDecoder(message, Options{Precision: 1, Database: []byte("grid")})
		for range lines * fields {
			if _, _, err := d.Next(); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lines*fields), "ns/sample")
}
