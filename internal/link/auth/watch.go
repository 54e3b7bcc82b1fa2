package auth

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/token"
)

// A running request is checked again every checkEvery, and whenever its body has paused for longer than bodyPause.
const checkEvery, bodyPause = time.Second, 10 * time.Millisecond

// Watch goes on checking a request that has passed Check with a token, until stop is called.
// allowed ends with the first refusal as its cause, and the body then yields nothing more.
func (g *Guard) Watch(w http.ResponseWriter, r *http.Request, access Access) (allowed context.Context, body io.ReadCloser, stop func()) {
	valid, stopValid := token.SenderOf(r.Context()).UntilRevoked(r.Context())
	allowed, refuse := context.WithCancelCause(valid)
	secret, _ := secretOf(r)
	check := func() {
		if _, err := g.checkSecret(allowed, secret, access); err != nil {
			refuse(err)
		}
	}
	first := time.AfterFunc(checkEvery, func() { // so that a short request costs no goroutine
		for check(); timing.Sleep(allowed, checkEvery); {
			check()
		}
	})
	return allowed, &guardedBody{r.Body, allowed, check, time.Now(), http.NewResponseController(w)}, func() {
		first.Stop()
		refuse(nil)
		stopValid()
	}
}

type guardedBody struct {
	io.ReadCloser
	allowed context.Context
	check   func()
	checked time.Time
	control *http.ResponseController
}

func (b *guardedBody) Read(p []byte) (int, error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(b.allowed, func() {
		defer close(interrupted)
		if b.refusal() != nil {
			_ = b.control.SetReadDeadline(time.Now()) // a closed connection fails the read too
		}
	})
	n, err := b.ReadCloser.Read(p)
	if !stop() {
		<-interrupted
	}
	if time.Since(b.checked) > bodyPause {
		b.check()
		b.checked = time.Now()
	}
	if refusal := b.refusal(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// refusal is nil also if the request has ended for another reason.
func (b *guardedBody) refusal() *fault.Error {
	refusal, _ := errors.AsType[*fault.Error](context.Cause(b.allowed))
	return refusal
}
