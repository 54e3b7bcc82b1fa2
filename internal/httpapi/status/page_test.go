package status

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/browser"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
)

func TestPageInBrowser(t *testing.T) {
	long.Only(t)
	tab := browser.Open(t)
	for _, shape := range [][]int{{4, 4, 2, 1}, {800, 400, 40, 1}} {
		c := newFakeCluster(shape[0], shape[1:]...)
		c.trouble()
		mux := route.NewMux()
		c.services["root-0"].Register(mux)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := r.Header.Get("Authorization")
			isAllowed := token == "Bearer operator" || token == "Bearer secret" && !strings.Contains(r.URL.Path, "/admin/")
			if strings.HasPrefix(r.URL.Path, "/api/") && !isAllowed {
				respond.Error(w, fault.New(fault.Unauthorized, "unknown token"))
				return
			}
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)

		run, await, shows, has := tab.Do, tab.Await, tab.Shows, tab.Has
		run(chromedp.Navigate(server.URL), chromedp.SendKeys("#token", "wrong\r"))
		shows("Not signed in: unknown token")
		run(chromedp.SendKeys("#token", "secret\r"))
		shows(fmt.Sprintf("1 of %d shards without a quorum", shape[0]))
		shows("storage-2-b is catching up: waits for storage-2-a")
		shows("sluice override --server URL --all --accept-data-loss")
		shows("The map's placers: storage-0-a, storage-0-b, storage-0-c, root-0.")
		shows("</td><img src=x onerror=alert(1)>")
		shows("v1.2.3\t1,900,000\t2026-10-08\t2026-10-07\t400 GiB\t600 GiB")
		has("img", 0)
		has("#tree .dot", 3*shape[0]+shape[1]+shape[2]+1)
		has("#tree .dot.down", 2)
		has("#tree .shard.lost", 1)
		await("document.documentElement.scrollWidth <= innerWidth")
		tab.Screenshot(fmt.Sprint("status-", shape[0]))

		run(chromedp.Evaluate[chromedp.Void](`window.confirm = () => true; window.prompt = () => "operator";
			document.querySelector("button[value=q1]").click()`))
		shows("Cancelled q1.")
		has("#queries tbody tr", 1)
		server.Close()
		shows("No answer from this server")
	}
}
