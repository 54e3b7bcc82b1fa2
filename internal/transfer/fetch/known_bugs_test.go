package fetch

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// evaluatorWithout serves empty answers to PromQL from a root that cannot reach some shards.
func evaluatorWithout(t *testing.T, shards ...int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == trailerPath {
			var opinion result.Trailer
			for _, shard := range shards {
				opinion.Missing = append(opinion.Missing, result.MissingShard{Shard: shard})
			}
			_ = json.NewEncoder(w).Encode(opinion)
			return
		}
		if len(shards) > 0 {
			w.Header().Set(result.MissingShardsHeader, result.JoinShards(shards, ","))
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "warnings": result.PartialWarnings(shards, nil, 2)})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAPartialEvaluationTurnsToARootThatReachesTheShards(t *testing.T) {
	knownbug.Expect(t, "it stays with the cut-off root", func(t *testing.T) {
		client, err := New(Config{Servers: []string{evaluatorWithout(t, 0, 1), evaluatorWithout(t)}, Notify: func(string) {}})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		request := Form("/api/v1/query", url.Values{"query": {"count(volts)"}, "allow_partial": {"true"}})
		answer, err := client.Evaluate(t.Context(), request, nil, func(Element) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		if answer.IsPartial() {
			t.Errorf("it stays with the cut-off root: %q", answer.Warnings)
		}
	})
}

func TestTheManualsNginxSendsWithdrawalsWhereItSendsWrites(t *testing.T) {
	knownbug.Expect(t, "withdrawals go with the reads", func(t *testing.T) {
		manual, err := os.ReadFile("../../../docs/proxies.md")
		if err != nil {
			t.Fatal(err)
		}
		location := regexp.MustCompile(`location ~ (\S+) \{\s+proxy_pass http://sluice_writes;`).FindSubmatch(manual)
		if location == nil {
			t.Fatal("the manual has no location for writes")
		}
		if !regexp.MustCompile(string(location[1])).MatchString(writeproto.WithdrawPath) {
			t.Errorf("withdrawals go with the reads, since %s does not match %s", writeproto.WithdrawPath, location[1])
		}
	})
}

func TestAnUnconfirmedExportTurnsToARootThatHasAQuorum(t *testing.T) {
	knownbug.Expect(t, "it takes the old copy of the shards [1]", func(t *testing.T) {
		// The cut-off root has an unconfirmed copy of shard 1, from before any of its samples.
		gap, unconfirmed := stream.AppendGap(nil, 1, series.Cursor{}), stream.AppendUnconfirmed(nil, 1)
		data, query := apitest.Generate(200, 10), everything()
		cutOff := apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{1: {}}, Tamper: func(frame []byte) {
			copy(frame, bytes.Replace(frame, gap, unconfirmed, 1))
		}})
		query.AllowPartial, query.AllowUnconfirmed = true, true
		trailer, _, err := drain(t, Config{Servers: []string{cutOff.URL, rootWithout(t, data, series.Cursor{}).URL}}, query)
		if err != nil {
			t.Fatal(err)
		}
		if trailer.Totals != data.Totals() {
			t.Errorf("it takes the old copy of the shards %v", trailer.Unconfirmed)
		}
	})
}
