// Package browser drives headless Chromium for tests of pages.
//
// The browser reaches only this machine, and the first action that fails ends the test:
//
//	tab := browser.Open(t)
//	tab.Shows("leaf-0")
package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "save pictures of pages in this `folder`")

// A Tab ends its test at the first action that fails.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// Open starts a browser that reaches only this machine. Without Chromium it skips the test, except in CI.
func Open(t *testing.T) *Tab {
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
	return &Tab{t, ctx}
}

// Do runs actions in order.
func (b *Tab) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// Await returns once a JavaScript condition holds.
func (b *Tab) Await(condition string, args ...any) {
	b.t.Helper()
	b.Do(chromedp.Poll[chromedp.Void](fmt.Sprintf(condition, args...)))
}

// Shows returns once the page shows text.
func (b *Tab) Shows(text string) {
	b.t.Helper()
	b.Await("document.body.innerText.includes(%q)", text)
}

// Has returns once n elements match a CSS selector.
func (b *Tab) Has(selector string, n int) {
	b.t.Helper()
	b.Await("document.querySelectorAll(%q).length === %d", selector, n)
}

// Screenshot saves a picture of the page, if the flag -screenshots names a folder.
func (b *Tab) Screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
