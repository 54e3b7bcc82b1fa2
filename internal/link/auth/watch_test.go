package auth

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/token"
)

func TestARequestEndsOnceItsTokenCanNoLongerBeChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, leaseEnd, errCutOff := guardOf(new(Credentials)), time.Now().Add(time.Hour), fault.New(fault.Unavailable, "cut off")
		g.CheckNamed = func(context.Context, token.Hash) (*token.Account, error) {
			if time.Now().After(leaseEnd) {
				return nil, errCutOff
			}
			return g.Tokens.Granted(token.Read), nil
		}
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("rest"))
		r.Header.Set("Authorization", "Bearer sluice_MADEUP")
		allowed, body, stop := g.Watch(httptest.NewRecorder(), r, Read)
		defer stop()
		<-allowed.Done()
		if late := time.Since(leaseEnd); late <= 0 || late > checkEvery {
			t.Errorf("it has ended %v after the lease", late)
		}
		if rest, err := io.ReadAll(body); len(rest) > 0 || !errors.Is(err, errCutOff) {
			t.Errorf("the body still gives %q, and %v", rest, err)
		}
	})
}
