package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

// Links measures plain TCP between all machines at once, which is the floor of an in-cluster export. Each runs its own.
type Links struct {
	// Peers are the other machines' addresses.
	Peers []string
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
	for range l.Peers {
		conn, err := listener.Accept()
		if err != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		defer conn.Close()
		in = append(in, conn)
	}

	before, began := busySeconds(), time.Now()
	both, ctx := errgroup.WithContext(ctx)
	for i := range l.Peers {
		defer context.AfterFunc(ctx, func() { _, _ = in[i].Close(), out[i].Close() })()
		both.Go(func() error { return sendZeros(out[i].(*net.TCPConn), l.Bytes/int64(len(out))) })
		both.Go(func() error {
			_, err := sink.Drop(in[i])
			return errors.Join(err, in[i].Close())
		})
	}
	err := both.Wait()
	seconds := time.Since(began).Seconds()
	var f Figures
	f.add("cores_busy", (busySeconds()-before)/seconds)
	f.add("sent_mb_per_second", float64(l.Bytes)/1e6/seconds)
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
