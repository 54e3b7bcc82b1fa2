package selector

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestParseExprAgreesWithPrometheus(t *testing.T) {
	long.Only(t)
	t.Parallel()
	random, p, valid := rand.New(rand.NewPCG(1, 2)), parser.NewParser(parser.Options{}), 0
	pick := func(some ...string) string { return some[random.IntN(len(some))] }
	matcher := func() string {
		return pick("a", "a", `"a b"`, "__name__", "on") + pick("=", "!=", "=~", "!~", " =~ # ,{\n") +
			pick(`""`, `"x"`, `".*"`, `".+"`, `"x|"`, "`\\b`", `'a,{b'`, `"("`)
	}
	selector := func() string {
		return pick("", "m") + pick("{"+matcher()+"}", "{"+matcher()+","+matcher()+",}", `{"n",`+matcher()+"}", "{"+matcher()+",,}", "{=~'a'}", "")
	}
	for range 20_000 {
		query := fmt.Sprintf(pick("%s + %s", "sum by (a, b) (%s) / rate(%s[5m] offset 1h)", "(%s @ 5 or\n%s offset 1m)[1h:]",
			`label_replace(%s, "a", "=~", "b", "{") unless topk(scalar(m{a!~"b"}), %s)`), selector(), selector())
		got, err := ParseExpr(p, query)
		want, wantErr := p.ParseExpr(query)
		if (err == nil) != (wantErr == nil) || err == nil && got.String() != want.String() {
			t.Fatalf("%s gives %v, %v, not %v, %v", query, got, err, want, wantErr)
		}
		if err == nil {
			valid++
		}
	}
	if valid < 1000 {
		t.Errorf("only %d queries were valid", valid)
	}
	for _, query := range []string{`m + m{a="b",c=~"("}`, `1 + {a=~".*"}`, `{a=~"x",,}`, `m{a=~}`} {
		_, err := ParseExpr(p, query)
		if _, want := p.ParseExpr(query); fmt.Sprint(err) != want.Error() {
			t.Errorf("%s gives %v, not %v", query, err, want)
		}
	}
}
