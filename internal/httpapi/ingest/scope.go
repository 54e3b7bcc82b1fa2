package ingest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
)

var (
	errOutOfScope = errors.New("the token may not write this series")
	errRelabelled = errors.New("a proxy's extra_label would save these samples in another series")
)

// A writeScope says which series a request may write. The zero writeScope allows none.
type writeScope struct {
	// extra are a proxy's labels, which take the place of the sender's as far as relabel allows.
	extra   []series.Label
	relabel writeproto.Relabel
	// filter picks the series, with those labels, that a limited token may write.
	filter      selector.Filter
	isUnlimited bool
}

// scopeOf returns the scope of a request.
func scopeOf(r *http.Request) (s writeScope, err error) {
	if s.extra, err = params.OfURL(r).ExtraLabels(); err != nil {
		return s, err
	}
	for i, label := range s.extra {
		if slices.ContainsFunc(s.extra[:i], func(other series.Label) bool { return other.Name == label.Name && other != label }) {
			return s, fault.New(fault.BadRequest, "extra_label gives %.64q two values", label.Name)
		}
	}
	s.relabel = writeproto.Relabel(r.Header.Get(writeproto.RelabelHeader))
	sender := token.SenderOf(r.Context())
	s.filter, s.isUnlimited = sender.Filter(), !sender.IsLimited()
	return s, nil
}

// bytes returns the memory that a decoder in this scope takes, beside its own.
func (s writeScope) bytes() int64 {
	if len(s.extra) == 0 {
		return 0
	}
	return 4 * series.MaxKeyBytes
}

// apply returns a decoder that sets the extra labels, and refuses the series outside the scope.
func (s writeScope) apply(next decoder) decoder {
	if s.isUnlimited && len(s.extra) == 0 {
		return next
	}
	var (
		keys    [2]series.Key // each label is set by copying from one to the other
		current series.Key
	)
	refusal := gateway.Refusal{Place: &current}
	return func() (series.Key, *chunk.Samples, error) {
		key, samples, err := next()
		if err != nil {
			return nil, nil, err
		}
		mayRelabel := s.mayRelabel(key)
		for i := 0; i < len(s.extra) && mayRelabel && err == nil; i++ {
			keys[i%2], err = key.AppendWith(keys[i%2][:0], s.extra[i].Name, []byte(s.extra[i].Value))
			key = keys[i%2]
		}
		switch current, refusal.Samples = key, samples.Len(); {
		case err != nil:
			refusal.Reason, refusal.Cause = gateway.BadLabels, err
		case !mayRelabel:
			refusal.Reason, refusal.Cause = reasonOutOfScope, errRelabelled
		case !s.isUnlimited && !s.filter.Matches(key):
			refusal.Reason, refusal.Cause = reasonOutOfScope, errOutOfScope
		default:
			return key, samples, nil
		}
		return nil, nil, &refusal
	}
}

// mayRelabel reports whether the sender lets the extra labels be set on a series.
func (s writeScope) mayRelabel(key series.Key) bool {
	return s.relabel == "" || !slices.ContainsFunc(s.extra, func(l series.Label) bool { return !s.relabel.Allows(key.Get(l.Name), l.Value) })
}

// refuseOutOfScope fails if m has a series that it may not write. It must come before the first Read.
func (m *message) refuseOutOfScope() (err error) {
	if m.allowed.isUnlimited && len(m.allowed.extra) == 0 {
		return nil
	}
	for !errors.Is(err, io.EOF) {
		if _, _, err = m.next(); errors.Is(err, errOutOfScope) || errors.Is(err, errRelabelled) {
			return respond.Reject(http.StatusForbidden, "%v, so nothing was replaced", err)
		}
	}
	m.next, err = m.open(m.content.Bytes)
	return err
}

// An inventiveFormat adds series of its own to those that were sent, as OTLP adds target_info.
type inventiveFormat interface {
	// hasMadeUp reports whether the series that its decoder has last returned is such a one.
	hasMadeUp() bool
}

// skipMadeUp returns a decoder that passes over the made-up series outside the scope, since their sender has lost nothing.
func skipMadeUp(next decoder, format inventiveFormat) decoder {
	return func() (series.Key, *chunk.Samples, error) {
		for {
			if key, samples, err := next(); !errors.Is(err, errOutOfScope) || !format.hasMadeUp() {
				return key, samples, err
			}
		}
	}
}

// hash tells m from any other write. The same body with other extra labels is a write to other series.
func (m *message) hash() [sha256.Size]byte {
	labels := make([]string, len(m.allowed.extra))
	for i, label := range m.allowed.extra {
		labels[i] = label.Name + "=" + label.Value
	}
	body := sha256.Sum256(m.content.Bytes)
	if len(labels) == 0 {
		return body
	}
	slices.Sort(labels) // a proxy adds its labels again to a request that repeats them
	return sha256.Sum256(fmt.Appendf(body[:], "%q", slices.Compact(labels)))
}
