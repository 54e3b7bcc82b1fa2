package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

// Links measures plain TCP between all machines at once, which is the floor of an in-cluster export. Each runs its own.
type Links struct {
	// Peers are the addresses of the machines that this one sends to.
	Peers []string
	// Senders is how many machines have this one among their Peers.
	Senders int
	// Bytes is what this machine sends, in equal shares.
	Bytes int64
}

// Run begins once this machine and all its peers have reached each other, and ends when both directions are done.
func (l Links) Run(ctx context.Context, listener net.Listener) (Figures, error) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var out, in []net.Conn
	for _, peer := range l.Peers {
		conn, err := dialWhenUp(ctx, peer)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		out = append(out, conn)
	}
	for range l.Senders {
		conn, err := listener.Accept()
		if err != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		defer conn.Close()
		in = append(in, conn)
	}

	before, began := busySeconds(), time.Now()
	both, ctx := errgroup.WithContext(ctx)
	for _, conn := range slices.Concat(in, out) {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	}
	for _, conn := range out {
		both.Go(func() error { return sendZeros(conn.(*net.TCPConn), l.Bytes/int64(len(out))) })
	}
	for _, conn := range in {
		both.Go(func() error {
			_, err := sink.Drop(conn)
			return errors.Join(err, conn.Close())
		})
	}
	err := both.Wait()
	seconds := time.Since(began).Seconds()
	var f Figures
	f.add("cores_busy", (busySeconds()-before)/seconds)
	if len(out) > 0 {
		f.add("sent_mb_per_second", float64(l.Bytes)/1e6/seconds)
	}
	f.add("wall_seconds", seconds)
	return f, err
}

func dialWhenUp(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || !timing.Sleep(ctx, 20*time.Millisecond) {
			return conn, err
		}
	}
}

// sendZeros returns once the peer has read them all, and hung up.
func sendZeros(conn *net.TCPConn, bytes int64) error {
	for zeros := make([]byte, 256<<10); bytes > 0; bytes -= int64(len(zeros)) {
		if _, err := conn.Write(zeros[:min(bytes, int64(len(zeros)))]); err != nil {
			return err
		}
	}
	if err := conn.CloseWrite(); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, conn)
	return err
}
