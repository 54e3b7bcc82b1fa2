package fetch

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// A fakeServer returns a status, and the parts of a body. A part is text, or a pause. The last may be the answer's header instead.
type fakeServer func(*http.Request) (status int, parts []any)

type fakeServers map[string]fakeServer

func (servers fakeServers) RoundTrip(r *http.Request) (*http.Response, error) {
	status, parts := servers[r.URL.Host](r)
	if r.Context().Err() != nil {
		return nil, context.Cause(r.Context())
	}
	var header http.Header
	if n := len(parts); n > 0 {
		if header, _ = parts[n-1].(http.Header); header != nil {
			parts = parts[:n-1]
		}
	}
	body, w := io.Pipe()
	go func() {
		for _, part := range parts {
			if text, isText := part.(string); isText {
				_, _ = io.WriteString(w, text)
			} else if !timing.Sleep(r.Context(), part.(time.Duration)) {
				break
			}
		}
		w.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{StatusCode: status, Header: header, Body: body}, nil
}

// withServers runs a test on a simulated clock, and requires it to end within limit.
func withServers(t *testing.T, limit time.Duration, servers []fakeServer, test func(*testing.T, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		network, config := fakeServers{}, Config{}
		for i, server := range servers {
			host := string(rune('a'+i)) + ".invalid"
			network[host], config.Servers = server, append(config.Servers, "http://"+host)
		}
		client, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		client.Simulate(network)
		began := time.Now()
		if test(t, client); time.Since(began) > limit {
			t.Errorf("it took %v on the simulated clock", time.Since(began))
		}
	})
}

func answering(parts ...any) fakeServer {
	return func(*http.Request) (int, []any) { return http.StatusOK, parts }
}

func frozenServer(r *http.Request) (int, []any) {
	timing.Sleep(r.Context(), time.Hour)
	return http.StatusGatewayTimeout, nil
}

// except returns a server that leaves one path to another.
func (s fakeServer) except(path string, other fakeServer) fakeServer {
	return func(r *http.Request) (int, []any) {
		if r.URL.Path == path {
			return other(r)
		}
		return s(r)
	}
}

func refusing(status int, failure fault.Error) fakeServer {
	return func(r *http.Request) (int, []any) {
		_, _ = io.Copy(io.Discard, r.Body)
		return status, []any{string(result.ErrorLine(&failure))}
	}
}

func missingShards(shards ...int) fakeServer {
	var trailer result.Trailer
	for _, shard := range shards {
		trailer.Missing = append(trailer.Missing, result.MissingShard{Shard: shard})
	}
	return answeringJSON(trailer)
}

func answeringJSON(answer any) fakeServer {
	text, _ := json.Marshal(answer)
	return answering(string(text))
}

func TestAListGoesOnWhenItsServerFreezes(t *testing.T) {
	const begun, rest = `{"data":[{"a":"1"},{"a":"1","b":"2"},`, `{"a":"10"},{"b":"1"}],"status":"success"}`
	sound := answering(`{"data":[{"a":"0"},`, begun[len(`{"data":[`):], rest).except(trailerPath, missingShards())
	for name, c := range map[string]struct {
		servers []fakeServer
		limit   time.Duration
	}{
		"it freezes":    {[]fakeServer{fakeServer(frozenServer).except(SeriesPath, answering(begun, time.Hour)), sound}, 2 * pingSilence},
		"it is cut off": {[]fakeServer{answering(begun, `{"a":"10"}],"fault":{"code":"shard_unavailable"}}`), sound}, 0},
		"it is slow":    {[]fakeServer{answering(begun, time.Hour, rest), frozenServer}, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withServers(t, c.limit, c.servers, func(t *testing.T, client *Client) {
				var got []string
				err := client.ListSeries(t.Context(), everything(), func(labels map[string]string) bool {
					got = append(got, labels["a"]+"/"+labels["b"])
					return true
				})
				if want := []string{"1/", "1/2", "10/", "/1"}; err != nil || !slices.Equal(got, want) {
					t.Errorf("got %q, %v", got, err)
				}
			})
		})
	}
}

func TestAnOrderLeavesAFrozenServer(t *testing.T) {
	withServers(t, pingSilence, []fakeServer{frozenServer, answering(`"done"`)}, func(t *testing.T, client *Client) {
		var answer string
		if err := client.Order(t.Context(), "/ticket", Form("/order", nil), &answer); err != nil || answer != "done" {
			t.Errorf("got %q, %v", answer, err)
		}
	})
}

