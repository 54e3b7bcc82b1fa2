// Package gateway holds what the decoders of gateways' protocols share. Package influx reads
// InfluxDB's line protocol, and package otlp reads OpenTelemetry's metrics.
//
// Both protocols can say things that Sluice cannot keep, such as text. So a decoder returns either a
// series or a [Refusal], and goes on after both:
//
//	for {
//		key, samples, err := decoder.Next()
//		if err == io.EOF {
//			break
//		}
//		// Save the samples, or count the refusal.
//	}
//
// The invariants are:
//
//   - No value is changed to make it fit, and nothing is left out without a Refusal.
//   - A decoder's memory has a bound that its caller can reserve beforehand, whatever the message holds.
//   - Decoding a message again gives the same results in the same order.
package gateway

import (
	"fmt"
	"math/bits"
)

// A Reason is the kind of a Refusal. It is the value of a metric's label.
type Reason string

// The reasons for which decoders refuse samples.
const (
	// Malformed input breaks its protocol's rules.
	Malformed Reason = "malformed"
	// BadLabels break the rules or limits of series.Key.
	BadLabels Reason = "bad_labels"
	// Text is a value that is no number.
	Text Reason = "text"
	// Inexact is an integer that a float would round.
	Inexact Reason = "inexact_integer"
	// Unsupported is a kind of data that Sluice does not store.
	Unsupported Reason = "unsupported"
)

// A Refusal names one part of a message that can never be saved. It is valid until the decoder's next call.
// Its text is made on demand, since a message may have millions, and few are shown.
type Refusal struct {
	Reason Reason
	Cause  error
	// Samples is how many are refused, if that is known.
	Samples int
	// Place says where in its message the decoder stands.
	Place fmt.Stringer
}

func (r *Refusal) Error() string { return fmt.Sprintf("%.300v: %.300v", r.Place, r.Cause) }

// Unwrap returns the cause.
func (r *Refusal) Unwrap() error { return r.Cause }

// IsExact reports whether a float64 holds an integer of this magnitude without rounding.
func IsExact(magnitude uint64) bool {
	const precision = 53
	return bits.Len64(magnitude)-bits.TrailingZeros64(magnitude) <= precision
}

// Magnitude returns the absolute value of i.
func Magnitude(i int64) uint64 {
	if i < 0 {
		return -uint64(i)
	}
	return uint64(i)
}
