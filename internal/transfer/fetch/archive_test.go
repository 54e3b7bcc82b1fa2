package fetch_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

type place string

func (p place) String() string { return string(p) }

func (place) Head(context.Context) (catalog.Head, string, error) {
	return catalog.Head{RunID: "own"}, "tag", nil
}

func TestAPlaceIsTheArchiveUnlessItsNameOrTheNodesSayOtherwise(t *testing.T) {
	own, other := catalog.Mark{RunID: "own"}, catalog.Mark{RunID: "other"}
	mirror := catalog.Mark{RunID: "own", Holders: []catalog.Holder{{ID: "new"}}}
	for name, c := range map[string]struct {
		place place
		marks []catalog.Mark
		want  string
	}{
		"a whole bucket":          {"s3://lake", []catalog.Mark{own, own, own}, "grid"},
		"another prefix":          {"s3://lake/mirror", []catalog.Mark{own, own, own}, ""},
		"a folder":                {"lake", []catalog.Mark{own, own, own}, ""},
		"another store":           {"s3://lake", []catalog.Mark{other, other}, ""},
		"a mirror in another":     {"s3://lake", []catalog.Mark{mirror, mirror}, ""},
		"two nodes are set wrong": {"s3://lake", []catalog.Mark{other, other, own}, "grid"},
		"one node answers":        {"s3://lake", []catalog.Mark{other}, "grid"},
	} {
		t.Run(name, func(t *testing.T) {
			answers := map[string]any{catalog.ArchivePath: catalog.Archive{URL: "s3://lake/", Holder: "grid"}}
			answers[catalog.MarksPath] = c.marks
			mux := http.NewServeMux()
			for path, answer := range answers {
				mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
			}
			server := httptest.NewServer(mux)
			defer server.Close()
			client, err := fetch.New(fetch.Config{Servers: []string{server.URL}})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if holder, err := client.ArchiveHolder(t.Context(), c.place); holder != c.want || err != nil {
				t.Errorf("the holder is %q, not %q: %v", holder, c.want, err)
			}
		})
	}
}
