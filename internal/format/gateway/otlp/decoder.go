// Package otlp turns OpenTelemetry's metrics into series, with the names that Prometheus 3 gives them.
//
// A message nests four levels: resources, scopes, metrics and data points. The [Decoder] keeps its place
// on each, and reads the message in place, since a generated decoder can take 100 times a message's size.
// A message in JSON is first rewritten as protobuf, by [FromJSON].
//
// For example, a monotonic sum grid.energy in the unit J, from the resource
// {service.name: scada, service.instance.id: s1, meter.id: m1, host.name: gw7}, gives
//
//	grid_energy_joules_total{job="scada", instance="s1", meter_id="m1"}
//	target_info{job="scada", instance="s1", meter_id="m1", host_name="gw7"}
//
// It differs from Prometheus in three ways, each of which keeps data from being lost or changed unseen:
//
//   - Whatever can tell two senders apart labels every series, or their samples would merge. That is the scope, each
//     attribute whose name is taken, and every attribute of the resource. Only a resource with a job and an instance
//     leaves out those that merely describe it.
//   - A point that cannot be kept is refused by itself, and not with its whole request.
//   - A point without a time or a value is refused, and so is an integer that a float would round.
package otlp

import (
	"errors"
	"fmt"
	"io"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// DecoderBytes bounds the memory of a Decoder.
const DecoderBytes = gateway.LabelsBytes + 4*attributesBytes + namerBytes + pointBytes + series.MaxKeyBytes + 16*maxInfoSamples

// The fields that lead from a request to its points.
const (
	requestResources = 1<<3 | protofield.Bytes
	resourceHeader   = 1<<3 | protofield.Bytes
	resourceScopes   = 2<<3 | protofield.Bytes
	scopeMetrics     = 2<<3 | protofield.Bytes
	dataPoints       = 1<<3 | protofield.Bytes
)

// A Decoder reads a request's samples one at a time.
type Decoder struct {
	// Points counts the data points that have been read, refused ones too.
	Points int
	// GaveInfo says that the last call of Next gave target_info, which no sender has asked for.
	GaveInfo bool

	resources, scopes, metrics, points protofield.Scanner

	namer    namer
	resource resource
	scope    attributes
	metric   metric
	point    point
	given    int // of the point's samples

	labels  labeller
	key     series.Key
	samples chunk.Samples
	refusal gateway.Refusal
}

// NewDecoder returns a decoder of an ExportMetricsServiceRequest. It fails if the message is cut short, or is none.
func NewDecoder(message []byte) (*Decoder, error) {
	fields := protofield.Scan(message)
	for fields.Next() { // only its end matters
	}
	if err := fields.Err(); err != nil {
		return nil, fmt.Errorf("the body is not an OTLP request: %w", err)
	}
	return &Decoder{resources: protofield.Scan(message)}, nil
}

// Next returns samples of one series, which last until the next call.
// The error is io.EOF at the end, or else a *gateway.Refusal, after which the caller goes on.
func (d *Decoder) Next() (series.Key, *chunk.Samples, error) {
	for d.GaveInfo = false; d.given == len(d.point.samples); {
		switch {
		case seek(&d.points, dataPoints):
			if reason, err := d.readPoint(d.points.Bytes); err != nil {
				d.point.samples = d.point.samples[:0]
				return d.refuse(reason, err)
			}
		case seek(&d.metrics, scopeMetrics):
			lastKind := d.metric.kind
			err := d.metric.read(d.metrics.Bytes, &d.namer)
			if d.metric.kind != lastKind {
				d.labels.forget()
			}
			if err != nil {
				return d.refuse(gateway.Malformed, err)
			}
			d.points = protofield.Scan(d.metric.data)
		case d.metrics.Err() != nil:
			d.metrics = protofield.Scanner{}
			return d.refuse(gateway.Malformed, protofield.ErrMalformed)
		case seek(&d.scopes, resourceScopes):
			d.labels.forget()
			if err := d.scope.readScope(d.scopes.Bytes, &d.resource, &d.namer); err != nil {
				return d.refuse(gateway.Malformed, err)
			}
			d.metrics = protofield.Scan(d.scopes.Bytes)
		case d.resource.hasInfoLeft():
			return d.nextInfo()
		case seek(&d.resources, requestResources):
			d.metric = metric{}
			if err := d.resource.read(d.resources.Bytes, &d.namer); err != nil {
				return d.refuse(gateway.Malformed, err)
			}
			d.scopes = protofield.Scan(d.resources.Bytes)
		default:
			return nil, nil, io.EOF
		}
	}
	return d.nextOfPoint()
}

// seek moves s to the next field with the tag.
func seek(s *protofield.Scanner, tag protofield.Tag) bool {
	for s.Next() {
		if s.Tag == tag {
			return true
		}
	}
	return false
}

// readPoint takes a point's samples, and seals their labels.
func (d *Decoder) readPoint(message []byte) (gateway.Reason, error) {
	d.Points, d.given = d.Points+1, 0
	if d.metric.refusal != nil {
		return gateway.Unsupported, d.metric.refusal
	}
	switch err := d.point.read(message, d.metric.kind, &d.labels); {
	case errors.Is(err, errInexact):
		return gateway.Inexact, err
	case err != nil:
		return gateway.Unsupported, err
	}
	if err := d.labels.sealPoint(message, d.metric.kind, &d.resource, &d.scope, &d.namer); err != nil {
		return gateway.BadLabels, err
	}
	d.resource.noteTime(d.point.time)
	return "", nil
}

func (d *Decoder) nextOfPoint() (series.Key, *chunk.Samples, error) {
	s := d.point.samples[d.given]
	d.given++
	key, err := d.labels.Key(d.metric.name, s.role.suffix(), nil)
	if label := s.role.label(); err == nil && label != "" {
		var text [32]byte
		d.key, err = key.AppendWith(d.key[:0], label, s.appendBound(text[:0]))
		key = d.key
	}
	if err != nil {
		return d.refuse(gateway.BadLabels, err)
	}
	d.samples.Reset()
	d.samples.Append(d.point.time, s.value)
	return key, &d.samples, nil
}

var targetInfo = []byte("target_info")

// nextInfo returns samples of the resource's target_info, once all its points have been read.
func (d *Decoder) nextInfo() (series.Key, *chunk.Samples, error) {
	d.metric, d.GaveInfo = metric{sentName: targetInfo}, true
	d.resource.takeInfo(&d.samples)
	if _, err := d.labels.seal(&d.resource, "", &d.resource.complete); err != nil {
		return d.refuse(gateway.BadLabels, err)
	}
	key, err := d.labels.Key(targetInfo, "", nil)
	if err != nil {
		return d.refuse(gateway.BadLabels, err)
	}
	return key, &d.samples, nil
}

func (d *Decoder) refuse(reason gateway.Reason, cause error) (series.Key, *chunk.Samples, error) {
	if errors.Is(cause, protofield.ErrMalformed) {
		reason = gateway.Malformed
	}
	d.refusal = gateway.Refusal{Reason: reason, Cause: cause, Place: &d.metric}
	return nil, nil, &d.refusal
}