func TestAnOrderOutwaitsThoseThatOvertakeIt(t *testing.T) {
	const rivals = 200 // which take far longer than the client's patience with failures
	refusal, refusals := refusing(http.StatusPreconditionRequired, fault.Error{Code: fault.Unavailable, Reason: fault.TicketNeeded}), 0
	busy := func(r *http.Request) (int, []any) {
		if refusals++; refusals > rivals {
			return answering(`"done"`)(r)
		}
		time.Sleep(time.Second)
		status, parts := refusal(r)
		return status, append(parts, http.Header{writeproto.OvertakenHeader: {"true"}, writeproto.AdminTicketHeader: {"next"}})
	}
	withServers(t, rivals*(time.Second+maxOvertakenPause), []fakeServer{answering(`"ticket"`).except("/order", busy)}, func(t *testing.T, client *Client) {
		var answer string
		if err := client.Order(t.Context(), "/ticket", Form("/order", nil), &answer); err != nil || answer != "done" {
			t.Errorf("got %q, %v", answer, err)
		}
	})
}

func TestAServerThatHasNotReachedTheOthersIsNotBelieved(t *testing.T) {
	cutOff := refusing(http.StatusBadRequest, fault.Error{Code: fault.BadRequest, Reason: fault.Unreached})
	withServers(t, 0, []fakeServer{cutOff, answering("{}")}, func(t *testing.T, client *Client) {
		if err := client.ReadJSON(t.Context(), Form("/cancel", nil), new(struct{})); err != nil {
			t.Error(err)
		}
	})
	withServers(t, 0, []fakeServer{cutOff, cutOff}, func(t *testing.T, client *Client) {
		if err := client.ReadJSON(t.Context(), Form("/cancel", nil), new(struct{})); !fault.Is(err, fault.BadRequest) {
			t.Errorf("two such servers give %v", err)
		}
	})
}

func TestAPartialLineageIsNotBelievedBesideAWholeOne(t *testing.T) {
	servers := []fakeServer{answeringJSON(result.Lineage{Partial: true}), frozenServer, answeringJSON(result.Lineage{Began: 7})}
	for _, ask := range []func(*Client, context.Context) (result.Lineage, error){(*Client).Lineage, (*Client).LineageAtStart} {
		withServers(t, spareSilence, servers, func(t *testing.T, client *Client) {
			if lineage, err := ask(client, t.Context()); err != nil || lineage.Began != 7 || client.newAttempts(0).index != 2 {
				t.Errorf("got %+v, %v, and the next request goes to %s", lineage, err, client.newAttempts(0).server())
			}
		})
	}
}

func TestAChangeIsWithdrawnFromACutOffServerAndGoesToASpare(t *testing.T) {
	var got []string
	cutOff := refusing(http.StatusServiceUnavailable, fault.Error{Code: fault.ShardUnavailable, Shards: []int{1}})
	spare := fakeServer(func(r *http.Request) (int, []any) {
		got = append(got, r.URL.Path)
		return http.StatusNoContent, nil
	})
	for missed, want := range map[int][]string{0: {writeproto.WithdrawPath, writeproto.Path}, 1: nil} {
		got = nil
		withServers(t, 0, []fakeServer{cutOff, spare.except(trailerPath, missingShards(missed))}, func(t *testing.T, client *Client) {
			err := client.Write(t.Context(), []byte("samples"))
			if !slices.Equal(got, want) || want != nil && err != nil || want == nil && !fault.Is(err, fault.ShardUnavailable) {
				t.Errorf("a spare that misses shard %d got %q: %v", missed, got, err)
			}
		})
	}
}

func TestARootThatMissesShardsDoesNotNameTheWorkers(t *testing.T) {
	root := func(workers string, missed ...int) fakeServer {
		var found task.Workers
		for name := range strings.FieldsSeq(workers) {
			found.Workers = append(found.Workers, task.Worker{Name: name})
		}
		return answeringJSON(found).except(trailerPath, missingShards(missed...))
	}
	check := func(t *testing.T, client *Client) {
		if found, err := client.Workers(t.Context(), "http://store.invalid/lake"); err != nil || found.Workers[0].Name != "root-1" {
			t.Errorf("got %+v, %v", found, err)
		}
	}
	for _, cutOff := range []string{"root-0", "root-0 leaf-0"} {
		slow := root(cutOff).except(trailerPath, frozenServer)
		withServers(t, 0, []fakeServer{root(cutOff, 0, 1), root("root-1")}, check)
		withServers(t, opinionLimit, []fakeServer{slow, root("root-1")}, check)
		withServers(t, opinionLimit, []fakeServer{slow, root("root-1", 0)}, check)
		withServers(t, opinionLimit, []fakeServer{root("root-1"), slow}, check)
	}
}

func TestAnOfferThatAProxyHasLostIsMadeAgain(t *testing.T) {
	offers := 0
	proxy := answering().except(writeproto.Path, func(r *http.Request) (int, []any) {
		if offers++; offers == 1 {
			return frozenServer(r)
		}
		return http.StatusNoContent, nil
	})
	withServers(t, lastOfferLimit+maxPause, []fakeServer{proxy}, func(t *testing.T, client *Client) {
		if err := client.Write(t.Context(), []byte("samples")); err != nil {
			t.Error(err)
		}
	})
}
