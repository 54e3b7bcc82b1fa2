// Package client exports series from a Sluice cluster and writes series to it.
//
// An export is verified from the storage nodes' disks to the caller, and goes on
// by itself when a server dies, freezes or restarts. It either ends with a
// [Trailer] or fails with an [*Error]; it is never silently short.
//
//	c, err := client.New(client.Config{Servers: []string{url}})
//	...
//	defer c.Close()
//	trailer, err := c.Export(ctx, query, func(s client.Series) error {
//		fmt.Println(s.Labels, len(s.Values))
//		return nil
//	})
package client

import (
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Config says which servers a Client talks to, and how.
type Config struct {
	// Servers holds the URLs of one or more query servers of one cluster. No other
	// host is ever contacted: proxies are not used, and redirects are not followed.
	Servers []string
	// Token is the bearer token. The default is $SLUICE_TOKEN.
	Token string
	// CAFile holds the authorities to trust for https, in PEM. The default is
	// $SLUICE_CA_FILE, or else the system's.
	CAFile string
	// RetryFor is how long to keep trying while no server answers. The default is 30 s.
	RetryFor time.Duration
	// Notify, if set, is told of each wait and each change of server, from any goroutine.
	Notify func(message string)
}

// A Client talks to one cluster. It is safe for concurrent use.
type Client struct{ conn *fetch.Client }

// New checks config and returns a Client. It connects to nothing yet.
func New(config Config) (*Client, error) {
	conn, err := fetch.New(fetch.Config(config))
	if err != nil {
		return nil, err
	}
	return &Client{conn}, nil
}

// Close closes c's idle connections.
func (c *Client) Close() { c.conn.Close() }

// An Error is a request that the cluster refused or could not finish.
type Error struct {
	// Code is one of bad_request, unauthorized, shard_unavailable, memory_budget,
	// unavailable, cancelled and internal.
	Code    string
	Message string
	// Shards lists the shards without a quorum, for shard_unavailable.
	Shards []int
}

func (e *Error) Error() string { return e.Message }

// publicError replaces a fault by an Error, and leaves any other error as it is.
func publicError(err error) error {
	if failure, ok := errors.AsType[*fault.Error](err); ok {
		return &Error{Code: string(failure.Code), Message: err.Error(), Shards: failure.Shards}
	}
	return err
}
