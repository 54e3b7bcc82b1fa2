package status

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/api"
)

var screenshots = flag.String("screenshots", "", "save pictures of the page in this `folder`")

func newBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	} else if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1400, 800),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WSURLReadTimeout(time.Minute))
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

func TestPageInBrowser(t *testing.T) {
	browser := newBrowser(t)
	for _, shape := range [][]int{{4, 4, 2, 1}, {800, 400, 40, 1}} {
		c := newFakeCluster(shape[0], shape[1:]...)
		c.trouble()
		mux := http.NewServeMux()
		c.services["root-0"].Register(mux)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/api/") && r.Header.Get("Authorization") != "Bearer secret" {
				api.WriteError(w, fault.New(fault.Unauthorized, "unknown token"))
				return
			}
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)

		run := func(actions ...chromedp.Action[chromedp.Void]) {
			t.Helper()
			if err := chromedp.Do(browser, actions...); err != nil {
				t.Fatalf("%d shards: %v", shape[0], err)
			}
		}
		await := func(condition string, args ...any) {
			t.Helper()
			run(chromedp.Poll[chromedp.Void](fmt.Sprintf(condition, args...)))
		}
		shows := func(text string) { t.Helper(); await("document.body.innerText.includes(%q)", text) }
		has := func(selector string, n int) {
			t.Helper()
			await("document.querySelectorAll(%q).length === %d", selector, n)
		}

		run(chromedp.Navigate(server.URL), chromedp.SendKeys("#token", "wrong\r"))
		shows("Not signed in: unknown token")
		run(chromedp.SendKeys("#token", "secret\r"))
		shows(fmt.Sprintf("1 of %d shards without a quorum", shape[0]))
		shows("storage-2-b is catching up: waits for storage-2-a")
		shows("</td><img src=x onerror=alert(1)>")
		shows("v1.2.3\t1,900,000\t2026-10-08\t2026-10-07\t400 GiB\t600 GiB")
		has("img", 0)
		has("#tree .dot", 3*shape[0]+shape[1]+shape[2]+1)
		has("#tree .dot.down", 2)
		has("#tree .shard.lost", 1)
		await("document.documentElement.scrollWidth <= innerWidth")
		if *screenshots != "" {
			picture, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
			if err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("status-%d.png", shape[0])), picture, 0o644); err != nil {
				t.Fatal(err)
			}
		}

		run(chromedp.Evaluate[chromedp.Void](`window.confirm = () => true; document.querySelector("button[value=q1]").click()`))
		shows("Cancelled q1.")
		has("#queries tbody tr", 1)
		server.Close()
		shows("No answer from this server")
	}
}
