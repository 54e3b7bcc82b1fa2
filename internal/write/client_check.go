package write

import (
	"context"
	"sync"
	"time"
)

// clientCheckTimeout bounds how long a silent client holds up the other requests of its call.
const clientCheckTimeout = 5 * time.Second

// A ClientCheck returns nil once an edit's client has shown that it still waited when the check began. It takes the place of
// a ticket for an edit whose samples the server reads by itself, and so cannot declare beforehand.
type ClientCheck func(context.Context) error

type clientCheckKey struct{}

// WithClientCheck returns a context whose edits run check between declaring each intent and using it. They fail if it does.
func WithClientCheck(ctx context.Context, check ClientCheck) context.Context {
	return context.WithValue(ctx, clientCheckKey{}, check)
}

// checkClients fails the requests whose clients may have given up.
func checkClients(ctx context.Context, requests []*request) {
	ctx, cancel := context.WithTimeout(ctx, clientCheckTimeout)
	defer cancel()
	var checks sync.WaitGroup
	for _, r := range requests {
		if r.checkClient != nil {
			checks.Go(func() {
				if err := r.checkClient(ctx); err != nil {
					r.fail(err)
				}
			})
		}
	}
	checks.Wait()
}
