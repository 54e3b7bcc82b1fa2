// Package cancelio lets a context end the wait at a pipe whose other end has stalled.
//
// Standard input and output take no deadline, so the call itself goes on, and keeps its buffer.
// That suits only a command which is about to exit.
//
//	_, err := io.Copy(cancelio.Writer(ctx, os.Stdout), result)
package cancelio

import (
	"context"
	"io"
)

// Call returns what f does, or the context's cause as soon as that has ended.
func Call[T any](ctx context.Context, f func() (T, error)) (T, error) {
	var none T
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = f()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// Reader returns r with its reads made by Call.
func Reader(ctx context.Context, r io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) { return Call(ctx, func() (int, error) { return r.Read(p) }) })
}

// Writer returns w with its writes made by Call.
func Writer(ctx context.Context, w io.Writer) io.Writer {
	return writerFunc(func(p []byte) (int, error) { return Call(ctx, func() (int, error) { return w.Write(p) }) })
}

type (
	readerFunc func([]byte) (int, error)
	writerFunc func([]byte) (int, error)
)

func (f readerFunc) Read(p []byte) (int, error)  { return f(p) }
func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
