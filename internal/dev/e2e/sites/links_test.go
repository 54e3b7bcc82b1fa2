package sites_test

import (
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A link joins two sites. Each site has a topology file of its own, in which the nodes of the other sites have the
// addresses of relays. So the test needs no privileges to delay, count and cut what passes between sites.
type link struct {
	delay time.Duration // each way
	bytes atomic.Int64
	// cut is held for writing while the link is cut. Bytes then wait, as they do in TCP, and nobody is told.
	cut sync.RWMutex
}

// roundTrips are by the names of a link's two sites.
var roundTrips = map[string]time.Duration{"ab": 10 * time.Millisecond, "ac": 30 * time.Millisecond, "bc": 40 * time.Millisecond}

// layLinks comes before any machine is started.
func (f *fleet) layLinks() {
	f.links, f.siteFiles = map[string]*link{}, map[string]string{}
	for sites, roundTrip := range roundTrips {
		f.links[sites] = &link{delay: roundTrip / 2}
	}
	for _, site := range f.topology.Sites {
		var nodes []*topology.Node
		for _, n := range f.topology.Nodes {
			seen := *n
			if n.Rack != site {
				seen.Address = f.relay(n, f.links[min(site, n.Rack)+max(site, n.Rack)])
			}
			nodes = append(nodes, &seen)
		}
		view, err := f.topology.WithNodes(nodes)
		f.must(err)
		f.siteFiles[site] = filepath.Join(f.dir, site+".json")
		f.must(view.Save(f.siteFiles[site]))
	}
}

// relay returns an address on the node's machine that leads to it over a link.
func (f *fleet) relay(to *topology.Node, over *link) string {
	listener, err := net.Listen("tcp", net.JoinHostPort(to.Host(), "0"))
	f.must(err)
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				over.await()
				if far, err := net.Dial("tcp", to.Address); err == nil {
					go over.carry(near, far)
					over.carry(far, near)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (l *link) await() {
	l.cut.RLock()
	defer l.cut.RUnlock()
}

// carry copies one direction of a connection, and then closes it.
func (l *link) carry(to, from net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(l.delay)}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		l.await()
		l.bytes.Add(int64(len(p.bytes)))
		_, _ = to.Write(p.bytes) // the other direction sees the same failure
	}
	l.await()
	_ = to.Close()
}

// cutLinks cuts the links with the given names, until mend is called or the test ends.
func (f *fleet) cutLinks(names ...string) (mend func()) {
	for _, name := range names {
		f.links[name].cut.Lock()
	}
	mend = sync.OnceFunc(func() {
		for _, name := range names {
			f.links[name].cut.Unlock()
		}
	})
	f.t.Cleanup(mend)
	return mend
}

func (f *fleet) bytesAcross() (bytes int64) {
	for _, l := range f.links {
		bytes += l.bytes.Load()
	}
	return bytes
}
