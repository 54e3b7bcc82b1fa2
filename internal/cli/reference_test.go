package cli

import (
	"strings"
	"testing"
)

func TestReference(t *testing.T) {
	const job = `--synthetic-series 20000 --match {plan="p07"} `
	for _, c := range []struct {
		args   string
		status int
		want   string
	}{
		{job + "--day 2026-01-01", 0, `"checksum":"fb8ee6b740d79ca7","missing_shards":[]}}`},
		{job + "--start 1767225600 --end 1767311999.999 --synthetic-values noise", 0, `"checksum":"2c9522833028549a"`},
		{"--synthetic-series 20 --match up --day today", 0, `{"trailer":{"status":"complete","series":0,`},
		{"--synthetic-series 20 --match * --day 2026-01-01", 0, `"series":20,`},
		{job, 2, "a range is needed"},
		{job + "--day today --match {", 2, "--match"},
		{job + "--day today --synthetic-values pink", 2, "mix or noise"},
		{"--synthetic-series -1 --match up --day today", 2, "from 0 to"},
		{"--match up --day today", 2, "synthetic-series"},
	} {
		var output strings.Builder
		status := Run(t.Context(), strings.Fields("reference "+c.args), &output, &output)
		if status != c.status || !strings.Contains(output.String(), c.want) {
			t.Errorf("%s: status %d, output %q", c.args, status, output.String())
		}
	}
}
