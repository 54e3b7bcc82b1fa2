package fetch

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

const (
	// A server's site is asked for once, for up to siteLimit. Parallel streams wait siteWait for the answers, which
	// is enough for the servers of the client's own site.
	siteLimit, siteWait = 5 * time.Second, 50 * time.Millisecond
	healthyPath         = "/-/healthy"
)

// sites knows the data centre of each of a client's servers, if the cluster has any.
//
// A client is given the roots of all sites, its own first. It spreads its streams and tasks only over those in the site
// of the root that answered last, since a result from any other would cross between sites. The rest are its spares.
type sites struct {
	byServer sync.Map // a server's URL to its site
	ask      sync.Once
	// known is closed once the other servers have answered, or siteWait has passed.
	known chan struct{}
}

// siteOf returns "" unless the server has named its site.
func (c *Client) siteOf(server string) string {
	site, _ := c.sites.byServer.Load(server)
	name, _ := site.(string)
	return name
}

// noteSite takes the site from a server's response. The first one starts asking the other servers.
func (c *Client) noteSite(r *http.Request, response *http.Response) {
	site, err := url.QueryUnescape(response.Header.Get(result.SiteHeader))
	if site == "" || err != nil {
		return
	}
	for _, server := range c.config.Servers {
		if u, _ := url.Parse(server); u.Host == r.URL.Host { // New has checked it
			c.sites.byServer.Store(server, site)
		}
	}
	c.sites.ask.Do(func() { go c.askSites() })
}

func (c *Client) askSites() {
	done := sync.OnceFunc(func() { close(c.sites.known) })
	defer done()
	defer time.AfterFunc(siteWait, done).Stop()
	ctx, cancel := context.WithTimeout(context.Background(), siteLimit)
	defer cancel()
	var asking sync.WaitGroup
	for _, server := range c.config.Servers {
		if c.siteOf(server) == "" { // one that does not answer stays a spare
			asking.Go(func() { _ = c.tell(ctx, server, Request{Method: http.MethodGet, Path: healthyPath}) })
		}
	}
	asking.Wait()
}

// order returns the indexes of all servers, in the order in which the lane-th of some parallel requests should try them.
func (c *Client) order(lane int) []int {
	servers, first := c.config.Servers, int(c.preferred.Load())
	site := c.siteOf(servers[first])
	if site != "" && lane > 0 {
		<-c.sites.known
	}
	var near, far []int
	for i := range servers {
		if i = (first + i) % len(servers); site == "" || c.siteOf(servers[i]) == site {
			near = append(near, i)
		} else {
			far = append(far, i)
		}
	}
	lane %= len(near)
	return slices.Concat(near[lane:], near[:lane], far)
}
